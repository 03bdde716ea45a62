package io.cellfleet.bench.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The load balancer's and the operator's view of a fleet, local or remote. Thread-safe. */
public final class Fleet implements AutoCloseable {
  /** Writes the initial content of a local fleet's bucket. */
  public interface Seeder {
    void seedBucket(StoreControl store) throws IOException, InterruptedException;
  }

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration FULL_FLEET_TIMEOUT = Duration.ofMinutes(1);

  private final Map<InetSocketAddress, NodeMonitor> monitors = new ConcurrentHashMap<>();

  /** Unlike {@code monitors}, it omits the nodes that were removed. */
  private final List<NodeMonitor> nodes = new CopyOnWriteArrayList<>();

  private final Map<NodeMonitor, Thread> probeThreads = new ConcurrentHashMap<>();
  private final String adminToken;
  private final Duration probeInterval;
  private final HistoryWriter history;
  private final @Nullable StoreControl store;
  private final @Nullable LocalProcesses processes;
  private volatile List<InetSocketAddress> readyEndpoints = List.of();
  private volatile boolean failsOpen;
  private volatile boolean allowsRegressions;

  private Fleet(
      List<NodeAddress> addresses,
      String adminToken,
      HistoryWriter history,
      @Nullable StoreControl store,
      @Nullable LocalProcesses processes,
      boolean probesNodes) {
    this.history = history;
    this.store = store;
    this.processes = processes;
    this.adminToken = adminToken;
    // At most 1,000 probes a second, but at least two within a node's shutdown delay.
    probeInterval = Duration.ofMillis(Math.clamp(addresses.size(), 250, 1_000));
    addresses.forEach(this::addMonitor);
    if (probesNodes) {
      nodes.forEach(this::startProbes);
    }
  }

  private NodeMonitor addMonitor(NodeAddress address) {
    var node = new NodeMonitor(address, adminToken, history, store, processes == null);
    monitors.put(address.endpoint(), node);
    nodes.add(node);
    return node;
  }

  private void startProbes(NodeMonitor node) {
    probeThreads.put(
        node,
        Thread.ofPlatform()
            .name("probe-" + node.getNodeId())
            .daemon()
            .start(() -> node.runProbes(probeInterval, this::updateReadyEndpoints)));
  }

  /** Starts the store and all nodes. Closing the fleet kills them. */
  public static Fleet startLocal(LocalProcesses processes, String adminToken, HistoryWriter history)
      throws IOException, InterruptedException {
    return startLocal(processes, adminToken, history, _ -> {});
  }

  /** Runs {@code seeder} once the store answers, and before any node starts. */
  public static Fleet startLocal(
      LocalProcesses processes, String adminToken, HistoryWriter history, Seeder seeder)
      throws IOException, InterruptedException {
    try {
      StoreControl store = processes.startStore();
      seeder.seedBucket(store);
      List<NodeAddress> addresses = processes.startAllNodes();
      return new Fleet(addresses, adminToken, history, store, processes, true);
    } catch (IOException | InterruptedException | RuntimeException e) {
      processes.close();
      throw e;
    }
  }

  /**
   * Observes a fleet whose nodes may start and stop at any time.
   *
   * @param isPrimary whether to probe the nodes and sample the store, or to rely on {@link
   *     #applyEvent}
   */
  public static Fleet connectRemote(
      FleetOptions.Remote options, String adminToken, HistoryWriter history, boolean isPrimary) {
    var addresses = new ArrayList<NodeAddress>();
    for (URI adminUrl : options.adminUrls()) {
      URI nodeUrl = options.nodeUrls().get(addresses.size());

      addresses.add(
          new NodeAddress(
              adminUrl.getAuthority(),
              new InetSocketAddress(nodeUrl.getHost(), nodeUrl.getPort()),
              adminUrl,
              Target.CELLFLEET,
              /* zone= */ ""));
    }
    URI storeUrl = options.storeUrl();
    return new Fleet(
        addresses,
        adminToken,
        history,
        storeUrl == null || !isPrimary ? null : new StoreControl(storeUrl, null),
        null,
        isPrimary);
  }

  public List<NodeMonitor> getNodes() {
    return List.copyOf(nodes);
  }

