package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.WrittenLogs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * A log that this incarnation writes, with the records that its clients have not yet released.
 *
 * <p>Invariant: a client releases a record only once its lease has published a roll-up or a base
 * sequence that covers it; the floor passes a slot only when every record in it is released; and a
 * slot is deleted only after the writer's lease has published a floor at or above it.
 */
final class HostedLog {

  private record RetainedBatch(long index, long appendNanos, LogBatch batch) {}

  private final TaskScope scope;
  private final LeaseKeeper lease;
  private final DeletionQueue deletions;
  private final LogDescriptor descriptor;
  private final LogWriter writer;
  private final MarkWriter marks;
  private final SealChecker sealChecker;

  /** By client, in arrival order. No queue is empty. */
  private final Map<String, Queue<RetainedBatch>> retainedBatches = new LinkedHashMap<>();

  /** Completes once every slot that was given to the deletion queue is deleted for good. */
  private CompletableFuture<Void> erasure = completedFuture(null);

  private long floorSlot;
  private long recentSlot;
  private long retainedBytes;

  private boolean erased;
  private boolean lastBatchHasRecords;

  HostedLog(
      TaskScope scope,
      LeaseKeeper lease,
      DeletionQueue deletions,
      LogWriter writer,
      MarkWriter marks,
      SealChecker sealChecker) {
    this.scope = scope;
    this.lease = lease;
    this.deletions = deletions;
    this.descriptor = writer.getDescriptor();
    this.writer = writer;
    this.marks = marks;
    this.sealChecker = sealChecker;
  }

  LogDescriptor getDescriptor() {
    return descriptor;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  LogWriter getWriter() {
    return writer;
  }

  /** Completes once the log can commit without first creating its marks. */
  CompletableFuture<Void> prepareMarks() {
    return marks.prepareMarks();
  }

  /**
   * Completes with true once a segment holds {@code batch} and a mark covers it, or with false if
   * the log stops first.
   */
  CompletableFuture<Boolean> appendBatch(LogBatch batch) {
    if (writer.isStopped()) {
      return completedFuture(false);
    }
    lastBatchHasRecords = true;

    long index = writer.appendBatch(batch.toByteString(), batch.getRecordsCount());
    retainedBatches
        .computeIfAbsent(batch.getIncarnation(), _ -> new ArrayDeque<>())
        .add(new RetainedBatch(index, scope.readNanos(), batch));
    retainedBytes += batch.getSerializedSize();
    marks.startMarking(index);
    return writer
        .awaitConfirmation(index)
        .thenCompose(confirmed ->
            confirmed ? marks.awaitMark(index).thenApply(_ -> !erased) : completedFuture(false));
  }

  /** See {@link SealChecker#confirmBarrier}. */
  CompletableFuture<Boolean> appendBarrier() {
    return sealChecker.confirmBarrier();
  }

  /** Returns the unreleased records that were accepted from {@code client}, confirmed or not. */
  List<LogRecord> listRetainedRecords(String client) {
    return retainedBatches.getOrDefault(client, new ArrayDeque<>()).stream()
        .flatMap(retained -> retained.batch().getRecordsList().stream())
        .toList();
  }

  /** Returns the clients that have left a record unreleased for at least {@code age}. */
  List<String> listLaggingClients(Duration age) {
    return retainedBatches.entrySet().stream()
        .filter(entry -> scope.hasElapsed(entry.getValue().element().appendNanos(), age))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Notes that no recovery of {@code client} needs this log for records up to {@code sequence}. */
  void releaseRecords(String client, long sequence) {
    retainedBatches.computeIfPresent(
        client,
        (_, batches) -> {
          while (!batches.isEmpty()
              && batches.element().batch().getRecordsList().getLast().getSequence() <= sequence) {
            retainedBytes -= batches.remove().batch().getSerializedSize();
          }
          return batches.isEmpty() ? null : batches;
        });
  }

  /**
   * Publishes in the lease the highest {@code floor_slot} up to which all records are released, and
   * then deletes the slots below it. The floor slot itself is kept, so that a listing still bounds
   * the floor if the lease is lost.
   */
  void truncateLog() {
    if (erased) {
      return;
    }
    if (retainedBatches.isEmpty()
        && lastBatchHasRecords
        && !writer.isStopped()
        && writer.getUnconfirmedBytes() == 0) {
      // Append an empty batch, so that the floor slot, which is kept, holds no data of a cell that
      // may later be deleted. This requires getUnconfirmedBytes() == 0: the new segment would
      // repeat every batch that is unconfirmed here, even one that another log has committed.
      lastBatchHasRecords = false;
      writer.appendBatch(ByteString.EMPTY, /* recordCount= */ 0);
    }
    long releasedIndex =
        retainedBatches.values().stream()
            .mapToLong(batches -> batches.element().index() - 1)
            .min()
            .orElse(Long.MAX_VALUE);
    long oldFloor = floorSlot;
    // A stopped log cannot write that empty segment, so once all records are released, its floor
    // slot is deleted too.
    erased = writer.isStopped() && retainedBatches.isEmpty();
    if (erased) {
      marks.eraseMarks();
    } else {
      marks.scrubMarks();
    }
    long newFloor = erased ? writer.getLatestSlot() : writer.raiseFloor(releasedIndex);
    long endSlot = erased ? newFloor + 1 : newFloor;
    publishRecentSlot();
    if (endSlot > oldFloor) {
      floorSlot = newFloor;
      CompletableFuture<Void> slotsErased =
          lease
              .updateLease(draft ->
                  WrittenLogs.getBuilder(draft, descriptor)
                      .setFloorSlot(newFloor)
                      .setFloorBatchIndex(writer.getFloorIndex()))
              .thenCompose(_ -> eraseSlots(Math.max(1, oldFloor), endSlot));
      erasure =
          CompletableFuture.allOf(erasure, slotsErased)
              .thenRun(() -> publishErasedSlot(endSlot - 1));
      scope.spawn(erasure);
    }
  }

  private void publishRecentSlot() {
    if (writer.getHighestConfirmedSlot() > recentSlot) {
      recentSlot = writer.getHighestConfirmedSlot();
      scope.spawn(
          lease.updateLease(
              draft -> WrittenLogs.getBuilder(draft, descriptor).setRecentSlot(recentSlot)));
    }
  }

  private CompletableFuture<Void> eraseSlots(long firstSlot, long endSlot) {
    return deletions.eraseSegments(
        LongStream.range(firstSlot, endSlot)
            .mapToObj(slot -> LogKeys.getSlotKey(descriptor, slot))
            .toList());
  }

  private void publishErasedSlot(long slot) {
    scope.spawn(
        lease.updateLease(draft -> WrittenLogs.getBuilder(draft, descriptor).setErasedSlot(slot)));
  }
}
