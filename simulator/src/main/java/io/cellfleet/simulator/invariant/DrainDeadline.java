package io.cellfleet.simulator.invariant;

import com.google.protobuf.ByteString;
import io.cellfleet.core.NodeReport;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.simulator.environment.Bucket;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A node has drained and stopped within 40 s of running with a correct clock and a healthy store,
 * whatever its peers do. From the completion of the drain on, no ownership record names it.
 *
 * <p>The one exception is a peer's handoff that a fault may have delayed, since the target cannot
 * cancel the source's conditional write. The 40 s then count from that write.
 */
public final class DrainDeadline implements FleetInvariant {
  private static final long TIMEOUT_NANOS = 40 * Nanos.SECOND;

  /** {@code possiblyDelayed}: a peer wrote the record, and it or the owner has had a fault. */
  private record Assignment(String owner, ByteString body, boolean possiblyDelayed) {}

  private final EventQueue queue;
  private final Bucket bucket;
  private final Map<String, Assignment> assignmentsByKey = new TreeMap<>();
  private final Map<String, NodeProcess> processesByIncarnation = new HashMap<>();
  private final Map<NodeProcess, Long> lateHandoffNanos = new HashMap<>();

  /** The incarnations that may first learn of a handoff after they have drained. */
  private final Set<String> lateOwners = new HashSet<>();

  public DrainDeadline(EventQueue queue, Bucket bucket) {
    this.queue = queue;
    this.bucket = bucket;
  }

  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    if (result instanceof StoreResult.Stored && Messages.getKey(request).startsWith("shards/")) {
      switch (request) {
        case StoreRequest.Create write -> checkRecord(process, write.key(), write.body());
        case StoreRequest.Replace write -> checkRecord(process, write.key(), write.body());
        default -> {}
      }
    }
  }

  @Override
  public void checkDrainCompletion(NodeProcess process, NodeReport report) {
    requireNoShards(process, report);
    assignmentsByKey.forEach((key, assignment) -> checkAssignment(process, key, assignment));
  }

  private void requireNoShards(NodeProcess process, NodeReport report) {
    if (!report.ownedShards().isEmpty()) {
      throw new InvariantViolation(
          getClass(),
          "a drained node owns shards",
          "process=" + process + " shards=" + report.ownedShards());
    }
  }

  @Override
  public void checkProcess(NodeProcess process) {
    process
        .getIncarnation()
        .ifPresent(incarnation -> processesByIncarnation.put(incarnation, process));
    if (process.getPhase() == NodeProcess.Phase.SERVING) {
      return;
    }
    if (process.getPhase() != NodeProcess.Phase.DRAINING
        && process.getIncarnation().filter(lateOwners::contains).isEmpty()) {
      requireNoShards(process, process.getNode().getReport());
    }
    long startNanos = lateHandoffNanos.getOrDefault(process, process.getDrainStartNanos());
    if (queue.getNowNanos() - startNanos > TIMEOUT_NANOS
        && process.getFaults().getHealthyNanos(Category.SUSPENSION, Category.CLOCK, Category.STORE)
            > TIMEOUT_NANOS) {
      throw new InvariantViolation(
          getClass(),
          "timeout in phase " + process.getPhase(),
          "process=" + process + " " + process.getNode().getReport());
    }
  }

  private void checkRecord(NodeProcess writer, String key, ByteString body) {
    OwnershipRecord record = Frames.decode(key, body, OwnershipRecord.parser());
    Assignment previous = assignmentsByKey.remove(key);
    if (previous != null && !writer.equals(processesByIncarnation.get(previous.owner()))) {
      // A claim: the previous owner is fenced, and may not yet know that it had the shard.
      lateOwners.add(previous.owner());
    }
    NodeProcess owner = processesByIncarnation.get(record.getOwner());
    if (owner == null || OwnershipStore.isSplit(record)) {
      return;
    }
    var assignment =
        new Assignment(
            record.getOwner(),
            body,
            !writer.equals(owner) && (hasRecentFault(writer) || hasRecentFault(owner)));
    assignmentsByKey.put(key, assignment);
    if (owner.getPhase().compareTo(NodeProcess.Phase.DRAINED) >= 0) {
      checkAssignment(owner, key, assignment);
      lateHandoffNanos.put(owner, queue.getNowNanos());
    }
  }

  /** A record that names an ended incarnation of {@code drained} is left to recovery. */
  private void checkAssignment(NodeProcess drained, String key, Assignment assignment) {
    if (!drained.getIncarnation().equals(Optional.of(assignment.owner()))
        || !isIntact(key, assignment)) {
      return;
    }
    lateOwners.add(assignment.owner());
    if (!assignment.possiblyDelayed()) {
      throw new InvariantViolation(
          getClass(), "a record names a drained node", "process=" + drained + " key=" + key);
    }
  }

  /** A record that corruption has deleted or made unreadable names no node. */
  private boolean isIntact(String key, Assignment assignment) {
    return bucket.applyRequest(new StoreRequest.Get(key)) instanceof StoreResult.Found found
        && found.body().equals(assignment.body());
  }

  private static boolean hasRecentFault(NodeProcess process) {
    return process.getFaults().getHealthyNanos(Category.values()) <= World.MAX_DELAY_NANOS;
  }
}
