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
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Reads one log from the bucket: its highest data slot, the slots that this one names as its cover,
 * and its marks.
 *
 * <p>One client that is slow to release its records keeps all later batches of a shared log above
 * the floor. So this class reads only some segments at a time, and omits the released batches of a
 * large log. What remains is bounded by {@code LogHost}.
 */
public final class LogReader {
  /** The slots {@code floorSlot+1 .. lastSlot} may hold data that a recovery needs. */
  record Extent(long floorSlot, long lastSlot) {}

  enum SlotState {
    EMPTY,
    DATA,
    SEAL
  }

  /**
   * The segments that one limiter of {@link #createLimiter} lets readers fetch at the same time.
   */
  private static final long MAX_READING_BYTES = 32 << 20;

  /** A segment's size is unknown before it is read, so each counts as at least this much. */
  private static final int MIN_SEGMENT_BYTES = 1 << 20;

  /** Above this size, the leases of the log's clients are read to omit their released batches. */
  private static final long MAX_UNFILTERED_BYTES = 8 << 20;

  /** Beyond these many pages, reading the marks and listing from there is faster. */
  private static final int MAX_LISTED_PAGES = 4;

  /** The seals and the highest data segment that were read. Above the floor, no slot changes. */
  private final Map<Long, Segment> knownSegments = new HashMap<>();

  private final Bucket bucket;
  private final LeaseStore leases;
  private final LogDescriptor log;
  private final Priority priority;

  private final WeightedSemaphore limiter;
  private final MarkReader marks;
  private long highestDataSlot;
  private int largestSegmentBytes;

  public LogReader(Bucket bucket, LeaseStore leases, LogDescriptor log, Priority priority) {
    this(bucket, leases, log, priority, createLimiter());
  }

  LogReader(
      Bucket bucket,
      LeaseStore leases,
      LogDescriptor log,
      Priority priority,
      WeightedSemaphore limiter) {
    this.limiter = limiter;
    this.bucket = bucket;
    this.leases = leases;
    this.log = log;
    this.priority = priority;
    this.marks = new MarkReader(bucket, leases, log, priority);
  }

  /** Returns a bound on the segments in memory, which the readers of several logs can share. */
  public static WeightedSemaphore createLimiter() {
    return new WeightedSemaphore(MAX_READING_BYTES);
  }

  /**
   * Returns what the log holds now, without sealing it. Its writer may add more.
   *
   * <p>Seals do not stop a delayed mark. A recovery reads the marks only once the log has a seal or
   * is closed, so from then on, a batch that only a mark holds is provisional.
   */
  public CompletableFuture<LogContent> readUnsealed() {
    CompletableFuture<LogMark> mark = marks.readMergedMark();
    return mark.thenCompose(_ -> readWrittenLog())
        .thenCompose(written ->
            findExtent(written.getFloorSlot())
                .thenCompose(this::addUnlistedSlots)
                .thenCompose(extent ->
                    readVerifiedBatches(
                        extent,
                        mark,
                        written.getClosed()
                            || knownSegments.values().stream().anyMatch(Segment::getSeal))));
  }

  /**
   * Reads a log that ends after {@code extent}. {@code stopped} completes once it is closed or has
   * a seal above the extent, which {@link #readUnsealed} relies on.
   */
  CompletableFuture<LogContent> readBatches(Extent extent, CompletableFuture<?> stopped) {
    return readVerifiedBatches(
        extent, marks.readMergedMark(stopped), /* provisionalMarks= */ false);
  }

  static CorruptObjectException reportMissingSlot(LogDescriptor log, long slot) {
    return new CorruptObjectException(
        LogKeys.getSlotKey(log, slot), "is missing, although its writer confirmed it");
  }

  private CompletableFuture<LogContent> readVerifiedBatches(
      Extent extent, CompletableFuture<LogMark> mergedMark, boolean provisionalMarks) {
    return readSegments(extent)
        .thenCombine(
            mergedMark.thenCompose(mark -> marks.verifyLastSlot(extent.lastSlot(), mark.getSlot())),
            (content, _) -> {
              // These are already in the segments, unless the newest were deleted or never stored.
              mergedMark
                  .resultNow()
                  .getBatchesList()
                  .forEach(batch ->
                      content.addBatch(LogKeys.getMarkPrefix(log), batch, provisionalMarks));
              return content;
            });
  }

  private CompletableFuture<LogContent> readSegments(Extent extent) {
    var content = new LogContent();
    Map<String, CompletableFuture<Void>> leaseReads = new HashMap<>();
    return readRequiredSegment(extent.lastSlot(), extent)
        .thenCompose(last -> {
          addBatches(content, extent.lastSlot(), last);
          CompletableFuture<Void> read = completedFuture(null);
          // Read the cover slots in rounds, so that limitRead weights later reads by the
          // largestSegmentBytes of the earlier rounds.
          for (List<Long> slots :
              Lists.partition(
                  last.getCoverSlotsList(), (int) (2 * MAX_READING_BYTES / MIN_SEGMENT_BYTES))) {
            read =
                read.thenCompose(_ ->
                    Futures.runAll(
                        slots,
                        slot ->
                            limitRead(() ->
                                readRequiredSegment(slot, extent)
                                    .thenAccept(segment -> addBatches(content, slot, segment))
                                    .thenCompose(_ -> omitReleasedBatches(content, leaseReads)))));
          }
          return read;
        })
        .thenApply(_ -> content);
  }

