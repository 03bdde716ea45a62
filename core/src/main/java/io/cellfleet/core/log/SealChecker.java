package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.segment.LogKeys;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Confirms read barriers: shows without a clock that a log was not yet sealed when a barrier
 * arrived.
 *
 * <p>A complete sealing occupies the {@code window} slots after the highest data slot. Those
 * include every slot that the writer may start but has not started. So it suffices that such a slot
 * is found empty after the barrier's arrival, either by a segment's conditional PUT or by a GET.
 * GETs cost a twelfth as much and overlap more densely, so a read is faster than a commit.
 */
final class SealChecker {
  private static final int MAX_IN_FLIGHT = 128;

  /**
   * The barriers that arrived before the start of both GET {@code checkNumber} and {@code slot}.
   */
  private record BarrierGroup(long checkNumber, long slot, CompletableFuture<Boolean> result) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final Counters counters;
  private final LogWriter writer;
  private final RequestPacer pacer;
  private final CoalescingTask checkTask;
  private final Deque<BarrierGroup> groups = new ArrayDeque<>();

  private long startedCount;
  private long awaitedSlot;
  private int inFlightCount;

  SealChecker(
      TaskScope scope, Bucket bucket, Counters counters, LogWriter writer, RequestPacer pacer) {
    this.scope = scope;
    this.bucket = bucket;
    this.counters = counters;
    this.writer = writer;
    this.pacer = pacer;
    this.checkTask =
        new CoalescingTask(scope, () -> pacer.computeInterval(scope.readNanos()), this::checkIfDue);
  }

  /**
   * Completes with true if no sealing was complete at this call, or with false if the log stops or
   * the GETs fail before that is known.
   */
  CompletableFuture<Boolean> confirmBarrier() {
    if (writer.isStopped()) {
      return completedFuture(false);
    }
    pacer.addDemand(1);
    long slot = writer.getLatestSlot() + 1;
    BarrierGroup group = groups.peekLast();
    if (group == null || group.checkNumber() <= startedCount || group.slot() < slot) {
      group = new BarrierGroup(startedCount + 1, slot, new CompletableFuture<>());
      groups.add(group);
    }
    if (slot > awaitedSlot) {
      awaitedSlot = slot;
      scope.spawn(
          writer.awaitSlot(slot).thenRun(() -> finishGroups(other -> other.slot() <= slot, true)));
    }
    checkTask.requestRun();
    return group.result();
  }

  private void checkIfDue() {
    if (groups.isEmpty()
        || startedCount + 1 >= groups.getLast().checkNumber() + pacer.getMinAttemptCount()) {
      checkTask.discountRun();
      if (inFlightCount == 0) {
        finishGroups(_ -> true, false);
      }
      return;
    }
    checkTask.requestRun();
    if (inFlightCount < MAX_IN_FLIGHT) {
      long checkNumber = ++startedCount;
      writer.findUnstartedSlot().ifPresent(slot -> scope.spawn(checkSlot(checkNumber, slot)));
    }
  }

  private CompletableFuture<Void> checkSlot(long checkNumber, long slot) {
    inFlightCount++;
    counters.increment(Counters.Event.BARRIER_READS);
    long startNanos = scope.readNanos();
    // One byte suffices, and keeps the response small if the writer fills the slot meanwhile.
    var request = new StoreRequest.GetRange(LogKeys.getSlotKey(writer.getDescriptor(), slot), 0, 1);
    return bucket
        .getSender()
        .attemptRead(request, /* failureCount= */ 0, Priority.BARRIER)
        .thenAccept(result -> {
          inFlightCount--;
          pacer.recordLatency(scope.readNanos() - startNanos);
          if (result instanceof StoreResult.NotFound) {
            finishGroups(group -> group.checkNumber() <= checkNumber, true);
          } else if (result instanceof StoreResult.Found && slot > writer.getLatestSlot()) {
            writer.handleSeal();
          }
          if (!groups.isEmpty()) {
            checkTask.requestRun();
          }
        });
  }

  /** A stopped log confirms nothing, because its cleanup may have deleted the slot. */
  private void finishGroups(Predicate<BarrierGroup> finished, boolean unsealed) {
    while (!groups.isEmpty() && finished.test(groups.getFirst())) {
      groups.removeFirst().result().complete(unsealed && !writer.isStopped());
    }
  }
}
