package io.cellfleet.core.storage.segment;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.SlotReader.SlotState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Reads one log from the bucket: its highest data slot, the slots that this one names as its cover,
 * and its marks.
 */
public final class LogReader {
  /** The slots {@code floorSlot+1 .. lastSlot} may hold data that a recovery needs. */
  record Extent(long floorSlot, long lastSlot) {}

  /** Beyond these many pages, reading the marks and listing from there is faster. */
  private static final int MAX_LISTED_PAGES = 4;

  private final Bucket bucket;
  private final LeaseStore leases;
  private final LogDescriptor log;
  private final Priority priority;
  private final SlotReader slots;
  private final MarkReader marks;

  /** The content has every batch of the slots up to this one. */
  private long coveredSlot;

  public LogReader(Bucket bucket, LeaseStore leases, LogDescriptor log, Priority priority) {
    this(
        bucket,
        leases,
        log,
        priority,
        new SlotReader(bucket, leases, log, priority, createLimiter()));
  }

  LogReader(
      Bucket bucket, LeaseStore leases, LogDescriptor log, Priority priority, SlotReader slots) {
    this.bucket = bucket;
    this.leases = leases;
    this.log = log;
    this.priority = priority;
    this.slots = slots;
    this.marks = new MarkReader(bucket, leases, log, priority);
  }

  /** Returns a bound on the segments in memory, which the readers of several logs can share. */
  public static WeightedSemaphore createLimiter() {
    return new WeightedSemaphore(SlotReader.MAX_READING_BYTES);
  }

  /**
   * Returns what the log holds now, without sealing it. Its writer may add more.
   *
   * <p>Seals do not stop a delayed mark. A recovery reads the marks only once the log has a seal or
   * is closed, so from then on, a batch that only a mark holds is provisional.
   */
  public CompletableFuture<LogContent> readUnsealed() {
    CompletableFuture<LogMark> mark = marks.readMergedMark(completedFuture(null));
    return mark.thenCompose(_ -> readWrittenLog())
        .thenCompose(written ->
            findExtent(written.getFloorSlot())
                .thenCompose(this::addUnlistedSlots)
                .thenCompose(extent ->
                    readBatches(extent, mark, written.getClosed() || slots.hasSeenSeal())));
  }

  /**
   * {@code stopped} completes once the log is closed or has a seal above all its data, which {@link
   * #readUnsealed} relies on.
   */
  CompletableFuture<LogMark> readFinalMark(CompletableFuture<?> stopped) {
    return marks.readMergedMark(stopped);
  }

  /**
   * Reads a log that is sealed or closed after {@code extent}, given its {@link #readFinalMark}.
   */
  CompletableFuture<LogContent> readBatches(Extent extent, CompletableFuture<LogMark> finalMark) {
    return readBatches(extent, finalMark, /* provisionalMarks= */ false);
  }

  private CompletableFuture<LogContent> readBatches(
      Extent extent, CompletableFuture<LogMark> mergedMark, boolean provisionalMarks) {
    return readSegments(extent)
        .thenCombine(
            mergedMark.thenCompose(mark -> marks.verifyLastSlot(extent.lastSlot(), mark.getSlot())),
            (_, _) -> {
              // These are already in the segments, unless the newest were deleted or never stored.
              slots
                  .getContent()
                  .addMark(LogKeys.getMarkPrefix(log), mergedMark.resultNow(), provisionalMarks);
              return slots.getContent();
            });
  }

  static CorruptObjectException reportMissingSlot(LogDescriptor log, long slot) {
    return new CorruptObjectException(
        LogKeys.getSlotKey(log, slot), "is missing, although its writer confirmed it");
  }

  /**
   * Adds the batches of {@code extent} to the content. A later call for a longer extent reads only
   * the rest.
   */
  CompletableFuture<Void> readSegments(Extent extent) {
    return readRequiredSegment(extent.lastSlot(), extent)
        .thenCompose(last -> {
          List<Long> unread =
              last.getCoverSlotsList().stream().filter(slot -> slot > coveredSlot).toList();
          CompletableFuture<Void> read = completedFuture(null);
          for (List<Long> round : Lists.partition(unread, slots.getRoundSize())) {
            read =
                read.thenCompose(
                    _ -> Futures.runAll(round, slot -> readRequiredSegment(slot, extent)));
          }
          return read;
        })
        .thenRun(() -> coveredSlot = extent.lastSlot());
  }

