package io.cellfleet.simulator.fault;

import static io.cellfleet.simulator.environment.Choice.DELAYED_FORWARDS;
import static io.cellfleet.simulator.environment.Choice.EXHAUSTED_LOG_WINDOWS;
import static io.cellfleet.simulator.environment.Choice.ISOLATION_WITH_WRONG_CLOCK;
import static io.cellfleet.simulator.environment.Choice.REPEATS_ACROSS_HANDOFF;
import static io.cellfleet.simulator.environment.Choice.RETURNED_SHARD;
import static io.cellfleet.simulator.environment.Choice.RIVAL_CLAIM;
import static io.cellfleet.simulator.environment.Choice.STALLED_HANDOFF_RECORD;
import static io.cellfleet.simulator.environment.Choice.STALLED_PREPARED_CLAIM;
import static io.cellfleet.simulator.environment.Choice.STALLED_RECOVERY;
import static io.cellfleet.simulator.environment.Choice.SUCCESSIVE_DRAINS;
import static io.cellfleet.simulator.environment.Choice.UNCOMMITTED_TRANSFER;

import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.Operator;
import io.cellfleet.simulator.fleet.Scenario;
import io.cellfleet.simulator.history.Operation;
import java.util.List;
import java.util.Optional;

/**
 * Draws sequences of ordinary faults in which a message or a recovery outlasts a change of
 * ownership. Like those of {@link ZombieFault}, they are too rare among independent faults.
 */
