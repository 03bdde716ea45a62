package io.cellfleet.core.shard.ownership;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one shard that have an alarm or an outbox entry, resident or not.
 *
 * <p>Invariant: such a cell has an entry no later than its wakeup, unless its hash is unindexed, in
 * which case a block handle of the shard's layers has one. An entry that is too early only costs a
 * load.
 */
public final class WakeupIndex {
  private static final int ENTRY_BYTES = 200;

  private static final int MAX_UNINDEXED_RANGES = 256;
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

  /** One for outboxes and one for alarms, so that a backlog of either does not stop the other. */
  private final List<Cursor> cursors =
      List.of(
          new Cursor(CellState.IMMEDIATE_WAKEUP, CellState.IMMEDIATE_WAKEUP),
          new Cursor(CellState.IMMEDIATE_WAKEUP + 1, Long.MAX_VALUE));

  private long heapBytes;

  WakeupIndex(Iterable<Range<Long>> unindexedHashes) {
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
    heapBytes = 0;
    unindexedHashes.addAll(newUnindexedHashes);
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
