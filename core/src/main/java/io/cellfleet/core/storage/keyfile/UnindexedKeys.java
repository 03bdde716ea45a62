package io.cellfleet.core.storage.keyfile;

import com.google.common.collect.Iterables;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OwnershipRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The key entries of a shard that are in no key file: the inline ones of its ownership record, and
 * those of the changes that follow its layers. An entry moves from here into a file in one write of
 * the record, so no clock decides whether a key can be found.
 *
 * <p>The event loop adds entries, and any thread may search them.
 */
public final class UnindexedKeys {
  private final List<KeyEntry> inlineEntries;
  private final long newestInlineDateSeconds;
  private final Map<SortKey, KeyEntry> changedEntries = new ConcurrentHashMap<>();

  /**
   * {@code loggedChanges} are those after the checkpoint and the inline changes of {@code record}.
   */
  public UnindexedKeys(OwnershipRecord record, List<CellChange> loggedChanges) {
    inlineEntries = KeyEntries.decode(record.getKeys().getInlineEntries());
    newestInlineDateSeconds =
        inlineEntries.stream().mapToLong(KeyEntry::dateSeconds).max().orElse(0);
    Iterables.concat(record.getInlineChangesList(), loggedChanges).forEach(this::addChange);
  }

  public void addChange(CellChange change) {
    if (!change.getKeyEntries().isEmpty()) {
      KeyEntries.decode(change.getKeyEntries())
          .forEach(entry -> changedEntries.put(entry.key(), entry));
    }
  }

  /** Returns the newest entry with {@code key}, which may have expired. */
  public Optional<KeyEntry> findEntry(SortKey key) {
    KeyEntry entry = changedEntries.get(key);
    return entry != null ? Optional.of(entry) : KeyEntries.findEntry(inlineEntries, key);
  }

  public boolean hasChangedEntries() {
    return !changedEntries.isEmpty();
  }

  public boolean haveInlineEntriesExpired(KeyRetention retention) {
    return !inlineEntries.isEmpty() && retention.hasExpired(newestInlineDateSeconds);
  }
}