public record OwnershipRaces(
    World world,
    Fleet fleet,
    Operator operator,
    Clients clients,
    FaultSchedule schedule,
    FaultInjector injector) {
  private static final long STALL_NANOS = 30 * Nanos.SECOND;

  /** Advances simulated time until the sequence is over. */
  void runRace(NodeProcess target) {
    switch (world
        .random()
        .pickChoice(
            STALLED_RECOVERY,
            STALLED_RECOVERY,
            RETURNED_SHARD,
            RETURNED_SHARD,
            RETURNED_SHARD,
            DELAYED_FORWARDS,
            REPEATS_ACROSS_HANDOFF,
            EXHAUSTED_LOG_WINDOWS,
            STALLED_HANDOFF_RECORD,
            STALLED_HANDOFF_RECORD,
            STALLED_PREPARED_CLAIM,
            STALLED_PREPARED_CLAIM,
            RIVAL_CLAIM,
            RIVAL_CLAIM,
            UNCOMMITTED_TRANSFER,
            ISOLATION_WITH_WRONG_CLOCK,
            SUCCESSIVE_DRAINS,
            SUCCESSIVE_DRAINS,
            SUCCESSIVE_DRAINS,
            SUCCESSIVE_DRAINS,
            SUCCESSIVE_DRAINS)) {
      case STALLED_RECOVERY -> stallRecovery(target);
      case RETURNED_SHARD -> returnShard();
      case DELAYED_FORWARDS -> delayForwards(target);
      case REPEATS_ACROSS_HANDOFF -> repeatCommandsAcrossHandoff(target);
      case EXHAUSTED_LOG_WINDOWS -> exhaustLogWindows(target);
      case STALLED_HANDOFF_RECORD ->
          stallNextRecord(
              target, () -> operator.terminateNode(target, STALL_NANOS, /* restart= */ true));
      case STALLED_PREPARED_CLAIM ->
          stallNextRecord(target, () -> crashProcess(target, STALL_NANOS));
      case RIVAL_CLAIM -> delaySuccessor(target);
      case UNCOMMITTED_TRANSFER -> loseTransfer(target);
      case ISOLATION_WITH_WRONG_CLOCK -> {
        injector.injectFault(FaultKind.CLOCK_RATE, target, 5 * Nanos.SECOND);
        injector.injectFault(FaultKind.ISOLATION, target, 5 * Nanos.SECOND);
      }
      default -> drainSuccessively();
    }
  }

  /** Garbage collection runs while a crashed node is still unfenced, or its shards unclaimed. */
  private void stallRecovery(NodeProcess target) {
    String keyPrefix =
        world.random().nextBoolean() ? "shards/" : "leases/" + target.getIncarnation().orElse("-");
    clients.sendWriteBurst(target, 0, Nanos.SECOND);
    world.queue().runFor(Nanos.SECOND / 2);
    crashProcess(target, STALL_NANOS);
    fleet.pickProcess(_ -> true).ifPresent(process -> crashProcess(process, STALL_NANOS));
    for (NodeProcess process : fleet.getProcesses()) {
      new MessageFaults(schedule, STALL_NANOS, 1)
          .failStoreRequests(
              process,
              FaultKind.STORE_REQUEST_LOSS,
              "writes of " + keyPrefix,
              request ->
                  request instanceof StoreRequest.Replace write
                      && write.key().startsWith(keyPrefix));
    }
    world.queue().runFor(STALL_NANOS - Nanos.SECOND);
    fleet.getProcesses().forEach(process -> crashProcess(process, Nanos.SECOND));
    world.queue().runFor(10 * Nanos.SECOND);
  }

  /** A shard returns to a node while its log and its sockets still hold the old generation. */
  private void returnShard() {
    if (fleet.getProcesses().size() >= Scenario.MAX_NODE_COUNT) {
      return;
    }
    List<NodeProcess> owners = fleet.getProcesses();
    NodeProcess joiner = fleet.addNode();
    for (NodeProcess owner : owners) {
      new MessageFaults(schedule, 40 * Nanos.SECOND, 1)
          .failStoreRequests(
              owner,
              FaultKind.STORE_REQUEST_LOSS,
              "roll-ups",
              request ->
                  request instanceof StoreRequest.Create write
                      && write.key().startsWith("records/"));
    }
    fleet
        .getStepFaults()
        .waitForStoreRequest((_, request) -> assignsShard(request, joiner), 30 * Nanos.SECOND);
    injector.injectFault(FaultKind.PAUSE, joiner, Nanos.SECOND / 2);
    for (NodeProcess owner : owners) {
      new MessageFaults(schedule, Nanos.SECOND / 2, 1)
          .failPeerCalls(owner, FaultKind.PEER_DELAY, "forwards", PeerRequest::hasForward);
      clients.sendOperations(owner, Operation.Kind.CONDITIONAL_WRITE, Nanos.SECOND);
      clients.sendOperations(owner, Operation.Kind.FALLIBLE_WRITE, Nanos.SECOND);
    }
    world.queue().runFor(Nanos.SECOND);
    if (joiner.isReady()) {
      operator.terminateNode(joiner, 0, /* restart= */ false);
    }
    if (world.random().isForced(Choice.WRITES_AFTER_RETURN)) {
      // A command that has failed can now succeed, when its delayed forward arrives.
      clients.sendWriteBurst(owners.getFirst(), 0, 2 * Nanos.SECOND);
      world.queue().runFor(15 * Nanos.SECOND);
    }
    world.queue().runFor(world.random().nextLogUniform(Nanos.SECOND / 2, 10 * Nanos.SECOND));
    owners.forEach(owner -> crashProcess(owner, Nanos.SECOND));
    world.queue().runFor(10 * Nanos.SECOND);
  }

  private static boolean assignsShard(StoreRequest request, NodeProcess owner) {
    return findWrittenRecord(request)
        .filter(record -> owner.getIncarnation().equals(Optional.of(record.getOwner())))
        .isPresent();
  }

  private static Optional<OwnershipRecord> findWrittenRecord(StoreRequest request) {
    return request instanceof StoreRequest.Replace write && write.key().startsWith("shards/")
        ? Optional.of(Frames.decode(write.key(), write.body(), OwnershipRecord.parser()))
        : Optional.empty();
  }

  /**
   * After {@code removeSource}, the successors of logged handoffs or prepared claims serve while no
   * record names them as owners. Then another node crashes, garbage collection runs, and all crash.
   */
  private void stallNextRecord(NodeProcess source, Runnable removeSource) {
    if (!source.isReady()) {
      return;
    }
    List<NodeProcess> processes = fleet.getProcesses();
    for (NodeProcess process : processes) {
      new MessageFaults(schedule, STALL_NANOS, 1)
          .failStoreRequests(
              process,
              FaultKind.STORE_REQUEST_LOSS,
              "records without a successor",
              request ->
                  findWrittenRecord(request)
                      .filter(record -> record.getSuccessor().isEmpty())
                      .isPresent());
    }
    clients.sendWriteBurst(source, 0, Nanos.SECOND / 2);
    world.queue().runFor(Nanos.SECOND / 2);
    // Another fault may have paused the source, and only a running process can begin a drain.
    if (!source.isRunning()) {
      return;
    }
    removeSource.run();
    processes.forEach(process -> clients.sendWriteBurst(process, 0, 3 * Nanos.SECOND));
    world.queue().runFor(world.random().nextLong(5 * Nanos.SECOND));
    if (world.random().nextBoolean()) {
      fleet.pickProcess(_ -> true).ifPresent(process -> crashProcess(process, STALL_NANOS));
      world.queue().runFor(STALL_NANOS - 6 * Nanos.SECOND);
    }
    fleet.getProcesses().forEach(process -> crashProcess(process, Nanos.SECOND));
    world.queue().runFor(10 * Nanos.SECOND);
  }

  /**
   * Another node stores the claims that a successor has prepared, and the successor then serves
   * from its own. No node can store a record of its own shards, so their backlogs fill.
   */
  private void delaySuccessor(NodeProcess owner) {
    if (!owner.isReady()) {
      return;
    }
    String resultPrefix = "records/" + owner.getIncarnation().orElseThrow();
    for (NodeProcess process : fleet.getProcesses()) {
      new MessageFaults(schedule, STALL_NANOS, 1)
          .failStoreRequests(
              process,
              FaultKind.STORE_REQUEST_LOSS,
              "records that name their writer as the owner",
              request -> assignsShard(request, process));
      clients.sendWriteBurst(process, 0, 3 * Nanos.SECOND);
    }
    world.queue().runFor(3 * Nanos.SECOND);
    crashProcess(owner, STALL_NANOS);
    fleet
        .getStepFaults()
        .waitForStoreRequest(
            (_, request) ->
                findWrittenRecord(request).filter(OwnershipRecord::getSuccessorClaims).isPresent(),
            5 * Nanos.SECOND)
        .ifPresent(successor ->
            new MessageFaults(schedule, world.random().nextLong(Nanos.SECOND, 6 * Nanos.SECOND), 1)
                .failStoreRequests(
                    successor,
                    FaultKind.STORE_REQUEST_LOSS,
                    "reads of the recovered records",
                    request ->
                        request instanceof StoreRequest.GetRange read
                            && read.key().startsWith(resultPrefix)));
    world.queue().runFor(STALL_NANOS);
  }

  /** A draining node can prepare handoffs but commit nothing, and crashes. */
  private void loseTransfer(NodeProcess source) {
    if (!source.isReady()) {
      return;
    }
    long lossNanos = 3 * Nanos.SECOND;
    var faults = new MessageFaults(schedule, lossNanos, 1);
    faults.failPeerCalls(source, FaultKind.PEER_LOSS, "appends", PeerRequest::hasAppend);
    faults.failStoreRequests(
        source,
        FaultKind.STORE_REQUEST_LOSS,
        "segments and marks",
        request ->
            (request instanceof StoreRequest.Create write && write.key().startsWith("logs/"))
                || (request instanceof StoreRequest.Replace mark
                    && mark.key().startsWith("marks/")));
    replaceProcess(source);
    fleet.getProcesses().forEach(process -> clients.sendWriteBurst(process, 0, lossNanos));
    world.queue().runFor(world.random().nextLong(lossNanos));
    crashProcess(source, Nanos.SECOND);
    world.queue().runFor(10 * Nanos.SECOND);
  }

  /** Forwarded commands arrive after the idempotency records of their retries have expired. */
  private void delayForwards(NodeProcess target) {
    new MessageFaults(schedule, Nanos.MINUTE, 0.5)
        .failPeerCalls(target, FaultKind.PEER_DELAY, "forwards", PeerRequest::hasForward);
    world.queue().runFor(World.MAX_DELAY_NANOS);
  }

  /** Commands that write nothing run between a handoff's snapshot and its completion. */
  private void repeatCommandsAcrossHandoff(NodeProcess source) {
    if (source.isReady()) {
      replaceProcess(source);
      clients.sendRepeatedCommands(Operation.Kind.EMPTY_COMMAND, Nanos.SECOND);
      world.queue().runFor(10 * Nanos.SECOND);
    }
  }

  /** Log writers repeat slots that are already stored, and crash before the next roll-up. */
  private void exhaustLogWindows(NodeProcess entryNode) {
    long lossNanos = 3 * Nanos.SECOND;
    for (NodeProcess process : fleet.getProcesses()) {
      new MessageFaults(schedule, lossNanos, 1)
          .failStoreRequests(
              process,
              FaultKind.STORE_RESPONSE_LOSS,
              "segments",
              request ->
                  request instanceof StoreRequest.Create write && write.key().startsWith("logs/"));
    }
    clients.sendWriteBurst(entryNode, 0, lossNanos);
    world.queue().runFor(lossNanos + world.random().nextLong(2 * Nanos.SECOND));
    fleet.getProcesses().forEach(process -> crashProcess(process, Nanos.SECOND));
    world.queue().runFor(10 * Nanos.SECOND);
  }

  /** The target of a handoff drains before it has received the notice of completion. */
  private void drainSuccessively() {
    if (world.random().nextBoolean()) {
      for (NodeProcess process : fleet.getProcesses()) {
        new MessageFaults(schedule, 2 * Nanos.SECOND, 1)
            .failPeerCalls(
                process,
                FaultKind.PEER_DELAY,
                "handoff completions",
                PeerRequest::hasHandoffCompletion);
      }
    }
    fleet.pickProcess(NodeProcess::isReady).ifPresent(this::replaceProcess);
    world
        .queue()
        .runFor(
            world
                .random()
                .nextLong(
                    world.random().nextBoolean()
                        ? world.maxStoreLatencyNanos()
                        : 3 * Nanos.SECOND));
    fleet.pickProcess(NodeProcess::isReady).ifPresent(this::replaceProcess);
    world.queue().runFor(10 * Nanos.SECOND);
  }

  private void replaceProcess(NodeProcess process) {
    operator.terminateNode(process, 20 * Nanos.SECOND, /* restart= */ true);
  }

  private void crashProcess(NodeProcess process, long restartDelayNanos) {
    if (!process.getLoop().hasExited()) {
      injector.injectFault(FaultKind.CRASH, process, restartDelayNanos);
    }
  }
}
