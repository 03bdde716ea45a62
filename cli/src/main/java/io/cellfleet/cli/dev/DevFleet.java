package io.cellfleet.cli.dev;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.TextTable;
import io.cellfleet.cli.operator.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Starts, monitors and stops the processes of a development fleet.
 *
 * <p>Invariant: the store starts before the nodes and stops after them, because a node needs the
 * bucket to drain.
 *
 * <p>Not thread-safe. The main thread owns it.
 */
final class DevFleet {
  static final String BUCKET = "cellfleet";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** With {@code --watch}, the node is not ready until the user has produced a valid build. */
  private static final Duration WATCH_START_TIMEOUT = ChronoUnit.FOREVER.getDuration();

  /** A node exits within 40 s of SIGTERM. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(45);

  private final DevPorts ports;
  private final Path logDirectory;
  private final boolean watchesBuilds;
  private final CompletableFuture<Void> stopSignal;
  private final ChildProcess store;
  private final List<ChildProcess> nodes = new ArrayList<>();

  /** Starts the store. The caller must call {@link #stopProcesses}. */
  DevFleet(
      DevPorts ports,
      Path storeDirectory,
      Path logDirectory,
      boolean watchesBuilds,
      CompletableFuture<Void> stopSignal)
      throws IOException {
    this.ports = ports;
    this.logDirectory = logDirectory;
    this.watchesBuilds = watchesBuilds;
    this.stopSignal = stopSignal;
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "store",
                "--listen=" + ports.getStoreUrl().getAuthority(),
                "--bucket=" + BUCKET,
                "--data-dir=" + storeDirectory));
    // A reload is dozens of sequential store requests.
    if (watchesBuilds && Strings.isNullOrEmpty(System.getenv("CELLFLEET_LATENCY"))) {
      arguments.add("--latency=0");
    }
    store =
        ChildProcess.startCommand("store", arguments, logDirectory, /* inheritsStdout= */ false);
  }

  /** Returns when every node is ready or the stop signal has arrived. */
  void startNodes(List<String> extraArguments) throws IOException, InterruptedException {
    waitUntilReady(store, () -> acceptsConnections(ports.getStoreUrl()), START_TIMEOUT);
    for (int index = 0; index < ports.nodeCount() && !stopSignal.isDone(); index++) {
      nodes.add(startNode(index, extraArguments));
    }
    for (int index = 0; index < nodes.size(); index++) {
      AdminClient client = new AdminClient(ports.getAdminUrl(index), null, PROBE_TIMEOUT);
      waitUntilReady(
          nodes.get(index), client::isReady, watchesBuilds ? WATCH_START_TIMEOUT : START_TIMEOUT);
    }
  }

  String formatProcessTable() {
    TextTable table = new TextTable("PROCESS", "PID", "URL", "ADMIN URL");
    for (int index = 0; index < nodes.size(); index++) {
      ChildProcess node = nodes.get(index);
      table.addRow(
          node.name(), node.process().pid(), ports.getCellUrl(index), ports.getAdminUrl(index));
    }
    table.addRow(store.name(), store.process().pid(), ports.getStoreUrl());
    return table.toString();
  }

  /**
   * Returns on the stop signal, and throws when the store or the last node exits. The exit of any
   * other node is only reported, so that a user can kill one to observe failover.
   */
  void monitorProcesses() throws IOException, InterruptedException {
    while (!stopSignal.isDone()) {
      checkRunning(store);
      for (ChildProcess node : List.copyOf(nodes)) {
        if (!node.process().isAlive()) {
          nodes.remove(node);
          System.err.printf(
              "%s%nRunning nodes: %d of %d.%n",
              node.describeExit(), nodes.size(), ports.nodeCount());
        }
      }
      if (nodes.isEmpty()) {
        throw new CommandException("every node has exited");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns when every process has exited. */
  void stopProcesses() throws InterruptedException {
    terminateChildren(nodes);
    terminateChildren(List.of(store));
  }

  private ChildProcess startNode(int index, List<String> extraArguments) throws IOException {
    String nodeId = "node-" + index;
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "node",
                "--node-id=" + nodeId,
                "--bucket=s3://" + BUCKET,
                "--endpoint=" + ports.getStoreUrl(),
                "--listen=" + ports.getCellUrl(index).getAuthority(),
                "--peer-listen=" + ports.getPeerUrl(index).getAuthority(),
                "--admin-listen=" + ports.getAdminUrl(index).getAuthority(),
                "--dashboard-origins="
                    + IntStream.range(0, ports.nodeCount())
                        .mapToObj(peerIndex -> ports.getAdminUrl(peerIndex).toString())
                        .collect(Collectors.joining(",")),
                "--shutdown-delay=0s"));
    arguments.addAll(extraArguments);
    return ChildProcess.startCommand(
        nodeId, arguments, logDirectory, /* inheritsStdout= */ watchesBuilds);
  }

  private void waitUntilReady(ChildProcess child, BooleanSupplier isReady, Duration timeout)
      throws IOException, InterruptedException {
    BooleanSupplier hasExited = () -> !store.process().isAlive() || !child.process().isAlive();
    if (!waitUntil(
        () -> stopSignal.isDone() || hasExited.getAsBoolean() || isReady.getAsBoolean(), timeout)) {
      throw new CommandException(
          "%s is not ready after %d s; see %s"
              .formatted(child.name(), timeout.toSeconds(), child.logFile()));
    }
    checkRunning(store);
    checkRunning(child);
  }

  private void checkRunning(ChildProcess child) throws IOException {
    if (!child.process().isAlive() && !stopSignal.isDone()) {
      System.err.println(child.describeExit());
      throw new CommandException("stopped the fleet because %s exited".formatted(child.name()));
    }
  }

  private void terminateChildren(List<ChildProcess> children) throws InterruptedException {
    children.forEach(ChildProcess::sendSigterm);
    // Without the store no drain can finish. SIGKILL loses no acknowledged write.
    BooleanSupplier isFinished =
        () ->
            !store.process().isAlive()
                || children.stream().noneMatch(child -> child.process().isAlive());
    if (!waitUntil(isFinished, STOP_TIMEOUT)) {
      System.err.printf(
          "Killing the processes that still run %d s after SIGTERM; see %s%n",
          STOP_TIMEOUT.toSeconds(), logDirectory);
    }
    for (ChildProcess child : children) {
      child.process().destroyForcibly().waitFor();
    }
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  private static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      if (stopwatch.elapsed().compareTo(timeout) > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private static boolean acceptsConnections(URI url) {
    try (Socket _ = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