  private <T> CompletableFuture<T> limitRead(Supplier<CompletableFuture<T>> read) {
    return limiter.submit(Math.max(MIN_SEGMENT_BYTES, largestSegmentBytes), read);
  }

  /**
   * A recovery uses this or a later version of the client's lease, so it needs no released batch.
   * That is also the rule by which the log's floor rises. A damaged lease releases nothing.
   */
  private CompletableFuture<Void> omitReleasedBatches(
      LogContent content, Map<String, CompletableFuture<Void>> leaseReads) {
    if (content.getRetainedBytes() <= MAX_UNFILTERED_BYTES) {
      return completedFuture(null);
    }
    return Futures.runAll(
        content.listClients(),
        client ->
            leaseReads.computeIfAbsent(
                client,
                _ ->
                    CorruptObjectException.handleWith(
                        leases
                            .readLease(client, priority)
                            .thenAccept(lease ->
                                content.releaseBatches(
                                    client, LeaseStore.getReleasedSequence(lease.value()))),
                        _ -> {})));
  }

  CompletableFuture<Extent> findExtent(long floorSlot) {
    return bucket
        .listKeysWithin(
            MAX_LISTED_PAGES,
            LogKeys.getLogPrefix(log),
            LogKeys.getSlotKey(log, floorSlot),
            priority)
        .thenCompose(
            keys -> keys.map(this::findLastDataSlot).orElseGet(() -> searchFromMarks(floorSlot)))
        .thenApply(dataSlot -> new Extent(floorSlot, dataSlot.orElse(floorSlot)));
  }

  /**
   * Finds the last data slot by listing from the highest marked slot, which skips the keys before
   * it. Lists from {@code floorSlot} only if that finds no data slot.
   */
  private CompletableFuture<Optional<Long>> searchFromMarks(long floorSlot) {
    return CorruptObjectException.recoverWith(
            marks.readMergedMark().thenApply(LogMark::getSlot), _ -> completedFuture(0L))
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
    List<Long> slots =
        LongStream.rangeClosed(listed.lastSlot() + 1, listed.lastSlot() + log.getWindow())
            .boxed()
            .toList();
    return findFirstDataSlot(slots.reversed(), slots.size())
        .thenApply(dataSlot -> new Extent(listed.floorSlot(), dataSlot.orElse(listed.lastSlot())));
  }

  /** A listing does not tell seals from data, so this reads {@code batchSize} slots at a time. */
  private CompletableFuture<Optional<Long>> findFirstDataSlot(List<Long> slots, int batchSize) {
    if (slots.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    int count = Math.min(batchSize, slots.size());
    return Futures.mapAll(slots.subList(0, count), this::inspectSlot)
        .thenCompose(states -> {
          int index = states.indexOf(SlotState.DATA);
          return index >= 0
              ? completedFuture(Optional.of(slots.get(index)))
              : findFirstDataSlot(slots.subList(count, slots.size()), log.getWindow());
        });
  }

  CompletableFuture<SlotState> inspectSlot(long slot) {
    Supplier<CompletableFuture<SlotState>> read =
        () ->
            fetchSegment(slot)
                .thenApply(found -> {
                  found.ifPresent(segment -> cacheSegment(slot, segment));
                  return found
                      .map(segment -> segment.getSeal() ? SlotState.SEAL : SlotState.DATA)
                      .orElse(SlotState.EMPTY);
                });
    return knownSegments.containsKey(slot) ? read.get() : limitRead(read);
  }

  Optional<Segment> getCachedSegment(long slot) {
    return Optional.ofNullable(knownSegments.get(slot));
  }

  /** Records what {@code slot} holds, unless that is data below a later segment. */
  void cacheSegment(long slot, Segment segment) {
    if (segment.getSeal()) {
      knownSegments.put(slot, segment);
    } else if (slot >= highestDataSlot) {
      knownSegments.keySet().remove(highestDataSlot);
      highestDataSlot = slot;
      knownSegments.put(slot, segment);
    }
  }

  private CompletableFuture<Optional<Segment>> fetchSegment(long slot) {
    Segment known = knownSegments.get(slot);
    return known != null
        ? completedFuture(Optional.of(known))
        : bucket
            .find(LogKeys.getSlotKey(log, slot), Segment.parser(), largestSegmentBytes, priority)
            .thenApply(found -> {
              found.ifPresent(segment ->
                  largestSegmentBytes =
                      Math.max(largestSegmentBytes, segment.value().getSerializedSize()));
              return found.map(Versioned::value);
            });
  }

  /** Reads a slot that held data. It counts as empty once the floor has reached it. */
  private CompletableFuture<Segment> readRequiredSegment(long slot, Extent extent) {
    if (slot <= extent.floorSlot()) {
      return completedFuture(Segment.getDefaultInstance());
    }
    return fetchSegment(slot)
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

  private void addBatches(LogContent content, long slot, Segment segment) {
    String key = LogKeys.getSlotKey(log, slot);
    segment
        .getBatchesList()
        .forEach(batch -> content.addBatch(key, batch, /* provisional= */ false));
  }

  CompletableFuture<WrittenLog> readWrittenLog() {
    return leases
        .readLease(log.getWriter(), priority)
        .thenApply(lease -> WrittenLogs.get(lease.value(), log));
  }
}
