package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.bucket.Versioned;
import io.cellfleet.core.lease.LeaseStore;
import io.cellfleet.core.log.LogContent.StoredBatch;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.WrittenLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one log from the bucket: its highest data slot, and the slots that this one names as its
 * cover.
 */
public final class LogReader {
  /** The slots {@code floorSlot+1 .. lastSlot} may hold data that a recovery needs. */
  record Extent(long floorSlot, long lastSlot) {}

  /** Above the floor a slot's content never changes, so each is read once. */
  private final Map<Long, Segment> knownSegments = new HashMap<>();

  private final Bucket bucket;
  private final LeaseStore leases;
  private final LogDescriptor log;
  private final Priority priority;

  public LogReader(Bucket bucket, LeaseStore leases, LogDescriptor log, Priority priority) {
    this.bucket = bucket;
    this.leases = leases;
    this.log = log;
    this.priority = priority;
  }

  /** Returns the records of {@code incarnation} that the log holds now. Its writer may add more. */
  public CompletableFuture<List<LogRecord>> readUnsealed(String incarnation) {
    return readUnsealedBatches().thenApply(content -> content.listRecords(incarnation));
  }

  /** Like {@link #readUnsealed}, for all of the log's clients. */
  public CompletableFuture<LogContent> readUnsealedBatches() {
    return readWrittenLog()
        .thenCompose(written -> findExtent(written.getFloorSlot()))
        .thenCompose(this::readBatches);
  }

  CompletableFuture<LogContent> readBatches(Extent extent) {
    return readRequiredSegment(extent.lastSlot(), extent)
        .thenCompose(last -> {
          List<Long> slots = new ArrayList<>(last.getCoverSlotsList());
          slots.add(extent.lastSlot());
          return Futures.flatMapAll(
              slots,
              slot ->
                  readRequiredSegment(slot, extent)
                      .thenApply(segment -> listBatches(slot, segment)));
        })
        .thenApply(LogContent::new);
  }

  CompletableFuture<Extent> findExtent(long floorSlot) {
    return bucket
        .listKeys(LogKeys.getLogPrefix(log), LogKeys.getSlotKey(log, floorSlot), priority)
        .thenCompose(
            keys -> findFirstDataSlot(keys.reversed().stream().map(LogKeys::parseSlot).toList(), 1))
        .thenApply(dataSlot -> new Extent(floorSlot, dataSlot.orElse(floorSlot)));
  }

  /** A listing does not tell seals from data, so this reads {@code batchSize} slots at a time. */
  private CompletableFuture<Optional<Long>> findFirstDataSlot(List<Long> slots, int batchSize) {
    if (slots.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    int count = Math.min(batchSize, slots.size());
    return Futures.mapAll(slots.subList(0, count), this::findSegment)
        .thenCompose(segments -> {
          int index =
              Iterables.indexOf(
                  segments, segment -> segment.isPresent() && !segment.get().getSeal());
          return index >= 0
              ? completedFuture(Optional.of(slots.get(index)))
              : findFirstDataSlot(slots.subList(count, slots.size()), log.getWindow());
        });
  }

  CompletableFuture<Optional<Segment>> findSegment(long slot) {
    return fetchSegment(slot)
        .thenApply(found -> {
          found.ifPresent(segment -> knownSegments.put(slot, segment));
          return found;
        });
  }

  Optional<Segment> getCachedSegment(long slot) {
    return Optional.ofNullable(knownSegments.get(slot));
  }

  /** Records a {@code segment} that the caller has created, so that it is not read back. */
  void cacheSegment(long slot, Segment segment) {
    knownSegments.put(slot, segment);
  }

  /** Like {@link #findSegment}, without retaining the segment. */
  private CompletableFuture<Optional<Segment>> fetchSegment(long slot) {
    Segment known = knownSegments.get(slot);
    return known != null
        ? completedFuture(Optional.of(known))
        : bucket
            .find(LogKeys.getSlotKey(log, slot), Segment.parser(), estimateSegmentBytes(), priority)
            .thenApply(found -> found.map(Versioned::value));
  }

  private int estimateSegmentBytes() {
    return knownSegments.values().stream().mapToInt(Segment::getSerializedSize).max().orElse(0);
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
                        throw new CorruptObjectException(
                            LogKeys.getSlotKey(log, slot),
                            "is missing, although its writer confirmed it");
                      }
                      return Segment.getDefaultInstance();
                    }));
  }

  private List<StoredBatch> listBatches(long slot, Segment segment) {
    String key = LogKeys.getSlotKey(log, slot);
    return segment.getBatchesList().stream().map(batch -> new StoredBatch(key, batch)).toList();
  }

  CompletableFuture<WrittenLog> readWrittenLog() {
    return leases
        .readLease(log.getWriter(), priority)
        .thenApply(lease -> WrittenLogs.get(lease.value(), log));
  }
}
