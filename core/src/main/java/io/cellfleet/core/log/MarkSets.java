package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.DeletionQueue;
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
import org.jspecify.annotations.Nullable;

/**
 * Creates, lends and deletes the marks of one log. Writes rotate over a set of keys, so that a slow
 * PUT does not block the next. A new set replaces it after {@code WRITES_PER_MARK} writes per key,
 * which bounds each key's versions, and also if somebody else has changed or deleted a mark.
 *
 * <p>Invariant: a mark is lent only once the lease lists it, and is deleted only after the lease
 * has stopped listing it.
 */
final class MarkSets {
  private static final int WRITES_PER_MARK = 512;

  /** The stored version of the mark {@code key}, whose write started at {@code writeNanos}. */
  record Mark(String key, String etag, long setIndex, boolean holdsBatches, long writeNanos) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseKeeper lease;
  private final DeletionQueue deletions;
  private final LogDescriptor log;
  private final int setSize;
  private final Runnable setHandler;

  /** The marks of the current set that have no PUT in flight, least recently written first. */
  private final Queue<Mark> idleMarks = new ArrayDeque<>();

  /** The lease lists the marks from this index to {@code endIndex}. */
  private long firstIndex;

  private long endIndex;
  private int setWriteCount;
  private @Nullable CompletableFuture<Void> latestCreation;
  private boolean erased;

  /** {@code setHandler} runs whenever a new set has become usable. */
  MarkSets(
      TaskScope scope,
      Bucket bucket,
      LeaseKeeper lease,
      DeletionQueue deletions,
      LogDescriptor log,
      int setSize,
      Runnable setHandler) {
    this.scope = scope;
    this.bucket = bucket;
    this.lease = lease;
    this.deletions = deletions;
    this.log = log;
    this.setSize = setSize;
    this.setHandler = setHandler;
  }

  /** Completes once the lease lists a set, which this creates if necessary. */
  CompletableFuture<Void> prepareMarks() {
    return endIndex > 0 ? completedFuture(null) : createSet();
  }

  /** Returns the idle mark that was written least recently. */
  Optional<Mark> findIdleMark() {
    return Optional.ofNullable(idleMarks.peek());
  }

  /** Returns an idle mark that has held batches for at least {@code age}. */
  Optional<Mark> findStaleMark(Duration age) {
    return idleMarks.stream()
        .filter(mark -> mark.holdsBatches() && scope.hasElapsed(mark.writeNanos(), age))
        .findFirst();
  }

  /** Reserves the idle {@code mark} for one write, which ends in {@link #returnMark}. */
  void borrowMark(Mark mark) {
    idleMarks.remove(mark);
    if (++setWriteCount == WRITES_PER_MARK * setSize) {
      scope.spawn(createSet());
    }
  }

  /** {@code current} is empty if somebody else has changed or deleted {@code borrowed}. */
  void returnMark(Mark borrowed, Optional<Mark> current) {
    if (isInCurrentSet(borrowed)) {
      current.ifPresentOrElse(idleMarks::add, () -> scope.spawn(createSet()));
    }
  }

  boolean isInCurrentSet(Mark mark) {
    return !erased && mark.setIndex() == endIndex - setSize;
  }

  /** Returns whether the lease lists {@code mark}, and no change that removes it is pending. */
  boolean isListed(Mark mark) {
    return mark.setIndex() >= firstIndex;
  }

  boolean hasEarlierSets() {
    return firstIndex < endIndex - setSize;
  }

  /** Call only once a mark of the current set covers every batch that an earlier set covers. */
  void dropEarlierSets() {
    dropMarksBelow(endIndex - setSize);
  }

  /** Deletes all marks. Call only once the log has stopped and all its records are released. */
  void eraseMarks() {
    erased = true;
    idleMarks.clear();
    dropMarksBelow(endIndex);
  }

  /** Returns the new ETag, or nothing if somebody else has changed or deleted the object. */
  CompletableFuture<Optional<String>> writeMark(
      String key, @Nullable String etag, LogMark value, Priority priority) {
    return CorruptObjectException.recoverWith(
        bucket
            .compareAndSet(key, etag, value, LogMark.parser(), priority)
            .thenApply(result ->
                result instanceof CasResult.Applied<LogMark>
                    ? Optional.of(result.current().etag())
                    : Optional.empty()),
        _ -> completedFuture(Optional.empty()));
  }

  private CompletableFuture<Void> createSet() {
    if (latestCreation == null || latestCreation.isDone()) {
      long setIndex = endIndex;
      latestCreation =
          Futures.mapAll(
                  LogKeys.listMarkKeys(log, setIndex, setIndex + setSize),
                  key -> createMark(key, setIndex))
              .thenCompose(marks ->
                  lease
                      .updateLeaseNow(draft ->
                          WrittenLogs.getBuilder(draft, log).setEndMark(setIndex + setSize))
                      .thenRun(() -> adoptSet(marks)));
    }
    return latestCreation;
  }

  private CompletableFuture<Optional<Mark>> createMark(String key, long setIndex) {
    LogMark value = LogMark.newBuilder().setWriteId(scope.getRandom().nextLong()).build();
    // Below the priority of commits, which a whole set would delay while the store throttles.
    return writeMark(key, /* etag= */ null, value, Priority.RECOVERY)
        .thenApply(written ->
            written.map(etag ->
                new Mark(key, etag, setIndex, /* holdsBatches= */ false, scope.readNanos())));
  }

  private void adoptSet(List<Optional<Mark>> marks) {
    latestCreation = null;
    endIndex += setSize;
    setWriteCount = 0;
    if (erased) {
      dropMarksBelow(endIndex);
      return;
    }
    idleMarks.clear();
    marks.forEach(mark -> mark.ifPresentOrElse(idleMarks::add, () -> scope.spawn(createSet())));
    setHandler.run();
  }

  private void dropMarksBelow(long index) {
    if (firstIndex < index) {
      List<String> keys = LogKeys.listMarkKeys(log, firstIndex, index);
      firstIndex = index;
      scope.spawn(
          lease
              .updateLease(draft -> WrittenLogs.getBuilder(draft, log).setFirstMark(index))
              .thenCompose(_ -> deletions.eraseSegments(keys)));
    }
  }
}