  /** Updates a node's readiness from an event of the generator that probes it. */
  public void applyEvent(Event event) {
    if (event.type() == EventType.READY || event.type() == EventType.UNREADY) {
      nodes.stream()
          .filter(node -> node.getAddress().adminUrl().toString().equals(event.detail()))
          .forEach(node -> node.applyReadiness(event));
      updateReadyEndpoints();
    }
  }

  /** Starts one more local node. */
  public NodeMonitor addNode(String appVersion) throws IOException {
    NodeMonitor node = addMonitor(getProcesses().startNewNode(monitors.size(), appVersion));
    startProbes(node);
    return node;
  }

  /** Drains and stops the last {@code count} local nodes at once, permanently. */
  public void removeNodes(int count) throws InterruptedException {
    checkState(count < nodes.size(), "Cannot remove %s of %s nodes", count, nodes.size());
    List<NodeMonitor> removed = getNodes().subList(nodes.size() - count, nodes.size());
    removeNodes(removed);
  }

  public void removeNodes(List<NodeMonitor> removed) throws InterruptedException {
    getProcesses().terminateNodes(removed);
    nodes.removeAll(removed);
    removed.forEach(node -> requireNonNull(probeThreads.remove(node)).interrupt());
    updateReadyEndpoints();
  }

  /** Waits until any {@code count} nodes are ready. After a timeout, 90% of them suffice. */
  public void waitForReadyCount(int count, Consumer<String> progress) throws InterruptedException {
    long startUs = history.getTimeUs();
    while (!Polling.waitAtMost(Duration.ofSeconds(10), () -> readyEndpoints.size() >= count)) {
      String state =
          "%d of %d nodes are ready %s"
              .formatted(
                  readyEndpoints.size(),
                  count,
                  nodes.stream()
                      .filter(node -> !node.isReady())
                      .map(NodeMonitor::getLastFailure)
                      .limit(3)
                      .toList());
      progress.accept(state);
      Duration elapsed = history.getElapsedTime(startUs);
      if (elapsed.compareTo(FULL_FLEET_TIMEOUT) > 0 && readyEndpoints.size() >= 0.9 * count) {
        return;
      }
      checkState(elapsed.compareTo(READY_TIMEOUT) < 0, "Only %s", state);
    }
  }

  public String getNodeId(InetSocketAddress endpoint) {
    var address =
        endpoint.isUnresolved()
            ? new InetSocketAddress(endpoint.getHostString(), endpoint.getPort())
            : endpoint;
    return requireNonNull(monitors.get(address), () -> address + " is not in --node-urls")
        .getNodeId();
  }

  public boolean usesRelay() {
    return processes != null && processes.usesRelay();
  }

  public LocalProcesses getProcesses() {
    return requireNonNull(processes, "The processes of a remote fleet cannot be controlled");
  }

  public boolean hasStore() {
    return store != null;
  }

  public StoreControl getStore() {
    return requireNonNull(store, "No store URL was given");
  }

