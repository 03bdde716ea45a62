package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.segment.LogKeys;
import java.time.Duration;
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
  private static final int MAX_THROTTLED_IN_FLIGHT = 4;

  /** Failed GETs are repeated at this interval, while a segment may also confirm their barriers. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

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
  private final CoalescingTask retryTask;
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
        new CoalescingTask(
            scope,
            () -> pacer.computeInterval(scope.readNanos(), /* unconfirmedBytes= */ 0),
            this::checkIfDue);
    this.retryTask = new CoalescingTask(scope, RETRY_INTERVAL, this::retryIfIdle);
  }

  /**
   * Completes with true if no sealing was complete at this call, or with false if the log stops
   * first.
   */
  CompletableFuture<Boolean> confirmBarrier() {
    if (writer.isStopped()) {
      return completedFuture(false);
    }
    pacer.addDemand(1, scope.readNanos());
    long slot = writer.getLatestSlot() + 1;
    BarrierGroup group = groups.peekLast();
    if (group == null || group.checkNumber() <= startedCount || group.slot() < slot) {
      group = new BarrierGroup(startedCount + 1, slot, new CompletableFuture<>());
      groups.add(group);
    }
    if (slot > awaitedSlot) {
      awaitedSlot = slot;
      scope.spawn(
          writer.awaitSlot(slot).thenRun(() -> finishGroups(other -> other.slot() <= slot)));
    }
    checkTask.requestRun();
    return group.result();
  }

  private void checkIfDue() {
    if (groups.isEmpty()
        || inFlightCount >= (bucket.isReadThrottled() ? MAX_THROTTLED_IN_FLIGHT : MAX_IN_FLIGHT)
        || startedCount + 1 >= groups.getLast().checkNumber() + pacer.getMinAttemptCount()) {
      checkTask.discountRun();
    } else {
      startCheck();
      checkTask.requestRun();
    }
  }

  private void retryIfIdle() {
    if (!groups.isEmpty() && inFlightCount == 0) {
      startCheck();
    }
  }

  private void startCheck() {
    long checkNumber = ++startedCount;
    writer
        .findUnstartedSlot()
        .ifPresentOrElse(slot -> scope.spawn(checkSlot(checkNumber, slot)), retryTask::requestRun);
  }

  private CompletableFuture<Void> checkSlot(long checkNumber, long slot) {
    inFlightCount++;
    counters.increment(Counters.Event.BARRIER_READS);
    long startNanos = scope.readNanos();
    // Only the header, which keeps the response small if the writer fills the slot meanwhile.
    var request =
        new StoreRequest.GetRange(
            LogKeys.getSlotKey(writer.getDescriptor(), slot), 0, Frames.HEADER_BYTES);
    return bucket
        .getSender()
        .attemptRead(request, /* failureCount= */ 0, Priority.BARRIER)
        .thenAccept(result -> {
          inFlightCount--;
          pacer.recordLatency(scope.readNanos() - startNanos);
          if (result instanceof StoreResult.NotFound) {
            finishGroups(group -> group.checkNumber() <= checkNumber);
          } else if (result instanceof StoreResult.Found && slot > writer.getLatestSlot()) {
            writer.handleSeal();
          }
          if (!groups.isEmpty()) {
            checkTask.requestRun();
            if (inFlightCount == 0) {
              retryTask.requestRun();
            }
          }
        });
  }

  /** A stopped log confirms nothing, because its cleanup may have deleted the slot. */
  private void finishGroups(Predicate<BarrierGroup> finished) {
    while (!groups.isEmpty() && finished.test(groups.getFirst())) {
      groups.removeFirst().result().complete(!writer.isStopped());
    }
  }
}
