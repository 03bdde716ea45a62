package io.cellfleet.simulator.fault;

import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.FaultScope;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.SimulatedNetwork;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.Operator;
import io.cellfleet.simulator.fleet.Scenario;
import io.cellfleet.simulator.messaging.DeletedBytesPurged;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Starts faults with random targets, durations and intensities. */
public final class FaultInjector {
  private final World world;
  private final SeededRandom random;
  private final Fleet fleet;
  private final Operator operator;
  private final Clients clients;
  private final ObjectCorruption corruption;
  private final FaultSchedule schedule;
  private final ClockFaults clockFaults;

  public FaultInjector(
      World world, Fleet fleet, Operator operator, Clients clients, ObjectCorruption corruption) {
    this.world = world;
    this.fleet = fleet;
    this.operator = operator;
    this.clients = clients;
    this.corruption = corruption;
    random = world.random();
    schedule = new FaultSchedule(world);
    clockFaults = new ClockFaults(world, schedule);
  }

  /** Starts one fault. Some kinds advance simulated time, so no event may call this. */
  public void injectFault(FaultKind kind) {
    fleet
        .pickProcess(_ -> true)
        .ifPresent(target ->
            injectFault(
                kind,
                target,
                random.applyFocus(Choice.LONG_FAULTS, Nanos.MINUTE, drawDurationNanos())));
  }

  /** Starts one fault. Kinds that affect several nodes draw their own targets and durations. */
  public void injectFault(FaultKind kind, NodeProcess target, long durationNanos) {
    switch (kind) {
      case CRASH -> crashProcess(kind, target, durationNanos);
      case CRASH_THIRD ->
          pickProcesses(Math.ceilDiv(fleet.getProcesses().size(), 3))
              .forEach(process -> crashProcess(kind, process));
      case CRASH_ALL -> fleet.getProcesses().forEach(process -> crashProcess(kind, process));
      case CRASH_AT_STEP -> armStepFault(target, process -> crashProcess(kind, process));
      case PAUSE_AT_STEP ->
          armStepFault(target, process -> pauseProcess(kind, process, durationNanos));
      case STORE_DELAY_AT_STEP ->
          armStepFault(
              target,
              process ->
                  schedule.addFault(
                      kind,
                      process.toString(),
                      Nanos.MILLISECOND,
                      process.getFaults().startFault(FaultKind.STORE_DELAY, 1)));
      case PAUSE -> pauseProcess(kind, target, durationNanos);
      case LONG_PAUSE -> runLongPause(target);
      case HOST_PAUSE -> pauseHost(target.getHost(), durationNanos);
      case CLOCK_JUMP ->
          clockFaults.startClockFault(
              kind,
              target.getHost(),
              random.nextLogUniform(100 * Nanos.MILLISECOND, Nanos.DAY),
              1,
              0);
      case CLOCK_RATE ->
          clockFaults.startClockFault(
              kind,
              target.getHost(),
              0,
              random.pickElement(List.of(0.1, 0.5, 2.0, 10.0, 10.0)),
              durationNanos);
      case CLOCK_STOP -> clockFaults.startClockFault(kind, target.getHost(), 0, 0, durationNanos);
      case WALL_CLOCK_STEP ->
          clockFaults.startWallClockStep(
              target.getHost(),
              random.nextLogUniform(100 * Nanos.MILLISECOND, Nanos.DAY)
                  * (random.nextBoolean() ? 1 : -1),
              durationNanos);
      case STORE_DATE -> clockFaults.startDateFault(drawDateOffsetSeconds(), durationNanos);
      case GATEWAY_DATE -> {
        if (fleet.getProcesses().size() < Scenario.MAX_NODE_COUNT) {
          clockFaults.startGatewayFault(fleet::addNode, drawDateOffsetSeconds(), durationNanos);
        }
      }
      case ZOMBIE ->
          new ZombieFault(world, fleet, operator, clients, schedule, clockFaults, target)
              .runFault();
      case OWNERSHIP_RACE ->
          new OwnershipRaces(world, fleet, operator, clients, schedule, this).runRace(target);
      case ISOLATION -> startPartition(kind, List.of(target), durationNanos);
      case PARTITION ->
          startPartition(
              kind, pickProcesses(Math.ceilDiv(fleet.getProcesses().size(), 2)), durationNanos);
      case BROKEN_LINK ->
          fleet
              .pickProcess(process -> !process.equals(target))
              .ifPresent(other -> breakLink(target, other, durationNanos));
      case CONNECTION_REFUSAL -> {
        schedule.addFault(
            kind, target.toString(), durationNanos, target.getFaults().startFault(kind, 1));
        clients.sendWriteBurst(target, 0, Nanos.SECOND);
      }
      case STORE_DISCONNECT ->
          schedule.addFault(
              kind,
              target.toString(),
              durationNanos,
              target.getFaults().startFault(FaultKind.STORE_OUTAGE, 1));
      case STORE_OUTAGE ->
          schedule.addFault(kind, "fleet", durationNanos, world.faults().startFault(kind, 1));
      case PEER_DELAY,
          PEER_LOSS,
          STORE_DELAY,
          STORE_DUPLICATE,
          STORE_REQUEST_LOSS,
          STORE_RESPONSE_LOSS,
          STORE_THROTTLE,
          SLOW_COMPUTE,
          SLOW_CELL ->
          startProbabilisticFault(kind, target, durationNanos);
      case COPIED_BUCKET -> new CopiedBucketFault(world, fleet).startFault(schedule, durationNanos);
      case OBJECT_CORRUPTION -> corruptObject(target);
    }
  }

