package io.cellfleet.core.storage.segment;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Ints;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the slots of one log, each at most once, and collects their batches in one {@link
 * LogContent}.
 *
 * <p>One client that is slow to release its records keeps all later batches of a shared log above
 * the floor. So this class reads only some segments at a time, and omits the released batches of a
 * large log. What remains is bounded by {@code LogHost}.
 */
final class SlotReader {
  enum SlotState {
    EMPTY,
    DATA,
    SEAL
  }

  /** The segments that the readers of one limiter fetch at the same time. */
  static final long MAX_READING_BYTES = 32 << 20;

  /** Until a segment has stated the sizes of others, each counts as at least this much. */
  private static final int UNKNOWN_SEGMENT_BYTES = 1 << 20;

  /** Above this size, the leases of the log's clients are read to omit their released batches. */
  private static final long MAX_UNFILTERED_BYTES = 8 << 20;

  private final Bucket bucket;
  private final LeaseStore leases;
  private final LogDescriptor log;
  private final Priority priority;
  private final WeightedSemaphore limiter;
  private final LogContent content = new LogContent();

  /**
   * The seals and segments that were read, without their batches. Above the floor, no slot changes.
   */
  private final Map<Long, Segment> headers = new HashMap<>();

  private final Map<String, CompletableFuture<Void>> leaseReads = new HashMap<>();
  private int largestSegmentBytes;
  private boolean sizesKnown;
  private boolean toleratesDamage;

  SlotReader(
      Bucket bucket,
      LeaseStore leases,
      LogDescriptor log,
      Priority priority,
      WeightedSemaphore limiter) {
    this.bucket = bucket;
    this.leases = leases;
    this.log = log;
    this.priority = priority;
    this.limiter = limiter;
  }

  LogContent getContent() {
    return content;
  }

  /** From now on, {@link #inspectSlot} counts a damaged object as data. */
  void tolerateDamage() {
    toleratesDamage = true;
  }

  /** Returns how many reads may be started together, before their sizes correct the estimate. */
  int getRoundSize() {
    return sizesKnown ? Integer.MAX_VALUE : (int) (2 * MAX_READING_BYTES / UNKNOWN_SEGMENT_BYTES);
  }

  boolean hasSeenSeal() {
    return headers.values().stream().anyMatch(Segment::getSeal);
  }

  boolean isKnownSeal(long slot) {
    return headers.getOrDefault(slot, Segment.getDefaultInstance()).getSeal();
  }

  boolean isKnownData(long slot) {
    return headers.containsKey(slot) && !isKnownSeal(slot);
  }

  void recordSeal(long slot, Segment seal) {
    headers.put(slot, seal);
  }

  CompletableFuture<SlotState> inspectSlot(long slot) {
    return CorruptObjectException.recoverWith(
        readSlot(slot)
            .thenApply(found ->
                found
                    .map(header -> header.getSeal() ? SlotState.SEAL : SlotState.DATA)
                    .orElse(SlotState.EMPTY)),
        damage -> toleratesDamage ? completedFuture(SlotState.DATA) : failedFuture(damage));
  }

  /** Adds the batches in {@code slot} to the content, and returns the rest of that object. */
  CompletableFuture<Optional<Segment>> readSlot(long slot) {
    Segment known = headers.get(slot);
    if (known != null) {
      return completedFuture(Optional.of(known));
    }
    return limiter.submit(
        Math.max(sizesKnown ? 1 : UNKNOWN_SEGMENT_BYTES, largestSegmentBytes),
        () ->
            bucket
                .find(
                    LogKeys.getSlotKey(log, slot), Segment.parser(), largestSegmentBytes, priority)
                .thenApply(found -> found.map(segment -> addSegment(slot, segment.value())))
                .thenCompose(header -> omitReleasedBatches().thenApply(_ -> header)));
  }

  private Segment addSegment(long slot, Segment segment) {
    sizesKnown |= segment.getLastBatchIndex() > 0;
    largestSegmentBytes =
        Ints.max(largestSegmentBytes, segment.getSerializedSize(), segment.getMaxCoverBytes());
    content.addSegment(LogKeys.getSlotKey(log, slot), segment);
    Segment header = segment.toBuilder().clearBatches().clearCompressedBatches().build();
    headers.put(slot, header);
    return header;
  }

  /**
   * A recovery uses this or a later version of the client's lease, so it needs no released batch.
   * That is also the rule by which the log's floor rises. A damaged lease releases nothing.
   */
  private CompletableFuture<Void> omitReleasedBatches() {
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
}