  /** Returns the cell API address of a random ready node, or null when none is ready. */
  public @Nullable InetSocketAddress selectReadyEndpoint() {
    List<InetSocketAddress> endpoints = readyEndpoints;
    return endpoints.isEmpty()
        ? null
        : endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size()));
  }

  /** From now on, requests go to all nodes while none is ready, as with some load balancers. */
  public void enableFailOpen() {
    failsOpen = true;
  }

  /** Returns the cell API address for a request, or null if it cannot be sent now. */
  public @Nullable InetSocketAddress selectEndpoint() {
    InetSocketAddress endpoint = selectReadyEndpoint();
    return endpoint == null && failsOpen
        ? nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())).getAddress().endpoint()
        : endpoint;
  }

  /** Waits until probes that start after this call find all {@code nodes} ready. */
  public void waitUntilReady(List<NodeMonitor> nodes) throws InterruptedException {
    long startUs = history.getTimeUs();
    for (NodeMonitor node : nodes) {
      Polling.waitUntil(
          node.getNodeId() + " is ready",
          READY_TIMEOUT,
          () -> {
            if (processes != null) {
              processes.requireRunning(node.getNodeId());
            }
            return node.isReadyAfter(startUs);
          });
    }
  }

  /** Sets whether later waits for the rollout gate skip its comparison of versions. */
  public void setAllowsRegressions(boolean allowsRegressions) {
    this.allowsRegressions = allowsRegressions;
  }

  public void waitForRolloutGate() throws InterruptedException {
    waitForRolloutGate(1);
  }

  /** Waits until {@code maxUnavailable} nodes may be drained at once. */
  public void waitForRolloutGate(int maxUnavailable) throws InterruptedException {
    waitForRolloutGate(maxUnavailable, /* allowsStarting= */ false);
  }

  /** Waits until a node may be drained, although successors of a surge are still starting. */
  public void waitForSurgeGate() throws InterruptedException {
    waitForRolloutGate(1, /* allowsStarting= */ true);
  }

  private void waitForRolloutGate(int maxUnavailable, boolean allowsStarting)
      throws InterruptedException {
    if (nodes.size() == 1) {
      return; // The gate never opens for the last ready node.
    }
    Polling.waitUntil(
        "the rollout gate is open",
        READY_TIMEOUT,
        () -> {
          InetSocketAddress endpoint = selectReadyEndpoint();
          NodeMonitor node = endpoint == null ? null : monitors.get(endpoint);
          if (node != null) {
            node.requireOpenRolloutGate(maxUnavailable, allowsRegressions, allowsStarting);
          }
          return node != null;
        });
  }

  /** Returns the current value of each {@link Counter} that this fleet exposes. */
  public Map<String, Long> sampleCounters() throws IOException, InterruptedException {
    var counters = new EnumMap<Counter, Long>(Counter.class);
    JsonNode stats = store == null ? null : store.fetchCounters().orElse(null);
    if (stats != null) {
      counters.put(Counter.STORE_WRITES, stats.path("writeCount").asLong());
      counters.put(Counter.STORE_READS, stats.path("readCount").asLong());
      counters.put(Counter.STORE_THROTTLED, stats.path("throttledCount").asLong());
      counters.put(Counter.STORE_LATE_RESPONSES, stats.path("lateResponseCount").asLong());
      counters.put(Counter.STORE_BYTES_WRITTEN, stats.path("bytesWritten").asLong());
      counters.put(Counter.STORE_BYTES_READ, stats.path("bytesRead").asLong());
    }
    if (processes != null) {
      counters.put(Counter.NODE_CPU_MS, processes.getNodeCpuMs());
    }
    counters.put(Counter.GENERATOR_CPU_MS, LocalProcesses.getCpuMs(ProcessHandle.current()));
    Path cpuStatistics = Path.of("/proc/stat");
    if (Files.exists(cpuStatistics)) {
      // The first line is "cpu" and the ticks by state, of which steal is the eighth.
      long[] ticks =
          Arrays.stream(Files.readAllLines(cpuStatistics).getFirst().split(" +", -1))
              .skip(1)
              .limit(8)
              .mapToLong(Long::parseLong)
              .toArray();
      counters.put(Counter.HOST_TICKS, Arrays.stream(ticks).sum());
      counters.put(Counter.HOST_STEAL_TICKS, ticks[7]);
    }
    LongSummaryStatistics memoryPercent =
        nodes.stream()
            .map(NodeMonitor::getStatus)
            .mapToLong(
                status -> 100 * status.residentBytes() / Math.max(1, status.memoryLimitBytes()))
            .summaryStatistics();
    counters.put(Counter.MIN_MEMORY_PERCENT, memoryPercent.getMin());
    counters.put(Counter.MAX_MEMORY_PERCENT, memoryPercent.getMax());
    var countersByKey = new TreeMap<String, Long>();
    counters.forEach((counter, value) -> countersByKey.put(counter.getKey(), value));
    return countersByKey;
  }

  private synchronized void updateReadyEndpoints() {
    readyEndpoints =
        nodes.stream()
            .filter(NodeMonitor::isReady)
            .map(monitor -> monitor.getAddress().endpoint())
            .toList();
  }

  @Override
  public void close() throws IOException {
    probeThreads.values().forEach(Thread::interrupt);
    if (processes != null) {
      processes.close();
    }
  }
}
