package io.cellfleet.core.shard.ownership;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A shard's logged changes that no checkpoint covers, in the order of their sequence numbers.
 *
 * <p>A busy shard has 100,000 of them, and a cache miss for each would stall the event loop. So a
 * checkpoint searches and copies only these arrays, and reads no change.
 */
final class LoggedChanges {
  private final List<CellChange> changes = new ArrayList<>();
  private final NavigableMap<Long, CellChange> deletionsBySequence = new TreeMap<>();
  private long[] sequences = {};

  /** At each index, the heap size of that change and all that were added before it. */
  private long[] cumulativeBytes = {};

  private long addedBytes;
  private long removedBytes;

  static long estimateHeapBytes(CellChange change) {
    long objectOverheadBytes = 240;
    long keyEntryOverheadBytes = change.getKeyEntries().isEmpty() ? 0 : 140;
    return objectOverheadBytes + keyEntryOverheadBytes + change.getSerializedSize();
  }

  void addChange(long sequence, CellChange change) {
    int index = changes.size();
    if (index == sequences.length) {
      sequences = Arrays.copyOf(sequences, 2 * index + 1);
      cumulativeBytes = Arrays.copyOf(cumulativeBytes, sequences.length);
    }
    addedBytes += estimateHeapBytes(change);
    changes.add(change);
    sequences[index] = sequence;
    cumulativeBytes[index] = addedBytes;
    if (CellChanges.requiresPurge(change)) {
      deletionsBySequence.put(sequence, change);
    }
  }

  long getHeapBytes() {
    return addedBytes - removedBytes;
  }

  /** Returns {@link Long#MAX_VALUE} if there is no change. */
  long getFirstSequence() {
    return changes.isEmpty() ? Long.MAX_VALUE : sequences[0];
  }

  /** Returns a view of the changes up to {@code maxSequence}. */
  List<CellChange> getChangesUpTo(long maxSequence) {
    int index = Arrays.binarySearch(sequences, 0, changes.size(), maxSequence);
    return changes.subList(0, index >= 0 ? index + 1 : -index - 1);
  }

  Collection<CellChange> getDeletions() {
    return deletionsBySequence.values();
  }

  void removeChangesUpTo(long maxSequence) {
    List<CellChange> removed = getChangesUpTo(maxSequence);
    if (!removed.isEmpty()) {
      removedBytes = cumulativeBytes[removed.size() - 1];
      sequences = Arrays.copyOfRange(sequences, removed.size(), changes.size());
      cumulativeBytes = Arrays.copyOfRange(cumulativeBytes, removed.size(), changes.size());
      removed.clear();
      deletionsBySequence.headMap(maxSequence, /* inclusive= */ true).clear();
    }
  }

  /** Adds to {@code target} the changes in {@code shard} after {@code checkpointSequence}. */
  void copyChangesTo(LoggedChanges target, ShardId shard, long checkpointSequence) {
    for (int index = getChangesUpTo(checkpointSequence).size(); index < changes.size(); index++) {
      if (shard.containsHash(changes.get(index).getHash())) {
        target.addChange(sequences[index], changes.get(index));
      }
    }
  }
}