  FaultSchedule getSchedule() {
    return schedule;
  }

  /** Ends every fault and restarts every crashed node. Delayed messages still arrive. */
  public void stopFaults() {
    fleet.getStepFaults().disarmFaults();
    schedule.endAllFaults();
    clockFaults.waitUntilDatesAreCorrect();
  }

  private void crashProcess(FaultKind kind, NodeProcess process) {
    crashProcess(kind, process, drawDurationNanos());
  }

  private void crashProcess(FaultKind kind, NodeProcess process, long restartDelayNanos) {
    fleet.endProcess(process, /* silent= */ random.nextBoolean());
    schedule.addFault(
        kind,
        process.toString(),
        restartDelayNanos,
        random.nextBoolean(0.75) ? () -> fleet.restartNode(process) : fleet::addNode);
  }

  private void pauseProcess(FaultKind kind, NodeProcess process, long durationNanos) {
    long startSeconds = world.getTrueDateSeconds();
    Runnable resume = process.getLoop().pause();
    schedule.addFault(
        kind,
        process.toString(),
        durationNanos,
        () -> {
          world
              .bucket()
              .getDateErrors()
              .recordProcessPause(startSeconds, world.getTrueDateSeconds());
          resume.run();
        });
  }

  /** Arms {@code fault}, and usually starts a recovery or a handoff for it to interrupt. */
  private void armStepFault(NodeProcess target, Consumer<NodeProcess> fault) {
    fleet.getStepFaults().armFault(fault);
    switch (random.nextInt(5)) {
      case 0, 1 -> operator.startRandomAction();
      case 2, 3 -> crashProcess(FaultKind.CRASH, target);
      default -> {}
    }
  }

