package io.cellfleet.core.storage.segment;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a log's marks, which show how far it reaches and hold its newest batches. */
final class MarkReader {
  private final Bucket bucket;
  private final LeaseStore leases;
  private final LogDescriptor log;
  private final Priority priority;

  MarkReader(Bucket bucket, LeaseStore leases, LogDescriptor log, Priority priority) {
    this.bucket = bucket;
    this.leases = leases;
    this.log = log;
    this.priority = priority;
  }

  /**
   * Returns the highest marked slot, with the batches of the mark that covers the most. Marks cover
   * prefixes of the log, so no other mark adds to that. The slot is 0 if the log has no marks.
   * Reads the lease at once, and the marks after {@code start}.
   */
  CompletableFuture<LogMark> readMergedMark(CompletableFuture<?> start) {
    return findWrittenLog()
        .thenCompose(written -> start.thenCompose(_ -> readMarks(written)))
        .thenApply(
            marks -> marks.stream().reduce(LogMark.getDefaultInstance(), MarkReader::mergeMarks));
  }

  CompletableFuture<List<LogMark>> readMarks() {
    return findWrittenLog().thenCompose(this::readMarks);
  }

  /** Like {@link #readMarks()}, but omits the marks that are damaged or missing. */
  CompletableFuture<List<LogMark>> readIntactMarks() {
    return findWrittenLog()
        .thenCompose(written ->
            Futures.flatMapAll(
                listKeys(written),
                key ->
                    CorruptObjectException.recoverWith(
                        readMark(key).thenApply(List::of), _ -> completedFuture(List.of()))));
  }

  /**
   * Fails with {@link CorruptObjectException} if {@code markedSlot} is above both {@code lastSlot}
   * and the floor. The log must have been sealed, or listed after the marks were read.
   */
  CompletableFuture<Void> verifyLastSlot(long lastSlot, long markedSlot) {
    return markedSlot <= lastSlot
        ? completedFuture(null)
        : leases
            .readLease(log.getWriter(), priority)
            .thenAccept(lease -> {
              if (markedSlot > WrittenLogs.get(lease.value(), log).getFloorSlot()) {
                throw LogReader.reportMissingSlot(log, markedSlot);
              }
            });
  }

  /**
   * Reads the marks that {@code written} lists. A mark is deleted only after the lease stops
   * listing it, so a failed read is damage only if the lease still lists the same marks. Otherwise
   * the read is repeated with the current ones.
   */
  private CompletableFuture<List<LogMark>> readMarks(WrittenLog written) {
    return CorruptObjectException.recoverWith(
        Futures.mapAll(listKeys(written), this::readMark),
        corruption ->
            findWrittenLog()
                .thenCompose(current ->
                    current.getFirstMark() == written.getFirstMark()
                            && current.getEndMark() == written.getEndMark()
                        ? failedFuture(corruption)
                        : readMarks(current)));
  }

  private List<String> listKeys(WrittenLog written) {
    return LogKeys.listMarkKeys(log, written.getFirstMark(), written.getEndMark());
  }

  private CompletableFuture<LogMark> readMark(String key) {
    return bucket.read(key, LogMark.parser(), priority).thenApply(Versioned::value);
  }

  private static LogMark mergeMarks(LogMark first, LogMark second) {
    return (second.getLastBatchIndex() > first.getLastBatchIndex() ? second : first)
        .toBuilder().setSlot(Math.max(first.getSlot(), second.getSlot())).build();
  }

  /**
   * Returns the log's entry in its writer's lease. If that lease is damaged, returns an entry
   * without marks, so that the log's other clients can still be recovered.
   */
  private CompletableFuture<WrittenLog> findWrittenLog() {
    return CorruptObjectException.recoverWith(
        leases
            .readLease(log.getWriter(), priority)
            .thenApply(lease -> WrittenLogs.get(lease.value(), log)),
        _ -> completedFuture(WrittenLog.getDefaultInstance()));
  }
}
