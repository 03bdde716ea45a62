package io.cellfleet.core.shard.keys;

import io.cellfleet.core.storage.keyfile.IndexedRun;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.keyfile.UnindexedKeys;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Covers every key that a shard had recorded when the view was taken. Any thread may use it.
 *
 * @param runs null unless all of the shard's filters are resident
 * @param isFull whether the node has no memory for the filters of further keys
 */
public record KeyView(
    UnindexedKeys unindexedKeys,
    @Nullable List<IndexedRun> runs,
    KeyRetention retention,
    boolean isFull) {

  /** Looks for {@code key} in memory only. */
  public KeyLookup findKey(SortKey key) {
    Optional<KeyEntry> entry = unindexedKeys.findEntry(key);
    if (entry.isPresent() && !retention.hasExpired(entry.get().dateSeconds())) {
      return new KeyLookup.Found(entry.get());
    }
    if (runs == null) {
      return KeyLookup.UNDECIDED;
    }
    for (IndexedRun run : runs) {
      if (run.index().findCandidateBlock(key) != null) {
        return KeyLookup.UNDECIDED;
      }
    }
    return KeyLookup.ABSENT;
  }
}
