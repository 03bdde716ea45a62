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
import java.time.Duration;
import java.time.InstantSource;

/** Settings for servers on free loopback ports. */
public final class TestConfigs {
  private TestConfigs() {}

  /** Returns a queue whose clock stands still, so that it refuses nothing on a slow machine. */
  public static AdmissionQueue createAdmissionQueue(NodeEventLoop loop) {
    return new AdmissionQueue(loop, () -> 0, _ -> {});
  }

  public static ServerConfig createServerConfig(
      BearerToken adminToken, Duration shutdownDelay, Duration pauseThreshold) {
    return new ServerConfig(
        ANY_PORT, ANY_PORT, ANY_PORT, BearerToken.NONE, adminToken, shutdownDelay, pauseThreshold);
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
