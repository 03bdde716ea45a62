package io.cellfleet.simulator.fault;

import static io.cellfleet.simulator.environment.Choice.CORRECT_RECOVERY_CLOCKS;
import static io.cellfleet.simulator.environment.Choice.DATE_AHEAD;
import static io.cellfleet.simulator.environment.Choice.DELAYED_CONFIRMATIONS;
import static io.cellfleet.simulator.environment.Choice.DELAYED_SEALING;
import static io.cellfleet.simulator.environment.Choice.DISRUPTED_COMMITS;
import static io.cellfleet.simulator.environment.Choice.IMMEDIATE_FENCE;
import static io.cellfleet.simulator.environment.Choice.RACING_RECOVERER_CLOCK;
import static io.cellfleet.simulator.environment.Choice.STOPPED_WRITER_CLOCK;
import static io.cellfleet.simulator.environment.Choice.WRITER_CHANGE;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Host;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.Operator;
import io.cellfleet.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Gets a running node fenced, and withholds that fact from it while clients keep using it.
 *
 * <p>Most safety rules matter only if several faults coincide within a second of the fence, which
 * independent faults almost never do. This class draws such combinations. Each part is an ordinary
 * fault: a lost message, a refused connection, a pause or one wrong clock.
 */
public final class ZombieFault {
  private static final long FENCE_TIMEOUT_NANOS = 6 * Nanos.SECOND;

  /** Long enough to truncate a log, and too short for a slow clock to let the lease lapse. */
  private static final long TRUNCATION_NANOS = 25 * Nanos.SECOND;

  private final World world;
  private final SeededRandom random;
  private final Fleet fleet;
  private final Operator operator;
  private final Clients clients;
  private final FaultSchedule schedule;
  private final ClockFaults clockFaults;
  private final MessageFaults messages;
  private final NodeProcess zombie;
  private final String incarnation;
  private final String leaseKey;
  private final long durationNanos;
  private final FenceNotificationFaults notifications;

  ZombieFault(
      World world,
      Fleet fleet,
      Operator operator,
      Clients clients,
      FaultSchedule schedule,
      ClockFaults clockFaults,
      NodeProcess zombie) {
    this.world = world;
    this.fleet = fleet;
    this.operator = operator;
    this.clients = clients;
    this.schedule = schedule;
    this.clockFaults = clockFaults;
    this.zombie = zombie;
    random = world.random();
    incarnation = zombie.getIncarnation().orElse("");
    leaseKey = "leases/" + incarnation;
    durationNanos =
        random.applyFocus(
            Choice.TRUNCATED_LOG,
            TRUNCATION_NANOS,
            random.nextLogUniform(6 * Nanos.SECOND, 30 * Nanos.SECOND));
    messages = new MessageFaults(schedule, durationNanos, 1);
    notifications = new FenceNotificationFaults(world, messages, zombie, leaseKey);
  }

  /** Advances simulated time until most of the fault is over. */
  void runFault() {
    clockFaults.waitUntilFaultIsAllowed();
    Lease lease = notifications.findLease(leaseKey).orElse(null);
    if (lease == null || lease.getState() != LeaseState.LIVE || !zombie.isReady()) {
      return;
    }
    Optional<NodeProcess> writer =
        findPeer(lease.getLogsList().stream().map(LogDescriptor::getWriter).toList());
    switch (random.pickChoice(
        WRITER_CHANGE,
        DISRUPTED_COMMITS,
        DELAYED_CONFIRMATIONS,
        DELAYED_SEALING,
        DELAYED_SEALING,
        IMMEDIATE_FENCE)) {
      case WRITER_CHANGE -> writer.ifPresent(peer -> interruptRoleChange(peer, lease));
      case DISRUPTED_COMMITS -> disruptCommits(writer.orElse(zombie));
      case DELAYED_CONFIRMATIONS -> delayConfirmations(writer);
      case DELAYED_SEALING -> writer.ifPresent(this::delaySealing);
      default -> {}
    }
    if (random.nextBoolean(0.4) && !random.isForced(Choice.IDLE_ZOMBIE)) {
      clients.sendWriteBurst(zombie, 0, Nanos.SECOND);
    }
    if (random.drawChoice(Choice.SLOW_ZOMBIE_CLOCK, 0.4)
        && !random.isForced(Choice.CORRECT_ZOMBIE_CLOCK)) {
      slowClock(zombie, random.nextBoolean() ? 0 : 0.1);
    }
    messages.failPeerCalls(zombie, FaultKind.CONNECTION_REFUSAL, "all calls", _ -> true);
    notifications.hideEndedLease(zombie, leaseKey);
    fleet
        .getStepFaults()
        .waitForStoreRequest(
            (_, request) -> notifications.accessesEndedLease(request, leaseKey),
            FENCE_TIMEOUT_NANOS)
        .ifPresent(recoverer -> {
          disruptRecovery(recoverer, writer);
          sendRequestsAfterFence();
        });
    clients.startTraffic();
  }

