package io.cellfleet.core.shard.ownership;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.PendingWork;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one shard that have an alarm or an outbox entry, resident or not.
 *
 * <p>Invariant: such a cell has an entry no later than its wakeup. Or else a block handle of the
 * shard's layers has one, and its hash is unindexed or becomes so by then ({@link RescanDates}). An
 * entry that is too early only costs a load. The entry of a <i>suspended</i> cell ignores its
 * tasks.
 */
public final class WakeupIndex {
  private static final int ENTRY_BYTES = 200;

  private static final int MAX_UNINDEXED_RANGES = 256;
  private static final int MIN_DROP_COUNT = 32;
  private static final CellId LOWEST_CELL = new CellId(-1, "", "");

  private record Wakeup(long dateSeconds, CellId cell) {}

  /**
   * Visits the due cells of a range of dates in repeated passes, earliest first. It keeps its
   * position, so cells that stay due cannot hide later ones.
   */
  public final class Cursor {
    private final Wakeup start;
    private final long maxDateSeconds;
    private @Nullable Wakeup position;

    /** Fixed during a pass, so that cells that become due cannot prolong it without end. */
    private long passEndDateSeconds;

    private Cursor(long minDateSeconds, long maxDateSeconds) {
      this.start = new Wakeup(minDateSeconds, LOWEST_CELL);
      this.maxDateSeconds = maxDateSeconds;
    }

    /** Returns the next cell that is due at {@code dateSeconds}, or null at the end of a pass. */
    public @Nullable CellId takeDueCell(long dateSeconds) {
      passEndDateSeconds =
          Math.min(dateSeconds, position == null ? maxDateSeconds : passEndDateSeconds);
      Wakeup next = wakeups.higher(position == null ? start : position);
      position = next != null && next.dateSeconds() <= passEndDateSeconds ? next : null;
      return position == null ? null : position.cell();
    }
  }

  private final Map<CellId, Wakeup> wakeupsByCell = new HashMap<>();
  private final NavigableSet<Wakeup> wakeups =
      new TreeSet<>(Comparator.comparingLong(Wakeup::dateSeconds).thenComparing(Wakeup::cell));
  private final RangeSet<Long> unindexedHashes;

  /** The cells with a due task that could not start, in the order in which they are resumed. */
  private final SequencedSet<CellId> suspendedCells = new LinkedHashSet<>();

  /** One for outboxes and one for alarms, so that a backlog of either does not stop the other. */
  private final List<Cursor> cursors =
      List.of(
          new Cursor(CellState.IMMEDIATE_WAKEUP, CellState.IMMEDIATE_WAKEUP),
          new Cursor(CellState.IMMEDIATE_WAKEUP + 1, Long.MAX_VALUE));

  private final RescanDates rescanDates;
  private long heapBytes;

  /** The number of entries at which {@link #dropDistantEntries} is next worth its cost. */
  private int nextDropCount = MIN_DROP_COUNT;

  WakeupIndex(ShardId shard, Iterable<Range<Long>> unindexedHashes) {
    this.rescanDates = new RescanDates(shard);
    this.unindexedHashes = TreeRangeSet.create(unindexedHashes);
  }

  /** Returns the cursors, or none if no cell is due at {@code dateSeconds}. */
  public List<Cursor> listDueCursors(long dateSeconds) {
    return !wakeups.isEmpty() && wakeups.first().dateSeconds() <= dateSeconds ? cursors : List.of();
  }

  /** Removes all entries. The caller must add those that the invariant then requires. */
  void clearEntries(RangeSet<Long> newUnindexedHashes) {
    wakeupsByCell.clear();
    wakeups.clear();
    suspendedCells.clear();
    heapBytes = 0;
    unindexedHashes.addAll(newUnindexedHashes);
  }

  /** Returns whether the index has grown by half since {@link #dropDistantEntries}. */
  public boolean hasGrown() {
    return wakeups.size() >= nextDropCount;
  }

  /**
   * Drops the entries from {@code minDateSeconds} on whose cells are {@code droppable}. The layers
   * must hold the latest change of those cells.
   */
  public void dropDistantEntries(long minDateSeconds, Predicate<CellId> droppable) {
    for (Wakeup wakeup : List.copyOf(wakeups.tailSet(new Wakeup(minDateSeconds, LOWEST_CELL)))) {
      if (droppable.test(wakeup.cell())) {
        rescanDates.addDate(wakeup.cell().hash(), wakeup.dateSeconds());
        setWakeup(wakeup.cell(), 0);
      }
    }
    nextDropCount = MIN_DROP_COUNT + wakeups.size() * 3 / 2;
  }

  /** Marks the hashes as unindexed whose dropped entries are due by {@code dateSeconds}. */
  public void requireScansUntil(long dateSeconds) {
    rescanDates.takeDueRanges(dateSeconds, unindexedHashes::add);
  }

  public boolean isIndexed(Range<Long> hashes) {
    return !unindexedHashes.intersects(hashes);
  }

  /** Notes that every wakeup in {@code hashes} has been added. */
  public void markIndexed(Range<Long> hashes) {
    unindexedHashes.remove(hashes);
  }

  /** Like {@link #markIndexed}, unless the loads of single cells have left too many ranges. */
  void markLoaded(Range<Long> hashes) {
    if (unindexedHashes.asRanges().size() < MAX_UNINDEXED_RANGES) {
      markIndexed(hashes);
    }
  }

  /**
   * Adds the wakeup of a stored version of a cell, which may be out of date and so never postpones
   * one.
   */
  public void addStoredWakeup(CellChange stored) {
    Wakeup known = wakeupsByCell.get(CellId.of(stored));
    if (stored.getWakeupDateSeconds() > 0
        && (known == null || known.dateSeconds() > stored.getWakeupDateSeconds())) {
      setWakeup(CellId.of(stored), stored.getWakeupDateSeconds());
    }
  }

  public void setWakeup(ResidentCell cell) {
    setWakeup(cell.getId(), cell.getAppliedState().wakeupDateSeconds());
  }

  /** Stops the wakeups for the tasks of {@code cell}, until it changes or is resumed. */
  public void suspendTasks(ResidentCell cell) {
    setWakeup(
        cell.getId(), PendingWork.computeWakeupDateWithoutTasks(cell.getAppliedState().data()));
    if (suspendedCells.add(cell.getId())) {
      heapBytes += measureEntry(cell.getId());
    }
  }

  public boolean hasSuspendedCells() {
    return !suspendedCells.isEmpty();
  }

  /** Makes the first {@code maxCount} suspended cells due. */
  public void resumeCells(int maxCount) {
    for (int count = 0; count < maxCount && hasSuspendedCells(); count++) {
      CellId cell = suspendedCells.removeFirst();
      heapBytes -= measureEntry(cell);
      setWakeup(cell, CellState.IMMEDIATE_WAKEUP);
    }
  }

  void setWakeup(CellId cell, long dateSeconds) {
    Wakeup previous = wakeups.isEmpty() ? null : wakeupsByCell.remove(cell);
    if (previous != null) {
      wakeups.remove(previous);
      heapBytes -= measureEntry(cell);
    }
    if (dateSeconds > 0) {
      var wakeup = new Wakeup(dateSeconds, cell);
      wakeupsByCell.put(cell, wakeup);
      wakeups.add(wakeup);
      heapBytes += measureEntry(cell);
    }
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  private static int measureEntry(CellId cell) {
    return ENTRY_BYTES + cell.id().length();
  }
}
