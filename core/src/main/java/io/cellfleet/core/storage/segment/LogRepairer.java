package io.cellfleet.core.storage.segment;

import static io.cellfleet.core.storage.segment.MarkReader.findMaximum;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.segment.LogReader.Extent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Reads a sealed log in which segments are damaged or missing. A batch is in a run of consecutive
 * slots and in several marks, so the neighbors of such a segment usually hold all that it did.
 *
 * <p>Invariant: the log counts as complete only if the indexes of the batches that were read have
 * no gap, and an intact object states the index at which the last slot ends. The content then
 * includes that of the undamaged log up to that slot, whatever else has been put back.
 *
 * <p>If the newest segments were deleted, a paused writer may be beyond the seals, or may still
 * acknowledge what only those segments held. Such a log is complete only if it was idle.
 */
final class LogRepairer {
  /** How many neighbors are read at a time. */
  private static final int STEP_COUNT = 16;

  private final LogDescriptor log;
  private final SlotReader slots;
  private final Extent extent;
  private final long storedSlot;
  private final List<LogMark> marks;
  private final Map<Long, CompletableFuture<Optional<Segment>>> intactSegments = new HashMap<>();

  /**
   * @param storedSlot the highest slot that has a segment, intact or damaged
   * @param marks read after the log was sealed above {@code extent}
   */
  LogRepairer(
      LogDescriptor log, SlotReader slots, Extent extent, long storedSlot, List<LogMark> marks) {
    this.storedSlot = storedSlot;
    this.log = log;
    this.slots = slots;
    this.extent = extent;
    this.marks = marks;
  }

  /** Adds every batch that is still stored to the content of {@code slots}. */
  CompletableFuture<Void> collectBatches() {
    marks.forEach(mark ->
        slots.getContent().addMark(LogKeys.getMarkPrefix(log), mark, /* provisional= */ false));
    return findIntactSegment(extent.lastSlot(), -1)
        .thenCompose(last ->
            Futures.runAll(
                last.map(Segment::getCoverSlotsList).orElse(List.of()), this::readSlotOrNeighbors));
  }

  /**
   * After {@link #collectBatches}, returns whether no batch is missing that {@code written} or the
   * last intact segment shows as unreleased.
   */
  CompletableFuture<Boolean> isComplete(WrittenLog written) {
    return readIntactSegment(extent.lastSlot())
        .thenCombine(
            findIntactSegment(extent.lastSlot(), -1),
            (last, lastIntact) -> {
              long floorIndex =
                  Math.max(
                      written.getFloorBatchIndex(),
                      lastIntact.map(Segment::getFloorBatchIndex).orElse(0L));
              long lastIndex =
                  last.map(Segment::getLastBatchIndex)
                      .or(() ->
                          marks.stream()
                              .filter(mark -> mark.getStartedSlot() >= extent.lastSlot())
                              .map(LogMark::getStartedBatchIndex)
                              .min(Comparator.naturalOrder()))
                      .orElse(0L);
              return lastIndex > 0
                  && (findMaximum(marks, LogMark::getSlot) <= storedSlot || wasIdle())
                  && slots.getContent().hasAllBatches(floorIndex + 1, lastIndex);
            });
  }

  /** Returns whether the newest mark found every batch confirmed, and no slot beyond the extent. */
  private boolean wasIdle() {
    return findMaximum(marks, LogMark::getStartedSlot) <= extent.lastSlot()
        && findMaximum(
                marks, mark -> Math.max(mark.getLastBatchIndex(), mark.getStartedBatchIndex()))
            < findMaximum(marks, LogMark::getFirstBatchIndex);
  }

  private CompletableFuture<?> readSlotOrNeighbors(long slot) {
    return readIntactSegment(slot)
        .thenCompose(segment ->
            segment.isPresent() || slot <= extent.floorSlot()
                ? completedFuture(null)
                : CompletableFuture.allOf(
                    findIntactSegment(slot - 1, -1), findIntactSegment(slot + 1, 1)));
  }

  /** Reads from {@code firstSlot} in {@code direction}, 1 or -1, until a segment is intact. */
  private CompletableFuture<Optional<Segment>> findIntactSegment(long firstSlot, int direction) {
    if (!isInExtent(firstSlot)) {
      return completedFuture(Optional.empty());
    }
    return Futures.mapAll(
            LongStream.range(0, STEP_COUNT).boxed().toList(),
            offset -> readIntactSegment(firstSlot + direction * offset))
        .thenCompose(segments ->
            segments.stream()
                .filter(Optional::isPresent)
                .findFirst()
                .map(CompletableFuture::completedFuture)
                .orElseGet(
                    () -> findIntactSegment(firstSlot + (long) direction * STEP_COUNT, direction)));
  }

  private CompletableFuture<Optional<Segment>> readIntactSegment(long slot) {
    return isInExtent(slot)
        ? intactSegments.computeIfAbsent(
            slot,
            _ ->
                CorruptObjectException.recoverWith(
                    slots
                        .readSlot(slot)
                        .thenApply(found -> found.filter(header -> !header.getSeal())),
                    _ -> completedFuture(Optional.empty())))
        : completedFuture(Optional.empty());
  }

  private boolean isInExtent(long slot) {
    return slot > extent.floorSlot() && slot <= extent.lastSlot();
  }
}