  /**
   * Pauses {@code target} for minutes to days. Its peers run at the start, to recover its shards,
   * and at the end, to expire keys and collect garbage. In between they are paused too, so that the
   * interval costs no events.
   */
  private void runLongPause(NodeProcess target) {
    long activeNanos = random.nextLong(5 * Nanos.SECOND, 20 * Nanos.SECOND);
    long skippedNanos = random.nextLogUniform(2 * Nanos.MINUTE, 5 * Nanos.DAY);
    long durationNanos = skippedNanos + 2 * activeNanos;
    if (random.nextBoolean()) {
      pauseHost(target.getHost(), durationNanos);
    }
    pauseProcess(FaultKind.LONG_PAUSE, target, durationNanos);
    world.queue().runFor(activeNanos);
    clients.stopTraffic();
    operator.cancelDeploy();
    long pauseDateSeconds = world.getTrueDateSeconds();
    long resumeNanos = world.queue().getNowNanos() + skippedNanos;
    var resumeActions = new ArrayList<Runnable>();
    // The loop also pauses the crashed nodes that restart during the interval.
    while (world
        .queue()
        .runUntil(
            () -> !fleet.findProcesses(NodeProcess::isRunning).isEmpty(),
            resumeNanos - world.queue().getNowNanos())) {
      fleet
          .findProcesses(NodeProcess::isRunning)
          .forEach(process -> resumeActions.add(process.getLoop().pause()));
    }
    world.bucket().getDateErrors().recordFleetPause(pauseDateSeconds, world.getTrueDateSeconds());
    resumeActions.forEach(Runnable::run);
    clients.startTraffic();
    world.queue().runFor(activeNanos);
  }

  private void pauseHost(Host host, long durationNanos) {
    if (clockFaults.startClockFault(FaultKind.HOST_PAUSE, host, 0, 0, durationNanos)) {
      fleet
          .findProcesses(process -> process.getHost().equals(host))
          .forEach(process -> pauseProcess(FaultKind.PAUSE, process, durationNanos));
    }
  }

  /**
   * Cuts {@code group} from the other nodes, whose network counts as healthy unless they are
   * outnumbered.
   */
  private void startPartition(FaultKind kind, List<NodeProcess> group, long durationNanos) {
    List<String> inside = getNodeIds(group);
    List<String> outside = getNodeIds(fleet.findProcesses(process -> !group.contains(process)));
    var endActions = new ArrayList<Runnable>();
    List<SimulatedNetwork.Partition> partitions = cutNodes(inside, outside, endActions);
    group.forEach(process -> endActions.add(process.getFaults().startFault(kind, 1)));
    markAffectedProcesses(kind, inside, outside, endActions);
    schedule.addFault(
        kind, partitions.toString(), durationNanos, () -> endActions.forEach(Runnable::run));
  }

  /** Both ends count as affected, because other faults may leave them without a relay. */
  private void breakLink(NodeProcess first, NodeProcess second, long durationNanos) {
    List<String> ends = getNodeIds(List.of(first, second));
    var endActions = new ArrayList<Runnable>();
    List<SimulatedNetwork.Partition> partitions =
        cutNodes(ends.subList(0, 1), ends.subList(1, 2), endActions);
    markAffectedProcesses(FaultKind.BROKEN_LINK, ends, List.of(), endActions);
    schedule.addFault(
        FaultKind.BROKEN_LINK,
        partitions.toString(),
        durationNanos,
        () -> endActions.forEach(Runnable::run));
  }

  /** Drops messages in one or both directions, and adds what ends that to {@code endActions}. */
  private List<SimulatedNetwork.Partition> cutNodes(
      List<String> inside, List<String> outside, List<Runnable> endActions) {
    boolean requestsOnly = random.nextBoolean();
    var outbound = new SimulatedNetwork.Partition(inside, outside, requestsOnly);
    var inbound = new SimulatedNetwork.Partition(outside, inside, requestsOnly);
    List<SimulatedNetwork.Partition> partitions =
        random.pickElement(
            List.of(List.of(outbound), List.of(inbound), List.of(outbound, inbound)));
    partitions.forEach(partition -> endActions.add(fleet.getNetwork().startPartition(partition)));
    return partitions;
  }

  /**
   * Marks the processes that restart inside a partition, and those outside if they are outnumbered:
   * the larger side may fence the smaller one. One node is never a majority.
   */
  private void markAffectedProcesses(
      FaultKind kind, List<String> inside, List<String> outside, List<Runnable> endActions) {
    findProcesses(inside).forEach(process -> process.getFaults().startFault(kind, 1).run());
    long insideCount = findProcesses(inside).stream().filter(this::hasLiveLease).count();
    if (insideCount > 1
        && insideCount
            > findProcesses(outside).stream()
                .filter(NodeProcess::isReady)
                .filter(this::hasLiveLease)
                .count()) {
      findProcesses(outside).forEach(process -> process.getFaults().startFault(kind, 1).run());
    }
    endActions.add(
        world
                .queue()
                .schedule(
                    100 * Nanos.MILLISECOND,
                    () -> markAffectedProcesses(kind, inside, outside, endActions))
            ::cancel);
  }

