package io.cellfleet.simulator.fleet;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.simulator.environment.CellCode;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NoUnexpectedException;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.SimulatedExecutor;
import io.cellfleet.simulator.environment.SimulatedNetwork;
import io.cellfleet.simulator.environment.SimulatedNodes;
import io.cellfleet.simulator.environment.SimulatedStore;
import io.cellfleet.simulator.environment.StepFaults;
import io.cellfleet.simulator.environment.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts and ends processes, and connects each to the simulated store, network and clock. */
public final class Fleet {
  private static final int FIRST_PEER_PORT = 7000;
  private static final int ADDRESSES_PER_FLEET = 1_000;
  private static final long MONITOR_INTERVAL_NANOS = 100 * Nanos.MILLISECOND;

  private final World world;
  private final Scenario scenario;
  private final NodeFactory nodeFactory;
  private final CellCode cellCode;
  private final List<FleetInvariant> invariants;
  private final StepFaults stepFaults;
  private final SimulatedNetwork network;
  private final Map<String, Host> hostsByName = new HashMap<>();
  private final List<NodeProcess> liveProcesses = new ArrayList<>();
  private final SimulatedNodes.Settings settings;
  private int neighborCount;
  private int addressCount;
  private int processCount;
  private int releaseNumber = 1;

  public Fleet(
      World world,
      Scenario scenario,
      NodeFactory nodeFactory,
      CellCode cellCode,
      List<FleetInvariant> invariants) {
    this(world, scenario, nodeFactory, cellCode, invariants, null);
  }

  private Fleet(
      World world,
      Scenario scenario,
      NodeFactory nodeFactory,
      CellCode cellCode,
      List<FleetInvariant> invariants,
      @Nullable Fleet original) {
    this.world = world;
    this.scenario = scenario;
    this.nodeFactory = nodeFactory;
    this.cellCode = cellCode;
    this.invariants = invariants;
    stepFaults = new StepFaults(world, scenario.faultKinds());
    network = original == null ? new SimulatedNetwork(world, stepFaults) : original.network;
    int fleetIndex = original == null ? 0 : ++original.neighborCount;
    settings =
        new SimulatedNodes.Settings(
            "zone" + fleetIndex,
            scenario.memoryLimitBytes(),
            scenario.commitInterval(),
            scenario.tuning(),
            /* postponesFinalization= */ !scenario.startsFinalized());
    addressCount = fleetIndex * ADDRESSES_PER_FLEET;
  }

  /** Returns the longest extension that a lease of this fleet can have. */
  public long getMaxLeaseExtensionNanos() {
    return scenario.tuning().maxSmallFleetSize() < Scenario.MAX_NODE_COUNT
        ? LeaseKeeper.EXTENSION_MILLIS * Nanos.MILLISECOND
        : 0;
  }

  /** Returns an empty fleet with its own zone and the bucket of {@code other}, in this network. */
  public Fleet createNeighbor(World other) {
    return new Fleet(
        other,
        scenario,
        nodeFactory,
        (_, _) -> new ExecutionResult.Rejected(ByteString.EMPTY),
        List.of(),
        this);
  }

  /** Starts a node with a new id and address. */
  public NodeProcess addNode() {
    int index = addressCount++;
    Host host =
        hostsByName.computeIfAbsent("host" + index % scenario.maxHostCount(), world::createHost);
    return startProcess("n" + index, host, FIRST_PEER_PORT + index);
  }

  /** Starts the current release with the id and address of a process that has exited. */
  public void restartNode(NodeProcess exited) {
    startProcess(exited.getConfig().nodeId(), exited.getHost(), exited.getConfig().peerPort());
  }

  /** Ends a live process. If {@code silent}, its port drops packets instead of refusing them. */
  public void endProcess(NodeProcess process, boolean silent) {
    world.trace().printLine(process.toString(), () -> "process exited silent=" + silent);
    liveProcesses.remove(process);
    process.getLoop().exit();
    network.closePort(process, silent);
    // A separate event, because the process may be in the middle of a task.
    world
        .queue()
        .schedule(
            0,
            () ->
                process
                    .getNode()
                    .getReport()
                    .counters()
                    .forEach((name, value) -> world.trace().addToCounter("core " + name, value)));
  }

  /** Returns the processes that have not exited, including paused ones. */
  public List<NodeProcess> getProcesses() {
    return List.copyOf(liveProcesses);
  }

  public List<NodeProcess> findProcesses(Predicate<NodeProcess> condition) {
    var matches = new ArrayList<>(liveProcesses);
    matches.removeIf(condition.negate());
    return matches;
  }

  /** Returns the processes that have not been asked to drain. */
  public List<NodeProcess> getServingProcesses() {
    return findProcesses(process -> process.getPhase() == NodeProcess.Phase.SERVING);
  }

  public Optional<NodeProcess> pickProcess(Predicate<NodeProcess> condition) {
    List<NodeProcess> matches = findProcesses(condition);
    return matches.isEmpty() ? Optional.empty() : Optional.of(world.random().pickElement(matches));
  }

  /** Makes every later process run a new application version. */
  void publishRelease() {
    releaseNumber++;
  }

  String getAppVersion() {
    return "v" + releaseNumber;
  }

  public StepFaults getStepFaults() {
    return stepFaults;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  private NodeProcess startProcess(String nodeId, Host host, int port) {
    var config = settings.createConfig(nodeId, host.name(), port, getAppVersion());
    var loop = new EventLoop(nodeId + ".p" + processCount++, world.queue(), world.trace(), host);
    var process =
        new NodeProcess(
            config,
            host,
            loop,
            owner -> nodeFactory.createNode(config, createEnvironment(owner, host, loop)));
    liveProcesses.add(process);
    network.openPort(process);
    world
        .trace()
        .printLine(
            loop.getName(),
            () ->
                "process started on %s:%d appVersion=%s"
                    .formatted(host.name(), port, config.appVersion()));
    loop.submit(() -> loop.observeFuture(process.getNode().start(), _ -> {}));
    monitorProcess(process);
    return process;
  }

  /** A paused process holds the check in its backlog, so a long pause costs no events. */
  private void monitorProcess(NodeProcess process) {
    process
        .getLoop()
        .submit(() -> {
          invariants.forEach(invariant -> invariant.checkProcess(process));
          world.queue().schedule(MONITOR_INTERVAL_NANOS, () -> monitorProcess(process));
        });
  }

  private NodeEnvironment createEnvironment(NodeProcess process, Host host, EventLoop loop) {
    var storeListener =
        new SimulatedStore.Listener() {
          @Override
          public void onSend(StoreRequest request) {
            stepFaults.reachStoreStep(process, "before", request);
          }

          @Override
          public void onApply(StoreRequest request, StoreResult result) {
            invariants.forEach(invariant -> invariant.checkStoreRequest(process, request, result));
            stepFaults.finishStoreRequest(process, request);
          }
        };
    return new NodeEnvironment(
        host.clock(),
        loop,
        new SeededRandom(world.random().nextLong()),
        new SimulatedStore(world, loop, storeListener),
        network.createTransport(process),
        new SimulatedExecutor(loop, cellCode),
        new NoUnexpectedException(world.queue(), loop.getName()));
  }

  /** Sends {@code request} to a random ready node, if there is one. It may never be answered. */
  public void sendRequest(CellRequest request, Consumer<CellResponse> responseHandler) {
    pickProcess(NodeProcess::isReady)
        .ifPresent(process ->
            process
                .getLoop()
                .submit(() ->
                    process
                        .getLoop()
                        .observeFuture(
                            process.getNode().handleClientRequest(request), responseHandler)));
  }
}
