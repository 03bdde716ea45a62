package io.cellfleet.core.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.Watermark;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.WrittenLogs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records how far one log reaches, in objects that must exist. Without them, a log whose newest
 * segments were deleted would equal one whose writer crashed before it sent them.
 *
 * <p>Invariant: a mark names only a confirmed slot, and the lease lists a mark that names at least
 * the slot of each acknowledged record. Writes rotate over {@code MARKS_PER_SET} objects, so that a
 * slow PUT does not block the next. A new set replaces them after {@code WRITES_PER_SET} writes,
 * which bounds the versions of each key.
 */
public final class MarkWriter {
  private static final int MARKS_PER_SET = 8;
  private static final int WRITES_PER_SET = 2_048;

  private static final Duration HEDGE_CHECK_INTERVAL = Duration.ofMillis(50);

  private record Mark(String key, @Nullable String etag, long setIndex, long slot) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseKeeper lease;
  private final DeletionQueue deletions;
  private final LogDescriptor log;
  private final CoalescingTask writeTask;
  private final CoalescingTask hedgeTask;
  private final Watermark markedSlot = new Watermark();

  /** The marks of the current set that have no PUT in flight, least recently written first. */
  private final Queue<Mark> idleMarks = new ArrayDeque<>();

  /** The lease lists the marks from this index to {@code endIndex}. */
  private long firstIndex;

  private long endIndex;
  private int setWriteCount;
  private long requiredSlot;
  private long startedSlot;
  private long startNanos;
  private boolean creatingSet;

  MarkWriter(
      TaskScope scope,
      Bucket bucket,
      LeaseKeeper lease,
      DeletionQueue deletions,
      LogDescriptor log,
      Supplier<Duration> minInterval) {
    this.scope = scope;
    this.bucket = bucket;
    this.lease = lease;
    this.deletions = deletions;
    this.log = log;
    this.writeTask = new CoalescingTask(scope, minInterval, this::writeNextMark);
    this.hedgeTask = new CoalescingTask(scope, HEDGE_CHECK_INTERVAL, writeTask::requestRun);
  }

  /** Creates the first set, unless that has begun. */
  void prepareMarks() {
    if (endIndex == 0) {
      createSet();
    }
  }

  /** Completes once a mark that the lease lists names {@code confirmedSlot} or a later one. */
  CompletableFuture<Void> markSlot(long confirmedSlot) {
    if (confirmedSlot > requiredSlot) {
      requiredSlot = confirmedSlot;
      writeTask.requestRun();
    }
    return markedSlot.awaitValue(confirmedSlot);
  }

  private void writeNextMark() {
    if (markedSlot.getValue() >= requiredSlot || idleMarks.isEmpty()) {
      return;
    }
    hedgeTask.requestRun();
    if (requiredSlot <= startedSlot && !scope.hasElapsed(startNanos, LogWriter.HEDGE_DELAY)) {
      return;
    }
    Mark mark = idleMarks.remove();
    long slot = requiredSlot;
    startedSlot = slot;
    startNanos = scope.readNanos();
    scope.spawn(attemptWrite(mark, slot));
    if (++setWriteCount == WRITES_PER_SET) {
      createSet();
    }
  }

  /** A throttled attempt is not repeated, since the next mark supersedes it. */
  private CompletableFuture<Void> attemptWrite(Mark mark, long slot) {
    LogMark value = buildValue(slot);
    var request =
        new StoreRequest.Replace(
            mark.key(), Frames.encode(mark.key(), value), requireNonNull(mark.etag()));
    return bucket
        .getSender()
        .attemptWrite(() -> request, request.body().size(), /* failureCount= */ 0, Priority.MARK)
        .thenCompose(result ->
            switch (result) {
              case StoreResult.Stored(String etag) ->
                  completedFuture(Optional.of(new Mark(mark.key(), etag, mark.setIndex(), slot)));
              case StoreResult.Throttled _ -> completedFuture(Optional.of(mark));
              default -> writeMark(mark, value);
            })
        .thenAccept(written -> finishWrite(mark, written));
  }

  private LogMark buildValue(long slot) {
    return LogMark.newBuilder().setWriteId(scope.getRandom().nextLong()).setSlot(slot).build();
  }

  /** Returns the new version, or nothing if somebody else has changed or deleted the object. */
  private CompletableFuture<Optional<Mark>> writeMark(Mark mark, LogMark value) {
    return CorruptObjectException.recoverWith(
        bucket
            .compareAndSet(mark.key(), mark.etag(), value, LogMark.parser(), Priority.COMMIT)
            .thenApply(result ->
                result instanceof CasResult.Applied<LogMark>
                    ? Optional.of(
                        new Mark(
                            mark.key(), result.current().etag(), mark.setIndex(), value.getSlot()))
                    : Optional.empty()),
        _ -> completedFuture(Optional.empty()));
  }

  private void finishWrite(Mark mark, Optional<Mark> written) {
    if (mark.setIndex() == getSetIndex()) {
      written.ifPresentOrElse(
          current -> {
            idleMarks.add(current);
            if (current.slot() > 0) {
              markedSlot.advanceTo(current.slot());
              dropEarlierSets();
            }
          },
          this::createSet);
    }
    if (markedSlot.getValue() < requiredSlot) {
      writeTask.requestRun();
    }
  }

  private long getSetIndex() {
    return endIndex - MARKS_PER_SET;
  }

  private void createSet() {
    if (!creatingSet) {
      creatingSet = true;
      scope.spawn(publishSet(endIndex));
    }
  }

  private CompletableFuture<Void> publishSet(long setIndex) {
    long setEndIndex = setIndex + MARKS_PER_SET;
    return Futures.mapAll(
            LogKeys.listMarkKeys(log, setIndex, setEndIndex),
            key -> writeMark(new Mark(key, /* etag= */ null, setIndex, 0), buildValue(0)))
        .thenCompose(marks ->
            lease
                .updateLeaseNow(draft -> WrittenLogs.getBuilder(draft, log).setEndMark(setEndIndex))
                .thenRun(() -> {
                  creatingSet = false;
                  endIndex = setEndIndex;
                  setWriteCount = 0;
                  startedSlot = 0;
                  idleMarks.clear();
                  marks.forEach(mark -> mark.ifPresentOrElse(idleMarks::add, this::createSet));
                  writeTask.requestRun();
                }));
  }

  /**
   * Removes the earlier sets from the lease and deletes them. Call only after a mark of the current
   * set names a slot, which is then at least as high as any slot that the earlier sets name.
   */
  private void dropEarlierSets() {
    long setIndex = getSetIndex();
    if (firstIndex < setIndex) {
      List<String> keys = LogKeys.listMarkKeys(log, firstIndex, setIndex);
      firstIndex = setIndex;
      scope.spawn(
          lease
              .updateLease(draft -> WrittenLogs.getBuilder(draft, log).setFirstMark(setIndex))
              .thenCompose(_ -> deletions.eraseSegments(keys)));
    }
  }
}
