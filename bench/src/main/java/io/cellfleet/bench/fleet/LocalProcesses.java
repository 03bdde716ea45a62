package io.cellfleet.bench.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.network.RelayNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Starts and signals the processes of a local fleet.
 *
 * <p>Invariant: an event enters the history before its signal is sent, and no process outlives
 * {@link #close}. Thread-safe, provided that one thread at a time acts on a node.
 */
public final class LocalProcesses implements AutoCloseable {
  private static final String STORE = "store";
  private static final Duration STORE_START_TIMEOUT = Duration.ofMinutes(1);

  /** Above the promised 40 s, so that a late exit is recorded with its duration. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /** Resumes the nodes when stdin closes, so that none is left stopped if the harness dies. */
  private static final String PAUSE_SCRIPT =
      "trap '' INT HUP; kill -STOP $@ && echo && read line; kill -CONT $@";

  private static final class Child {
    final Process process;
    volatile CompletableFuture<?> exitRecorded;
    volatile boolean killed;
    volatile long cpuMs;

    Child(Process process) {
      this.process = process;
      exitRecorded = process.onExit();
    }

    /** Keeps the last value, because an exited process has none. */
    long sampleCpuMs() {
      long sampledMs = Math.max(cpuMs, getCpuMs(process.toHandle()));
      cpuMs = sampledMs;
      return sampledMs;
    }

    void sendSigkill() {
      sampleCpuMs();
      killed = true;
      process.destroyForcibly();
    }
  }

  private final LaunchPlan plan;
  private final HistoryWriter history;
  private final @Nullable RelayNetwork network;
  private final Map<String, Child> currentChildren = new ConcurrentHashMap<>();
  private final List<Child> allNodeChildren = new CopyOnWriteArrayList<>();

  public LocalProcesses(LaunchPlan plan, HistoryWriter history) {
    this.plan = plan;
    this.history = history;
    network = plan.createRelayNetwork();
  }

  StoreControl startStore() throws IOException, InterruptedException {
    for (ProcessBuilder build : plan.createBuildCommands()) {
      checkState(build.start().waitFor() == 0, "Command %s failed", build.command());
    }
    plan.requireFreePorts();
    currentChildren.put(STORE, new Child(plan.createStoreCommand().start()));
    StoreControl store = plan.createStoreControl();
    Polling.waitUntil(
        "the store answers",
        STORE_START_TIMEOUT,
        () -> {
          requireRunning(STORE);
          store.resetFaults();
          return true;
        });
    return store;
  }

  List<NodeAddress> startAllNodes() throws IOException {
    List<NodeAddress> addresses = plan.getNodeAddresses();
    for (NodeAddress address : addresses) {
      startNode(address, "v1");
    }
    return addresses;
  }

  NodeAddress startNewNode(int index, String appVersion) throws IOException {
    NodeAddress address = plan.allocateNodeAddress(index);
    startNode(address, appVersion);
    return address;
  }

  public void startNode(NodeAddress node, String appVersion) throws IOException {
    if (network != null) {
      network.attachNode(plan.getRelayNode(node));
    }
    history.recordEvent(EventType.STARTED, node.nodeId(), appVersion);
    var child = new Child(plan.createNodeCommand(node, appVersion).start());
    currentChildren.put(node.nodeId(), child);
    allNodeChildren.add(child);
    child.exitRecorded =
        child
            .process
            .onExit()
            .thenAccept(process -> {
              if (network != null) {
                network.detachNode(node.nodeId());
              }
              if (!child.killed) {
                history.recordEvent(
                    EventType.EXITED, node.nodeId(), Integer.toString(process.exitValue()));
              }
            });
  }

  /** Sends SIGTERM to all {@code nodes} at once and waits until they have exited. */
  public void terminateNodes(List<NodeMonitor> nodes) throws InterruptedException {
    for (NodeMonitor node : nodes) {
      requireRunning(node.getNodeId());
      history.recordEvent(EventType.TERMINATED, node.getNodeId());
      // Process.destroy() would also close stdin, which ends the node without a drain.
      getChild(node.getNodeId()).process.toHandle().destroy();
    }
    var drainingNodes = new HashSet<>(nodes);
    Polling.waitUntil(
        "the terminated nodes have exited",
        EXIT_TIMEOUT,
        () -> {
          boolean isAnyAlive = false;
          for (NodeMonitor node : nodes) {
            Child child = getChild(node.getNodeId());
            child.sampleCpuMs();
            boolean isAlive = !child.exitRecorded.isDone();
            if (drainingNodes.contains(node) && (!isAlive || node.isDrained())) {
              drainingNodes.remove(node);
              history.recordEvent(EventType.DRAINED, node.getNodeId());
            }
            isAnyAlive |= isAlive;
          }
          return !isAnyAlive;
        });
  }

  /** Sends SIGKILL to all {@code nodes} at once and waits until they are gone. */
  public void killNodes(List<NodeMonitor> nodes) {
    nodes.forEach(node -> history.recordEvent(EventType.KILLED, node.getNodeId()));
    killChildren(nodes.stream().map(node -> getChild(node.getNodeId())).toList());
  }

  /** Sends SIGSTOP, runs {@code onPaused}, and sends SIGCONT after {@code duration}. */
  public void pauseNodes(List<String> nodeIds, Duration duration, Runnable onPaused)
      throws IOException, InterruptedException {
    Process script = sendSigstop(nodeIds);
    try (var _ = script.getOutputStream()) {
      onPaused.run();
      Thread.sleep(duration);
    }
    checkState(script.waitFor() == 0, "Cannot send SIGCONT to %s", nodeIds);
    history.recordEvents(history.getTimeUs(), EventType.RESUMED, nodeIds, "");
  }

  /**
   * Sends SIGSTOP, and SIGKILL after {@code duration}. As with a lost machine, the connections are
   * silent, and reset only when it returns without its processes.
   */
  public void pauseAndKillNodes(List<NodeMonitor> nodes, Duration duration)
      throws IOException, InterruptedException {
    try (var _ =
        sendSigstop(nodes.stream().map(NodeMonitor::getNodeId).toList()).getOutputStream()) {
      Thread.sleep(duration);
      killNodes(nodes);
    }
  }

  /** Returns the process that sends SIGCONT when its input is closed. */
  private Process sendSigstop(List<String> nodeIds) throws IOException {
    var command = new ArrayList<>(List.of("sh", "-c", PAUSE_SCRIPT, "sh"));
    for (String nodeId : nodeIds) {
      requireRunning(nodeId);
      history.recordEvent(EventType.PAUSED, nodeId);
      command.add(Long.toString(getChild(nodeId).process.pid()));
    }
    Process script = new ProcessBuilder(command).start();
    checkState(script.getInputStream().read() >= 0, "Cannot send SIGSTOP to %s", nodeIds);
    return script;
  }

  boolean usesRelay() {
    return network != null;
  }

  public RelayNetwork getNetwork() {
    return requireNonNull(network, "The fleet was started without a relay");
  }

  public boolean hasExited(NodeMonitor node) {
    return getChild(node.getNodeId()).exitRecorded.isDone();
  }

  void requireRunning(String processName) {
    Process process = getChild(processName).process;
    if (!process.isAlive()) {
      throw new IllegalStateException(
          "%s exited with code=%d; see %s"
              .formatted(processName, process.exitValue(), plan.getLogFile(processName)));
    }
  }

  /** Returns the CPU time of all node processes so far, exited ones included. */
  long getNodeCpuMs() {
    return allNodeChildren.stream().mapToLong(Child::sampleCpuMs).sum();
  }

  static long getCpuMs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  private Child getChild(String processName) {
    return requireNonNull(currentChildren.get(processName));
  }

  private static void killChildren(Collection<Child> children) {
    children.forEach(Child::sendSigkill);
    children.forEach(child -> child.exitRecorded.join());
  }

  @Override
  public void close() throws IOException {
    killChildren(currentChildren.values());
    if (network != null) {
      network.close();
    }
    plan.deleteTemporaryFiles();
  }
}