  /**
   * Returns the highest listed slot, or the floor. It is the last data slot unless the log has
   * seals or damage, or segments are still arriving.
   */
  CompletableFuture<Long> estimateLastSlot(WrittenLog written) {
    long floorSlot = written.getFloorSlot();
    return listSlotsAfter(Math.max(floorSlot, written.getRecentSlot() - 1))
        .thenCompose(keys ->
            keys.isPresent()
                ? completedFuture(
                    keys.get().isEmpty() ? floorSlot : LogKeys.parseSlot(keys.get().getLast()))
                : searchFromMarks(floorSlot)
                    .thenApply(dataSlot -> dataSlot.orElse(written.getFloorSlot())));
  }

  CompletableFuture<Extent> findExtent(long floorSlot) {
    return listSlotsAfter(floorSlot)
        .thenCompose(
            keys -> keys.map(this::findLastDataSlot).orElseGet(() -> searchFromMarks(floorSlot)))
        .thenApply(dataSlot -> new Extent(floorSlot, dataSlot.orElse(floorSlot)));
  }

  private CompletableFuture<Optional<List<String>>> listSlotsAfter(long slot) {
    return bucket.listKeysWithin(
        MAX_LISTED_PAGES, LogKeys.getLogPrefix(log), LogKeys.getSlotKey(log, slot), priority);
  }

  /**
   * Finds the last data slot by listing from the highest marked slot, which skips the keys before
   * it. Lists from {@code floorSlot} only if that finds no data slot.
   */
  private CompletableFuture<Optional<Long>> searchFromMarks(long floorSlot) {
    return CorruptObjectException.recoverWith(
            marks.readMergedMark(completedFuture(null)).thenApply(LogMark::getSlot),
            _ -> completedFuture(0L))
        .thenCompose(markedSlot ->
            markedSlot - 1 > floorSlot
                ? searchAfter(markedSlot - 1)
                : completedFuture(Optional.<Long>empty()))
        .thenCompose(
            dataSlot -> dataSlot.isPresent() ? completedFuture(dataSlot) : searchAfter(floorSlot));
  }

  private CompletableFuture<Optional<Long>> searchAfter(long slot) {
    return bucket
        .listKeys(LogKeys.getLogPrefix(log), LogKeys.getSlotKey(log, slot), priority)
        .thenCompose(this::findLastDataSlot);
  }

  private CompletableFuture<Optional<Long>> findLastDataSlot(List<String> keys) {
    return findFirstDataSlot(keys.reversed().stream().map(LogKeys::parseSlot).toList(), 1);
  }

  /**
   * Extends {@code listed} by the slots that the writer could have used next. MinIO omits a damaged
   * object from its listings, and only a request for that key reveals it.
   */
  CompletableFuture<Extent> addUnlistedSlots(Extent listed) {
    List<Long> candidates =
        LongStream.rangeClosed(listed.lastSlot() + 1, listed.lastSlot() + log.getWindow())
            .boxed()
            .toList();
    return findFirstDataSlot(candidates.reversed(), candidates.size())
        .thenApply(dataSlot -> new Extent(listed.floorSlot(), dataSlot.orElse(listed.lastSlot())));
  }

  /** A listing does not tell seals from data, so this reads {@code batchSize} slots at a time. */
  private CompletableFuture<Optional<Long>> findFirstDataSlot(
      List<Long> candidates, int batchSize) {
    if (candidates.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    int count = Math.min(batchSize, candidates.size());
    return Futures.mapAll(candidates.subList(0, count), slots::inspectSlot)
        .thenCompose(states -> {
          int index = states.indexOf(SlotState.DATA);
          return index >= 0
              ? completedFuture(Optional.of(candidates.get(index)))
              : findFirstDataSlot(candidates.subList(count, candidates.size()), log.getWindow());
        });
  }

  /** Reads a slot that held data. It counts as empty once the floor has reached it. */
  private CompletableFuture<Segment> readRequiredSegment(long slot, Extent extent) {
    if (slot <= extent.floorSlot()) {
      return completedFuture(Segment.getDefaultInstance());
    }
    return slots
        .readSlot(slot)
        .thenCompose(found ->
            found.isPresent() && !found.get().getSeal()
                ? completedFuture(found.get())
                : readWrittenLog()
                    .thenApply(written -> {
                      if (slot > written.getFloorSlot()) {
                        throw reportMissingSlot(log, slot);
                      }
                      return Segment.getDefaultInstance();
                    }));
  }

  CompletableFuture<WrittenLog> readWrittenLog() {
    return leases
        .readLease(log.getWriter(), priority)
        .thenApply(lease -> WrittenLogs.get(lease.value(), log));
  }
}