  /** Makes the zombie replace its log writer, and leaves that lease write unresolved. */
  private void interruptRoleChange(NodeProcess peer, Lease oldLease) {
    Predicate<StoreRequest> changesRole =
        request -> {
          if (!(request instanceof StoreRequest.Replace write && write.key().equals(leaseKey))) {
            return false;
          }
          Lease lease = Frames.decode(leaseKey, write.body(), Lease.parser());
          return !oldLease.getLogsList().containsAll(lease.getLogsList());
        };
    messages.failStoreRequests(zombie, drawStoreLoss(), "role change", changesRole);
    new MessageFaults(schedule, random.nextLong(Nanos.SECOND / 2), 1)
        .failPeerCalls(
            peer,
            FaultKind.CONNECTION_REFUSAL,
            "calls from " + zombie,
            request -> request.getSender().equals(incarnation));
    clients.sendOperations(zombie, Operation.Kind.QUERY, Nanos.SECOND);
    fleet
        .getStepFaults()
        .waitForStoreRequest((_, request) -> changesRole.test(request), Nanos.SECOND / 2);
  }

  /** Creates gaps in the zombie's sequence, and exhausts the window of its logs. */
  private void disruptCommits(NodeProcess writer) {
    messages
        .withProbability(0.1)
        .failPeerCalls(zombie, FaultKind.PEER_LOSS, "appends", PeerRequest::hasAppend);
    messages
        .withProbability(random.pickElement(List.of(0.5, 0.9, 1.0)))
        .failStoreRequests(
            random.nextBoolean() ? writer : zombie,
            drawStoreLoss(),
            "segments",
            request ->
                request instanceof StoreRequest.Create write && write.key().startsWith("logs/"));
    clients.sendWriteBurst(zombie, 0, 2 * Nanos.SECOND);
    clients.sendOperations(zombie, Operation.Kind.QUERY, 2 * Nanos.SECOND);
    world.queue().runFor(random.nextLong(Nanos.SECOND));
  }

  /** An ownership check from before the fence completes after a successor's write. */
  private void delayConfirmations(Optional<NodeProcess> writer) {
    // With a stopped clock the check has no timeout. With a slow one, later checks start too.
    slowClock(zombie, random.drawChoice(Choice.SLOW_ZOMBIE_CLOCK, 0.3) ? 0.1 : 0);
    MessageFaults delays = messages.withProbability(0.5);
    delays.failStoreRequests(
        zombie, FaultKind.STORE_DELAY, "bucket barriers", new StoreRequest.Get(leaseKey)::equals);
    FaultKind kind = random.nextBoolean() ? FaultKind.PEER_DELAY : FaultKind.CONNECTION_REFUSAL;
    writer.ifPresent(peer ->
        delays.failPeerCalls(
            peer, kind, "ownership checks", request -> request.getAppend().getBarrier()));
    clients.sendOperations(zombie, Operation.Kind.QUERY, Nanos.SECOND / 4);
  }

  /**
   * The shared log is truncated or closed during the recovery, and the zombie writes after that.
   */
  private void delaySealing(NodeProcess writer) {
    String writerIncarnation = writer.getIncarnation().orElseThrow();
    // An unreleased record of the zombie would keep the floor from rising.
    clients.stopTraffic();
    world.queue().runFor(4 * Nanos.SECOND);
    boolean closing =
        writer.isReady()
            && fleet.getServingProcesses().size() > 2
            && random.nextBoolean()
            && !random.isForced(Choice.TRUNCATED_LOG);
    long delayNanos = closing ? durationNanos / 2 : durationNanos - Nanos.SECOND;
    for (NodeProcess peer : fleet.findProcesses(process -> !process.equals(writer))) {
      new MessageFaults(schedule, delayNanos, 1)
          .failStoreRequests(
              peer,
              FaultKind.STORE_REQUEST_LOSS,
              "sealing",
              request ->
                  Messages.getKey(request).contains(writerIncarnation)
                      && (closing || request instanceof StoreRequest.Create));
    }
    notifications.withholdFence(writer);
    slowClock(zombie, random.applyFocus(Choice.TRUNCATED_LOG, 0.05, 0.1));
    if (closing) {
      messages.failPeerCalls(zombie, FaultKind.PEER_DELAY, "statuses", PeerRequest::hasStatus);
      notifications.hideEndedLease(writer, "leases/" + writerIncarnation);
      operator.terminateNode(writer, 0, /* restart= */ true);
      clients.sendWriteBurst(zombie, delayNanos, delayNanos);
    } else {
      clients.sendWriteBurst(writer, 0, 3 * Nanos.SECOND);
      clients.sendWriteBurst(zombie, delayNanos - Nanos.SECOND, Nanos.SECOND);
    }
  }

