package io.cellfleet.core.shard.ownership;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.LoadedPage;
import io.cellfleet.core.storage.state.MissingPageError;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The resident cells of one shard.
 *
 * <p>Invariant: a cell that is not resident, and whose hash is not in {@code unloadedHashes}, has
 * never been written. So a new cell costs no read, and an evicted cell is never mistaken for a new
 * one.
 */
public final class CellCache {
  private final ShardId shardId;
  private final NavigableMap<CellId, ResidentCell> cells = new TreeMap<>();

  /**
   * A hash index of {@code cells}, because a lookup in the tree costs about twenty CPU cache
   * misses.
   */
  private final Map<CellId, ResidentCell> cellsById = new HashMap<>();

  private final RangeSet<Long> unloadedHashes;

  /** Loads in progress, by hash range. A background load may overlap others. */
  private final Map<ShardId, CompletableFuture<Boolean>> loads = new LinkedHashMap<>();

  private final WakeupIndex wakeups;
  private long heapBytes;
  private int writtenCellCount;

  public CellCache(ShardId shardId, Iterable<Range<Long>> unloadedHashes) {
    this.shardId = shardId;
    this.unloadedHashes = TreeRangeSet.create(unloadedHashes);
    this.wakeups = new WakeupIndex(shardId, unloadedHashes);
  }

  /** Returns the cell, which is empty if it is new, or null if it must be loaded first. */
  public @Nullable ResidentCell findCell(CellId id) {
    ResidentCell cell = cellsById.get(id);
    return cell != null || unloadedHashes.contains(id.hash()) ? cell : addCell(id, CellState.EMPTY);
  }

  public Collection<ResidentCell> getCells() {
    return cells.values();
  }

  public boolean isResident(CellId id) {
    return cellsById.containsKey(id);
  }

  /** Returns whether every cell of the shard is resident. */
  public boolean isComplete() {
    return unloadedHashes.isEmpty();
  }

  /** Returns up to {@code count} cells from {@code hash} on, continuing at the lowest hash. */
  public List<ResidentCell> listCellsFrom(long hash, int count) {
    var bound = new CellId(hash, "", "");
    List<ResidentCell> listed = new ArrayList<>();
    Iterables.addAll(
        listed,
        Iterables.limit(
            Iterables.concat(cells.tailMap(bound).values(), cells.headMap(bound).values()), count));
    return listed;
  }

  /** Returns the number of resident cells, without those that were only read. */
  public int getWrittenCellCount() {
    return writtenCellCount;
  }

  public WakeupIndex getWakeups() {
    return wakeups;
  }

  public long getHeapBytes() {
    return heapBytes + wakeups.getHeapBytes();
  }

  public Optional<Long> findFirstUnloadedHash(long minHash) {
    var ranges = unloadedHashes.subRangeSet(Range.atLeast(minHash)).asRanges().iterator();
    return ranges.hasNext() ? Optional.of(ranges.next().lowerEndpoint()) : Optional.empty();
  }

  public Map<ShardId, CompletableFuture<Boolean>> getLoads() {
    return loads;
  }

  public ResidentCell addCell(CellId id, CellState committedState) {
    var cell = new ResidentCell(id, committedState);
    insertCell(cell);
    return cell;
  }

  /**
   * Adds those cells of a fully read range that are not resident. The resident ones may be newer.
   * Returns the added cells.
   */
  public List<ResidentCell> addLoadedRange(Range<Long> hashes, Map<CellId, CellState> states) {
    List<ResidentCell> added = new ArrayList<>();
    states.forEach((id, state) -> {
      if (!cells.containsKey(id)) {
        added.add(addCell(id, state));
      }
    });
    unloadedHashes.remove(hashes);
    wakeups.markLoaded(hashes);
    return added;
  }

  /**
   * Returns whether a later load would restore exactly this state. A load in progress may have read
   * an older one, and a load treats all that it finds as committed.
   */
  public boolean isEvictable(ResidentCell cell) {
    return cell.getAppliedSequence() == 0
        && loads.keySet().stream().noneMatch(range -> range.containsHash(cell.getId().hash()));
  }

  /** Adds {@code page} to every version of {@code cell}, unless the cell has been evicted. */
  public void addPage(ResidentCell cell, LoadedPage page) {
    if (cell.equals(cellsById.get(cell.getId()))) {
      updateCell(cell, () -> cell.addPage(page));
    }
  }