  /** A fenced node has no vote, although it is ready until it learns of the fence. */
  private boolean hasLiveLease(NodeProcess process) {
    return process
        .getIncarnation()
        .flatMap(incarnation -> FenceNotificationFaults.findLease(world, "leases/" + incarnation))
        .filter(lease -> lease.getState() == LeaseState.LIVE)
        .isPresent();
  }

  private List<NodeProcess> findProcesses(List<String> nodeIds) {
    return fleet.findProcesses(process -> nodeIds.contains(process.getConfig().nodeId()));
  }

  /** Starts a fault that affects the operations of {@code target} or of every process. */
  private void startProbabilisticFault(FaultKind kind, NodeProcess target, long durationNanos) {
    double probability = random.pickElement(List.of(0.05, 0.2, 0.3, 0.8, 1.0));
    boolean fleetWide = random.nextBoolean();
    FaultScope scope = fleetWide ? world.faults() : target.getFaults();
    schedule.addFault(
        kind,
        (fleetWide ? "fleet" : target.toString()) + " probability=" + probability,
        durationNanos,
        scope.startFault(kind, probability));
  }

  /** Damages one object, sometimes after a completed recovery and sometimes just before one. */
  private void corruptObject(NodeProcess target) {
    // With fewer keys per page, the two listings of a repair alone exceed Convergence's timeout.
    if (corruption.getDamagedKeys().isEmpty()
        && world.bucket().getPageSize() >= 20
        && random.drawChoice(Choice.DAMAGED_BUSY_LOG, 0.2)
        && !random.isForced(Choice.DAMAGED_KEY_FILE)) {
      damageBusyLog(target);
    } else if (random.nextBoolean(0.3)) {
      crashProcess(FaultKind.CRASH, target);
      if (corruption.getDamagedKeys().isEmpty()) {
        schedule.endAllFaults();
        world.queue().runFor(30 * Nanos.SECOND);
      }
    } else if (corruption.getDamagedKeys().isEmpty()) {
      corruption.damageObject();
      pickProcesses(random.nextInt(fleet.getProcesses().size() + 1))
          .forEach(process -> crashProcess(FaultKind.CRASH, process));
    }
  }

  /** Crashes every node during a burst of writes, so that the recoveries need the segments. */
  private void damageBusyLog(NodeProcess target) {
    long burstNanos = random.nextLogUniform(200 * Nanos.MILLISECOND, 2 * Nanos.SECOND);
    clients.sendWriteBurst(target, 0, burstNanos);
    world.queue().runFor(random.nextLong(burstNanos / 2, burstNanos * 5 / 4));
    corruption.damageSegments();
    injectFault(FaultKind.CRASH_ALL, target, 0);
  }

  private long drawDateOffsetSeconds() {
    return random.applyFocus(
        Choice.SMALL_DATE_LEAD,
        DeletedBytesPurged.PURGE_TIMEOUT_SECONDS,
        random.nextLogUniform(1, Nanos.DAY / Nanos.SECOND) * (random.nextBoolean() ? 1 : -1));
  }

  /** Most durations are around the lease's time to live, where the races are. */
  private long drawDurationNanos() {
    return random.nextBoolean(0.7)
        ? random.nextLogUniform(Nanos.SECOND, 15 * Nanos.SECOND)
        : random.nextLogUniform(Nanos.MILLISECOND, Nanos.MINUTE);
  }

  private List<NodeProcess> pickProcesses(int count) {
    var processes = new ArrayList<>(fleet.getProcesses());
    Collections.shuffle(processes, random);
    return processes.subList(0, count);
  }

  private static List<String> getNodeIds(List<NodeProcess> processes) {
    return processes.stream().map(process -> process.getConfig().nodeId()).toList();
  }
}
