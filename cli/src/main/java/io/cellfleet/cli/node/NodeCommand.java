package io.cellfleet.cli.node;

import io.cellfleet.cli.Termination;
import io.cellfleet.cli.logging.Logging;
import io.cellfleet.executor.CallTracer;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.server.FleetNodeFactory;
import io.cellfleet.server.HeapPreallocator;
import io.cellfleet.server.NodeServer;
import io.cellfleet.server.ServerConfig;
import io.cellfleet.server.http.ApiCertificate;
import io.cellfleet.server.http.BrowserApi;
import io.cellfleet.server.peer.PeerServer;
import io.cellfleet.server.trace.TracerFactory;
import io.cellfleet.server.warmup.WarmUp;
import io.cellfleet.store.FaultSettings;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node until a signal drains it. */
@Command(
    name = "node",
    description = {
      "Runs one node. SIGTERM drains it and exits within 40 s.",
      "A listener off loopback requires a bearer token: CELLFLEET_API_TOKEN for --listen,"
          + " CELLFLEET_ADMIN_TOKEN for --admin-listen, which 'cellfleet init' prints."
          + " CELLFLEET_METRICS_TOKEN gives access to /metrics only. During a rotation, the same names with _SECONDARY hold a second accepted token."
    })
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class NodeCommand implements Callable<Integer> {
  /** A join that outlasts {@code --warm-up} prolongs the warm-up by at most this much. */
  private static final Duration MAX_WARM_UP_WHILE_JOINING = Duration.ofSeconds(2);

  /** Enough for store requests to overlap and to complete out of order, as real ones do. */
  private static final FaultSettings WARM_UP_STORE_LATENCY =
      new FaultSettings(0, 8, FaultSettings.NONE.writeRate(), FaultSettings.NONE.readRate());

  @Mixin NodeOptions node;
  @Mixin AppConfigOptions appConfig;
  @Mixin TaskOptions taskOptions;
  @Mixin ListenerOptions listeners;
  @Mixin BrowserOptions browserOptions;

  @Option(
      names = "--log-format",
      paramLabel = "text|json",
      defaultValue = "text",
      description = "The format of the log on stderr. json writes one object per line.")
  Logging.Format logFormat;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description =
          "The least time for which the JVM warms up on built-in cells before the node is ready. 0 disables the warm-up.")
  Duration warmUpDuration;

  /** For {@code dev --watch}: serves each new build of {@code --app} from a copy in here. */
  @Option(names = "--watch-snapshot-dir", hidden = true)
  @Nullable Path snapshotDirectory;

  private CallTracer tracer = CallTracer.NONE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Termination.haltOnFatalError();
    Logging.setFormat(logFormat);
    ProcessMemory.checkMachineMemory();

    CompletableFuture<Void> signal = Termination.interceptSignals();
    tracer = TracerFactory.createTracer(System.getenv(), node.nodeId);
    try {
      if (snapshotDirectory == null) {
        runNode(signal, () -> {});
      } else {
        runReloadingNode(snapshotDirectory, signal);
      }
    } finally {
      tracer.close();
    }
    return ExitCode.OK;
  }

  private void runReloadingNode(Path snapshotRoot, CompletableFuture<Void> signal)
      throws IOException, InterruptedException {
    ReloadingNode.FactoryLoader loader =
        jars -> {
          node.applicationJars = jars;
          return createNodeFactory();
        };
    try (ApiCertificate certificate = listeners.loadCertificate();
        BrowserApi.Settings browsers = browserOptions.loadSettings()) {
      ServerConfig config = listeners.createServerConfig(certificate, browsers);
      new ReloadingNode(node.applicationJars, snapshotRoot, loader, config, signal).serveBuilds();
    }
  }

  /** Runs the node until {@code signal}, and calls {@code joinHandler} when joining has ended. */
  public void runNode(CompletableFuture<Void> signal, Runnable joinHandler) throws IOException {
    PeerServer.prepareTls();
    CompletableFuture<Void> heapPreallocated = HeapPreallocator.preallocateHeap();
    // First, so that it overlaps with the loading of the application.
    try (WarmUp warmUp = startWarmUp()) {
      CompletableFuture<?> warmedUp =
          warmUp
              .getCompletion()
              .copy()
              .completeOnTimeout(null, warmUpDuration.toMillis(), TimeUnit.MILLISECONDS);
      FleetNodeFactory factory =
          createNodeFactory()
              .withWarmUpCondition(() -> warmedUp.isDone() && heapPreallocated.isDone());
      warmUp.preloadClasses(factory.application());
      try (ApiCertificate certificate = listeners.loadCertificate();
          BrowserApi.Settings browsers = browserOptions.loadSettings();
          NodeServer server =
              NodeServer.bind(listeners.createServerConfig(certificate, browsers), factory)) {
        if (!signal.isDone()) {
          logJoin(server);
          CompletableFuture.anyOf(server.startNode(), signal).join();
          warmUp.close();
          joinHandler.run();
          signal.join();
          LoggerFactory.getLogger(NodeCommand.class).info("Node {} is shutting down", node.nodeId);
        }
        server.stopGracefully();
      }
    }
  }

  private FleetNodeFactory createNodeFactory() throws IOException {
    FleetNodeFactory factory = node.createNodeFactory(listeners);
    return factory.withApplication(
        factory
            .application()
            .withConfig(appConfig.createConfig(System.getenv()))
            .withTaskConcurrency(taskOptions.getConcurrency())
            .withTracer(tracer));
  }

  private void logJoin(NodeServer server) {
    LoggerFactory.getLogger(NodeCommand.class)
        .info(
            "Node {} is joining {}: listen={} adminListen={}",
            node.nodeId,
            node.bucket,
            server.getCellAddress(),
            server.getAdminAddress());
  }

  private WarmUp startWarmUp() {
    Duration timeout =
        warmUpDuration.isZero() ? Duration.ZERO : warmUpDuration.plus(MAX_WARM_UP_WHILE_JOINING);
    return WarmUp.start(NodeCommand::startTemporaryStore, timeout);
  }

  private static WarmUp.TemporaryStore startTemporaryStore(String bucketName) throws IOException {
    LocalStoreConfig defaults = LocalStoreConfig.createDefault();
    LocalStore store =
        LocalStore.start(
            new LocalStoreConfig(
                defaults.listenAddress(),
                bucketName,
                /* dataDirectory= */ null,
                /* upstream= */ null,
                WARM_UP_STORE_LATENCY,
                defaults.latencyDistribution(),
                defaults.connectionBytesPerSecond()));
    return new WarmUp.TemporaryStore(store.getEndpoint(), store);
  }
}
