package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.Watermark;
import io.cellfleet.core.log.MarkSets.Mark;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Records how far one log reaches, in objects that must exist. Without them, a log whose newest
 * segments were deleted would equal one whose writer crashed before it sent them.
 *
 * <p>A mark <em>covers</em> a batch if it names a confirmed slot that reaches the batch, or holds
 * the batch itself. Holding it lets the mark's PUT overlap the segment's, so that a commit takes
 * one round trip. A mark holds nothing before finalization, because the previous release ignores
 * its batches, and little while bandwidth is short. It then follows the segment.
 *
 * <p>Invariant: the lease lists a mark that covers all batches up to {@code markedIndex}. Each new
 * mark covers at least those, so replacing a mark never uncovers a batch.
 */
final class MarkWriter {
  /** Bounds what a recovery reads, which is every mark. */
  private static final long MAX_MARK_BYTES = 512 << 10;

  /**
   * After this time without a new mark, one more names the slot of the latest records. A recovery
   * then reports the deletion of that slot, instead of placing its seals too low.
   */
  private static final Duration TRAILING_DELAY = Duration.ofMillis(50);

  /** A mark that has held batches for this long is replaced, which erases their bytes. */
  private static final Duration MAX_BATCH_AGE = Duration.ofSeconds(30);

  private record Attempt(
      LogMark header, boolean holdsBatches, StoreRequest.Replace request, long startNanos) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseKeeper lease;
  private final LogWriter writer;
  private final RequestPacer pacer;
  private final MarkSets sets;
  private final CoalescingTask writeTask;
  private final CoalescingTask checkTask;
  private final Watermark markedIndex = new Watermark();

  private long requiredIndex;
  private long requiredSlot;
  private long markedSlot;
  private long startedIndex;
  private long startedSlot;
  private long startNanos;

  /** The attempts that have covered {@code startedIndex}. */
  private int attemptCount;

  private int inFlightCount;
  private long inFlightBytes;
  private boolean awaitingAdmission;

  MarkWriter(
      TaskScope scope,
      Bucket bucket,
      LeaseKeeper lease,
      DeletionQueue deletions,
      LogWriter writer,
      RequestPacer pacer,
      int setSize) {
    this.scope = scope;
    this.bucket = bucket;
    this.lease = lease;
    this.writer = writer;
    this.pacer = pacer;
    this.writeTask =
        new CoalescingTask(
            scope,
            () -> pacer.computeInterval(scope.readNanos(), writer.getSegmentBytes()),
            this::writeIfDue);
    this.checkTask = new CoalescingTask(scope, TRAILING_DELAY, writeTask::requestRun);
    this.sets =
        new MarkSets(
            scope,
            bucket,
            lease,
            deletions,
            writer.getDescriptor(),
            setSize,
            writeTask::requestRun);
  }

  /** Completes once the lease lists marks. */
  CompletableFuture<Void> prepareMarks() {
    return sets.prepareMarks();
  }

  /** Starts to cover the batch {@code index}, which the writer has just accepted. */
  void startMarking(long index) {
    if (requiredIndex == 0) {
      scope.spawn(prepareMarks());
    }
    requiredIndex = index;
    writeTask.requestRun();
  }

  /**
   * Completes once a mark covers the batch {@code index}, which a segment has just confirmed, or
   * once the marks are erased.
   */
  CompletableFuture<Void> awaitMark(long index) {
    requiredSlot = writer.getHighestConfirmedSlot();
    writeTask.requestRun();
    return markedIndex.awaitValue(index);
  }

  /** Writes one mark, if that lets old batches disappear from the bucket. */
  void scrubMarks() {
    if (inFlightCount == 0 || !sets.hasEarlierSets()) {
      (sets.hasEarlierSets() ? sets.findIdleMark() : sets.findStaleMark(MAX_BATCH_AGE))
          .ifPresent(this::submitAttempt);
    }
  }

  /** Call only once the log has stopped and all its records are released. */
  void eraseMarks() {
    sets.eraseMarks();
    markedIndex.advanceTo(Long.MAX_VALUE);
  }

  private void writeIfDue() {
    // A stopped log still needs marks for the batches that its segments have confirmed.
    long neededIndex =
        writer.isStopped() ? Math.min(requiredIndex, writer.getConfirmedIndex()) : requiredIndex;
    boolean pending =
        markedIndex.getValue() < neededIndex || (markedSlot < requiredSlot && !writer.isStopped());
    if (pending) {
      checkTask.requestRun();
    }
    sets.findIdleMark()
        .filter(_ -> pending && isDue(Math.min(neededIndex, encodeBatches().lastIndex())))
        .ifPresentOrElse(this::submitAttempt, writeTask::discountRun);
  }

