package io.cellfleet.cli.node;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.core.storage.schema.IncompatibleSchemaException;
import io.cellfleet.executor.ApplicationClassPath;
import io.cellfleet.server.FleetNodeFactory;
import io.cellfleet.server.NodeServer;
import io.cellfleet.server.ServerConfig;
import io.cellfleet.server.eventloop.FatalErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The node of {@code dev --watch}. For each new build it stops gracefully and starts again in the
 * same JVM, so a build passes the same checks as in a deploy. It reports to the user on stdout.
 *
 * <p>Invariant: after a build has been refused, the last accepted one is served, if there is any.
 *
 * <p>Not thread-safe. The main thread owns it.
 */
final class ReloadingNode {
  /** Loads the application in {@code jars}. Each result can start one node. */
  @FunctionalInterface
  interface FactoryLoader {
    FleetNodeFactory loadFactory(List<Path> jars) throws IOException;
  }

  private record RunningBuild(BuildSnapshot snapshot, String hash, NodeServer server) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final BuildWatcher watcher;
  private final Path snapshotRoot;
  private final FactoryLoader loader;
  private final ServerConfig serverConfig;
  private final CompletableFuture<Void> stopSignal;

  private @Nullable RunningBuild running;
  private int buildCount;

  ReloadingNode(
      List<Path> jars,
      Path snapshotRoot,
      FactoryLoader loader,
      ServerConfig serverConfig,
      CompletableFuture<Void> stopSignal) {
    watcher = new BuildWatcher(jars);
    this.snapshotRoot = snapshotRoot.toAbsolutePath().normalize();
    this.loader = loader;
    this.serverConfig = serverConfig;
    this.stopSignal = stopSignal;
  }

  /** Returns after the stop signal. Throws if the last accepted build cannot be restarted. */
  void serveBuilds() throws IOException, InterruptedException {
    BuildSnapshot.deleteDirectory(snapshotRoot);
    try {
      while (!stopSignal.isDone()) {
        if (watcher.pollBuild()) {
          deployBuild(snapshotRoot.resolve(Integer.toString(++buildCount)));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } finally {
      stopServer();
    }
  }

  private void deployBuild(Path directory) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    RunningBuild previous = running;
    try {
      BuildSnapshot snapshot = BuildSnapshot.copyClassPath(watcher.resolveClassPath(), directory);
      String hash = ApplicationClassPath.resolveJars(snapshot.jars()).computeHash();
      if (previous != null && previous.hash().equals(hash)) {
        System.out.printf("Build %d equals the one that is being served.%n", buildCount);
        BuildSnapshot.deleteDirectory(directory);
        return;
      }
      FleetNodeFactory factory = loader.loadFactory(snapshot.jars());
      stopServer();
      running = new RunningBuild(snapshot, hash, startServer(factory));
    } catch (IOException | RuntimeException | Error failure) {
      // A static initializer of the application can throw any Error.
      FatalErrors.escalateIfFatal(failure);
      if (previous != null && running == null && !stopSignal.isDone()) {
        NodeServer server = startServer(loader.loadFactory(previous.snapshot().jars()));
        running = new RunningBuild(previous.snapshot(), previous.hash(), server);
      }
      reportRefusal(failure, directory);
      BuildSnapshot.deleteDirectory(directory);
      return;
    }
    if (!stopSignal.isDone()) {
      System.out.printf(
          "Serving build %d, loaded in %d ms.%n", buildCount, stopwatch.elapsed().toMillis());
    }
    if (previous != null) {
      BuildSnapshot.deleteDirectory(previous.snapshot().directory());
    }
  }

  private void reportRefusal(Throwable failure, Path directory) {
    System.out.printf(
        "Refused build %d: %s%n",
        buildCount, ErrorReporter.describeFailure(failure).replace(directory.toString(), ""));
    if (Throwables.getCausalChain(failure).stream()
        .anyMatch(IncompatibleSchemaException.class::isInstance)) {
      System.out.println(
          "To start with empty cells instead, press Ctrl-C and delete the data directory.");
    }
    System.out.println(
        running == null ? "Waiting for the next build." : "Still serving the previous build.");
  }

  private NodeServer startServer(FleetNodeFactory factory) throws IOException {
    NodeServer server = NodeServer.bind(serverConfig, factory);
    try {
      CompletableFuture.anyOf(server.startNode(), stopSignal).join();
      return server;
    } catch (RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  private void stopServer() {
    if (running != null) {
      try (NodeServer server = running.server()) {
        running = null;
        server.stopGracefully();
      }
    }
  }
}
