package io.cellfleet.core.ownership;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.state.CellId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The cells of one shard that have an alarm or an outbox entry, resident or not.
 *
 * <p>Invariant: such a cell has an entry no later than its wakeup, unless its hash is unindexed, in
 * which case a block handle of the shard's layers has one. An entry that is too early only costs a
 * load.
 */
public final class WakeupIndex {
  private static final int ENTRY_BYTES = 200;

  private record Wakeup(long dateSeconds, CellId cell) {}

  private final Map<CellId, Wakeup> wakeupsByCell = new HashMap<>();
  private final NavigableSet<Wakeup> wakeups =
      new TreeSet<>(Comparator.comparingLong(Wakeup::dateSeconds).thenComparing(Wakeup::cell));
  private final RangeSet<Long> unindexedHashes;

  WakeupIndex(Iterable<Range<Long>> unindexedHashes) {
    this.unindexedHashes = TreeRangeSet.create(unindexedHashes);
  }

  /** Returns the cells that are due at {@code dateSeconds}, earliest first. */
  public Stream<CellId> streamDueCells(long dateSeconds) {
    return wakeups.stream()
        .takeWhile(wakeup -> wakeup.dateSeconds() <= dateSeconds)
        .map(Wakeup::cell);
  }

  public boolean hasDueCell(long dateSeconds) {
    return !wakeups.isEmpty() && wakeups.first().dateSeconds() <= dateSeconds;
  }

  public boolean isIndexed(Range<Long> hashes) {
    return !unindexedHashes.intersects(hashes);
  }

  /** Notes that every wakeup in {@code hashes} has been added. */
  public void markIndexed(Range<Long> hashes) {
    unindexedHashes.remove(hashes);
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
    }
    if (dateSeconds > 0) {
      var wakeup = new Wakeup(dateSeconds, cell);
      wakeupsByCell.put(cell, wakeup);
      wakeups.add(wakeup);
    }
  }

  long getHeapBytes() {
    return (long) ENTRY_BYTES * wakeups.size();
  }
}