  /** Leaves some peers uninformed, and may pause the recoverer and make one clock wrong. */
  private void disruptRecovery(NodeProcess recoverer, Optional<NodeProcess> writer) {
    var informedPeers = new ArrayList<NodeProcess>();
    for (NodeProcess peer :
        fleet.findProcesses(process -> !process.equals(recoverer) && !process.equals(zombie))) {
      if (writer.equals(Optional.of(peer))
          ? random.drawChoice(Choice.UNINFORMED_WRITER, 0.7)
          : random.nextBoolean(0.2)) {
        notifications.withholdFence(peer);
      } else {
        informedPeers.add(peer);
      }
    }
    boolean replaceRecoverer =
        !informedPeers.isEmpty() && random.drawChoice(Choice.REPLACED_RECOVERER, 0.4);
    if (replaceRecoverer) {
      pauseProcess(recoverer, durationNanos);
    }
    Host recoveringHost =
        (replaceRecoverer ? random.pickElement(informedPeers) : recoverer).getHost();
    switch (random.pickChoice(
        STOPPED_WRITER_CLOCK,
        RACING_RECOVERER_CLOCK,
        RACING_RECOVERER_CLOCK,
        RACING_RECOVERER_CLOCK,
        DATE_AHEAD,
        CORRECT_RECOVERY_CLOCKS)) {
      case STOPPED_WRITER_CLOCK -> writer.ifPresent(peer -> slowClock(peer, 0));
      case RACING_RECOVERER_CLOCK ->
          clockFaults.startClockFault(
              FaultKind.CLOCK_RATE, recoveringHost, 0, 10, 2 * Nanos.SECOND);
      case DATE_AHEAD -> clockFaults.startDateFault(random.nextLong(4, 15), 2 * Nanos.SECOND);
      default -> {}
    }
  }

  /** Sends the requests that the zombie must not answer, while successors take over its cells. */
  private void sendRequestsAfterFence() {
    notifications.withholdNewRoutes();
    if (random.nextBoolean()) {
      messages.failStoreRequests(
          zombie,
          FaultKind.STORE_REQUEST_LOSS,
          "reads of seals",
          request -> request instanceof StoreRequest.Get read && read.key().startsWith("logs/"));
    }
    if (random.nextBoolean() && !random.isForced(Choice.IDLE_ZOMBIE)) {
      clients.sendWriteBurst(zombie, random.nextLong(durationNanos), Nanos.SECOND);
    }
    clients.sendOperations(zombie, Operation.Kind.QUERY, durationNanos);
    clients.sendQueriesAfterWrites(zombie, durationNanos);
    world.queue().runFor(durationNanos);
  }

  private void slowClock(NodeProcess process, double rate) {
    FaultKind kind = rate == 0 ? FaultKind.CLOCK_STOP : FaultKind.CLOCK_RATE;
    clockFaults.startClockFault(kind, process.getHost(), 0, rate, durationNanos);
  }

  private void pauseProcess(NodeProcess process, long pauseNanos) {
    schedule.addFault(FaultKind.PAUSE, process.toString(), pauseNanos, process.getLoop().pause());
  }

  private FaultKind drawStoreLoss() {
    return random.nextBoolean() ? FaultKind.STORE_REQUEST_LOSS : FaultKind.STORE_RESPONSE_LOSS;
  }

  private Optional<NodeProcess> findPeer(List<String> incarnations) {
    return fleet.pickProcess(process ->
        !process.equals(zombie)
            && process.getIncarnation().filter(incarnations::contains).isPresent());
  }
}