  /** Evicts a part of a large cell that {@link #isEvictable}. */
  public void evictPages(ResidentCell cell) {
    updateCell(cell, () -> cell.replaceCommittedState(CellState::evictPages));
  }

  public void evictCell(ResidentCell cell) {
    CellId id = cell.getId();
    cells.remove(id);
    cellsById.remove(id);
    countCell(cell, -1);
    // Mark the whole range between the resident neighbors as unloaded, so that the number of ranges
    // in unloadedHashes is bounded by the number of resident cells.
    CellId lower = cells.lowerKey(id);
    CellId higher = cells.higherKey(id);
    unloadedHashes.add(
        Range.closedOpen(
            lower == null ? shardId.getStartHash() : lower.hash(),
            higher == null ? shardId.getEndHash() : higher.hash() + 1));
  }

  /** Returns the unloaded hashes of a copy of this cache that lacks {@code omittedCells}. */
  public Set<Range<Long>> getUnloadedHashesWithout(List<ResidentCell> omittedCells) {
    RangeSet<Long> hashes = TreeRangeSet.create(unloadedHashes);
    omittedCells.forEach(
        cell -> hashes.add(Range.closedOpen(cell.getId().hash(), cell.getId().hash() + 1)));
    return hashes.asRanges();
  }

  /** Drops expired idempotency records, and each unwritten cell that loses its last one. */
  public void expireReplies(long horizonDateSeconds) {
    for (var iterator = cells.values().iterator(); iterator.hasNext(); ) {
      ResidentCell cell = iterator.next();
      if (cell.getAppliedState().replies().getEncodedBytes() > 0) {
        // Unlike updateCell, this leaves the wakeup of a suspended cell as it is.
        countCell(cell, -1);
        cell.replaceCommittedState(state -> state.expireReplies(horizonDateSeconds));
        countCell(cell, 1);
        CellState remaining = cell.getAppliedState();
        if (remaining.version() == 0 && remaining.replies().getEncodedBytes() == 0) {
          iterator.remove();
          cellsById.remove(cell.getId());
          countCell(cell, -1);
        }
      }
    }
  }

  /**
   * Applies a durable change, unless the cell has it already or will get it when it is loaded. A
   * cell with uncommitted changes has all earlier ones.
   */
  void replayChange(CellChange change) {
    ResidentCell cell = findCell(CellId.of(change));
    if (cell == null) {
      wakeups.setWakeup(CellId.of(change), change.getWakeupDateSeconds());
    } else if (cell.getAppliedSequence() == 0 && cell.getAppliedState().mayLackChange(change)) {
      try {
        CellState changed = cell.getAppliedState().applyChange(change);
        updateCell(cell, () -> cell.replaceCommittedState(_ -> changed));
      } catch (MissingPageError _) {
        // The source of a handoff has loaded and changed a page after it sent the cell.
        evictCell(cell);
        wakeups.setWakeup(cell.getId(), change.getWakeupDateSeconds());
      }
    }
  }

  void updateCell(ResidentCell cell, Runnable update) {
    countCell(cell, -1);
    update.run();
    countCell(cell, 1);
    wakeups.setWakeup(cell);
  }

  /** Reduces the index to the resident cells and those in {@code uncheckpointedChanges}. */
  void trimWakeups(List<CellChange> uncheckpointedChanges) {
    wakeups.clearEntries(unloadedHashes);
    for (CellChange unstored : uncheckpointedChanges) {
      wakeups.setWakeup(CellId.of(unstored), unstored.getWakeupDateSeconds());
    }
    cells.values().forEach(wakeups::setWakeup);
  }

  CellCache extractChild(ShardId childId) {
    var child =
        new CellCache(childId, unloadedHashes.subRangeSet(childId.getHashRange()).asRanges());
    cells.values().stream()
        .filter(cell -> childId.containsHash(cell.getId().hash()))
        .forEach(child::insertCell);
    return child;
  }

  private void insertCell(ResidentCell cell) {
    cells.put(cell.getId(), cell);
    cellsById.put(cell.getId(), cell);
    wakeups.setWakeup(cell);
    countCell(cell, 1);
  }

  private void countCell(ResidentCell cell, int sign) {
    heapBytes += sign * cell.getHeapBytes();
    writtenCellCount += cell.getAppliedState().version() > 0 ? sign : 0;
  }
}
