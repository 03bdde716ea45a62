package io.cellfleet.server.testing;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;

import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.server.BoundPorts;
import io.cellfleet.server.ServerConfig;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.http.HttpLimits;
import java.time.Duration;
import java.time.InstantSource;

/** Settings for servers on free loopback ports. */
public final class TestConfigs {
  /** The default limits, with timeouts that a slow machine does not reach. */
  public static final HttpLimits HTTP_LIMITS =
      new HttpLimits(
          HttpLimits.DEFAULT.maxBodyBytes(),
          HttpLimits.DEFAULT.maxRequestsInProgress(),
          HttpLimits.DEFAULT.maxBytesInProgress(),
          /* transferTimeout= */ Duration.ofMinutes(5),
          /* pipelineTimeout= */ Duration.ofMinutes(5),
          /* responseTimeout= */ Duration.ofMinutes(5),
          /* idleTimeout= */ Duration.ofMinutes(5),
          HttpLimits.DEFAULT.connections());

  private TestConfigs() {}

  /** Returns a queue that refuses nothing, however slow the machine is. */
  public static AdmissionQueue createAdmissionQueue(NodeEventLoop loop) {
    return new AdmissionQueue(loop, System::nanoTime, /* shedsLoad= */ false, _ -> {});
  }

  public static ServerConfig createServerConfig(
      BearerToken adminToken, Duration shutdownDelay, Duration pauseThreshold) {
    return new ServerConfig(
        ANY_PORT,
        ANY_PORT,
        ANY_PORT,
        BearerToken.NONE,
        adminToken,
        shutdownDelay,
        pauseThreshold,
        /* shedsLoad= */ false);
  }

  public static NodeConfig createNodeConfig(
      String nodeId, String appVersion, BoundPorts ports, Tuning tuning) {
    return createNodeConfig(
        nodeId, appVersion, ApplicationSchema.getDefaultInstance(), ports, tuning);
  }

  public static NodeConfig createNodeConfig(
      String nodeId, String appVersion, ApplicationSchema schema, BoundPorts ports, Tuning tuning) {
    return new NodeConfig(
        nodeId,
        "127.0.0.1",
        ports.peerPort(),
        ports.formatCellUrl("127.0.0.1"),
        appVersion,
        schema,
        /* zone= */ "a",
        /* memoryLimitBytes= */ 64 << 20,
        /* commitInterval= */ Duration.ofMillis(4),
        tuning,
        /* postponesFinalization= */ false);
  }

  public static PauseDetector createPauseDetector(NodeEventLoop loop) {
    return new PauseDetector(
        loop, PauseDetector.DEFAULT_THRESHOLD, System::nanoTime, InstantSource.system());
  }
}
