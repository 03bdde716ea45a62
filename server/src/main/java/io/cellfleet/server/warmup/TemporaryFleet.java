package io.cellfleet.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.executor.Application;
import io.cellfleet.server.FleetNodeFactory;
import io.cellfleet.server.NodeServer;
import io.cellfleet.server.ServerConfig;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.s3.BucketLocation;
import io.cellfleet.server.s3.S3ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Complete nodes on loopback that replace each other under load. They consist of the production
 * classes, because a substitute would enter the compiler's type profiles, and the code compiled
 * from those would be discarded at the first real request.
 *
 * <p>Not thread-safe. The warm-up's thread owns each instance.
 */
final class TemporaryFleet implements AutoCloseable {
  /** Most requests are then forwarded. */
  private static final int FLEET_SIZE = 3;

  private static final Duration REPLACEMENT_INTERVAL = Duration.ofMillis(400);

  /** A recovery stalls the load, so only a run as long as the AOT training reaches a crash. */
  private static final int REPLACEMENTS_PER_CRASH = 10;

  private static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** Reaches splits, checkpoints and layers of several blocks within a second. */
  private static final Tuning TUNING =
      new Tuning(
          /* shardsPerNode= */ 2,
          Tuning.DEFAULT.maxShardCells(),
          Tuning.DEFAULT.maxShardBytes(),
          Tuning.DEFAULT.maxCellBytes(),
          /* blockBytes= */ 8 << 10,
          Tuning.DEFAULT.largeRecordBytes(),
          /* checkpointBytes= */ 64 << 10,
          /* checkpointInterval= */ Duration.ofMillis(200),
          Tuning.DEFAULT.sharedLogBytesPerSecond(),
          Tuning.DEFAULT.hotShardRequestRate(),
          Tuning.DEFAULT.maxSmallFleetSize(),
          Tuning.DEFAULT.minBacklogBytes(),
          Tuning.DEFAULT.messageLimits());

  private final Deque<NodeServer> servers = new ArrayDeque<>();
  private final Application application;
  private final URI storeEndpoint;
  private final BucketLocation bucket;
  private final ServerConfig serverConfig;
  private final CompletableFuture<Void> stopSignal;
  private final SampleClient client;
  private int startedNodeCount;

  TemporaryFleet(
      Application application,
      URI storeEndpoint,
      String secret,
      SampleClient client,
      CompletableFuture<Void> stopSignal) {
    this.application = application;
    this.storeEndpoint = storeEndpoint;
    this.stopSignal = stopSignal;
    bucket = BucketLocation.parse("s3://" + secret);
    serverConfig =
        new ServerConfig(
            ANY_LOOPBACK_PORT,
            ANY_LOOPBACK_PORT,
            ANY_LOOPBACK_PORT,
            new BearerToken(secret),
            new BearerToken(secret),
            /* shutdownDelay= */ Duration.ZERO,
            PauseDetector.DEFAULT_THRESHOLD,
            /* shedsLoad= */ true);
    this.client = client;
  }

  /** Runs until the stop signal. */
  void runRollingDeploy() throws IOException {
    for (int index = 0; index < FLEET_SIZE; index++) {
      var _ = addNode();
    }
    while (waitUnlessStopped(startReplacementTimer()) && waitUnlessStopped(addNode())) {
      removeOldestNode();
    }
  }

  private static CompletableFuture<Void> startReplacementTimer() {
    return new CompletableFuture<Void>()
        .completeOnTimeout(null, REPLACEMENT_INTERVAL.toMillis(), MILLISECONDS);
  }

  /** Completes when the new node has joined and takes load. */
  private CompletableFuture<Void> addNode() throws IOException {
    String nodeId = "warm-up-" + startedNodeCount++;
    String host = ANY_LOOPBACK_PORT.getAddress().getHostAddress();
    var factory =
        new FleetNodeFactory(
            application,
            loop -> S3ObjectStore.createWithDummyCredentials(loop, bucket, storeEndpoint),
            ports ->
                new NodeConfig(
                    nodeId,
                    host,
                    ports.peerPort(),
                    ports.formatCellUrl(host),
                    /* appVersion= */ nodeId,
                    ApplicationSchema.getDefaultInstance(),
                    /* zone= */ "warm-up",
                    /* memoryLimitBytes= */ 32 << 20,
                    /* commitInterval= */ Duration.ofMillis(4),
                    TUNING,
                    /* postponesFinalization= */ false));
    NodeServer server = NodeServer.bind(serverConfig, factory);
    servers.add(server);
    return server.startNode().thenRun(() -> client.startCellRequests(server.getCellAddress()));
  }

  private void removeOldestNode() {
    client.startAdminRequests(servers.getLast().getAdminAddress());
    if (startedNodeCount % REPLACEMENTS_PER_CRASH == 0
        || waitUnlessStopped(servers.getFirst().stopNode())) {
      servers.removeFirst().close();
    }
  }

  /** Returns false as soon as the stop signal is given. */
  private boolean waitUnlessStopped(CompletableFuture<Void> operation) {
    CompletableFuture.anyOf(operation, stopSignal).join();
    return !stopSignal.isDone();
  }

  @Override
  public void close() {
    // First, because each node takes a while to close.
    client.close();
    servers.forEach(NodeServer::close);
  }
}