  /** A mark that started now would cover the records up to the batch {@code coverableIndex}. */
  private boolean isDue(long coverableIndex) {
    if (coverableIndex > markedIndex.getValue()) {
      return coverableIndex > startedIndex
          || inFlightCount == 0
          || attemptCount < pacer.getMinAttemptCount()
          || scope.hasElapsed(startNanos, LogWriter.HEDGE_DELAY);
    }
    return markedSlot < requiredSlot
        && scope.hasElapsed(
            startNanos, startedSlot < requiredSlot ? TRAILING_DELAY : LogWriter.HEDGE_DELAY);
  }

  private UnconfirmedBatches.Prefix encodeBatches() {
    return writer.encodeUnconfirmed(
        markedIndex.getValue(),
        lease.isFleetFinalized() && !bucket.isCongested()
            ? Math.min(MAX_MARK_BYTES, writer.getMaxInFlightBytes() - inFlightBytes)
            : 0);
  }

  /** Builds the mark only when the rate limit admits it, so that it covers the latest batches. */
  private void submitAttempt(Mark mark) {
    if (awaitingAdmission) {
      return;
    }
    awaitingAdmission = true;
    sets.borrowMark(mark);
    var admitted = new CompletableFuture<Attempt>();
    CompletableFuture<StoreResult> result =
        bucket
            .getSender()
            .attemptWrite(
                () -> {
                  admitted.complete(startAttempt(mark));
                  return admitted.resultNow().request();
                },
                encodeBatches().parts().stream().mapToLong(ByteString::size).sum(),
                /* failureCount= */ 0,
                Priority.COMMIT);
    scope.spawn(
        admitted.thenCompose(
            attempt -> result.thenCompose(outcome -> handleResult(mark, attempt, outcome))));
  }

  private Attempt startAttempt(Mark mark) {
    UnconfirmedBatches.Prefix batches = encodeBatches();
    LogMark header =
        LogMark.newBuilder()
            .setWriteId(scope.getRandom().nextLong())
            .setSlot(writer.getHighestConfirmedSlot())
            .setFirstBatchIndex(writer.getConfirmedIndex() + 1)
            .setLastBatchIndex(batches.lastIndex())
            .setStartedSlot(writer.getLatestSlot())
            .setStartedBatchIndex(writer.getStartedIndex())
            .build();
    ByteString body = Frames.encodeParts(mark.key(), header, batches.parts());
    attemptCount = batches.lastIndex() > startedIndex ? 1 : attemptCount + 1;
    startedIndex = Math.max(startedIndex, batches.lastIndex());
    startedSlot = header.getSlot();
    startNanos = scope.readNanos();
    inFlightCount++;
    inFlightBytes += body.size();
    awaitingAdmission = false;
    writeTask.requestRun();
    return new Attempt(
        header,
        !batches.parts().isEmpty(),
        new StoreRequest.Replace(mark.key(), body, mark.etag()),
        startNanos);
  }

  /** A throttled attempt is not repeated, since the next mark supersedes it. */
  private CompletableFuture<Void> handleResult(Mark mark, Attempt attempt, StoreResult result) {
    if (result instanceof StoreResult.Throttled) {
      finishAttempt(mark, attempt, Optional.of(mark));
      return completedFuture(null);
    }
    if (result instanceof StoreResult.Stored) {
      long nowNanos = scope.readNanos();
      pacer.recordUpload(
          attempt.request().body().size(), nowNanos - attempt.startNanos(), nowNanos);
    }
    CompletableFuture<Optional<String>> written =
        result instanceof StoreResult.Stored(String etag)
            ? completedFuture(Optional.of(etag))
            : sets.writeMark(
                mark.key(),
                mark.etag(),
                Frames.decode(mark.key(), attempt.request().body(), LogMark.parser()),
                Priority.COMMIT);
    return written.thenAccept(newEtag -> {
      finishAttempt(
          mark,
          attempt,
          newEtag.map(etag ->
              new Mark(
                  mark.key(), etag, mark.setIndex(), attempt.holdsBatches(), scope.readNanos())));
      if (newEtag.isPresent() && sets.isListed(mark)) {
        confirmMark(mark, attempt.header());
      }
    });
  }

  private void finishAttempt(Mark mark, Attempt attempt, Optional<Mark> current) {
    inFlightCount--;
    inFlightBytes -= attempt.request().body().size();
    sets.returnMark(mark, current);
    writeTask.requestRun();
  }

  private void confirmMark(Mark mark, LogMark header) {
    // Otherwise a mark of an earlier set may be the only one that covers a batch or names a slot.
    if (sets.isInCurrentSet(mark)
        && header.getSlot() >= markedSlot
        && (writer.isStopped()
            ? header.getLastBatchIndex() >= writer.getConfirmedIndex()
            : header.getLastBatchIndex() >= markedIndex.getValue())) {
      sets.dropEarlierSets();
    }
    markedSlot = Math.max(markedSlot, header.getSlot());
    markedIndex.advanceTo(header.getLastBatchIndex());
  }
}
