package io.cellfleet.core.storage.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers one invocation's writes over an immutable snapshot. Rollback is discarding the buffer.
 *
 * <p>Invariant: reads reflect the buffered writes, which for cell code never exceed {@link
 * #MAX_BUFFERED_BYTES}. Owned by the worker thread that runs the invocation.
 */
public final class Transaction {
  /** Twice the default cell size limit, which the core enforces after execution. */
  public static final long MAX_BUFFERED_BYTES = 64 << 20;

  /** The approximate heap size of a buffered write, apart from its key and value bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** An error rather than an exception, so that cell code is unlikely to catch it. */
  public static final class LimitExceededError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final StateSnapshot snapshot;
  private final NavigableMap<ByteString, Optional<ByteString>> mutations = new TreeMap<>(KEY_ORDER);
  private final LongConsumer sizeListener;

  /**
   * Disjoint runs of snapshot keys that all have a mutation, from the first key to the last. Scans
   * find and then skip them, so that a loop which scans and removes takes linear time.
   */
  private final NavigableMap<ByteString, ByteString> mutatedRuns = new TreeMap<>(KEY_ORDER);

  /** The mutations that are not deletions. Null until a scan needs it. */
  private @Nullable NavigableMap<ByteString, ByteString> writtenEntries;

  private boolean writable;
  private boolean cellDeleted;
  private long maxBufferedBytes = MAX_BUFFERED_BYTES;
  private long bufferedBytes;
  private boolean limitExceeded;

  public Transaction(StateSnapshot snapshot) {
    this(snapshot, _ -> {});
  }

  /** Before each write, {@code sizeListener} gets the buffer's new size in bytes, and may throw. */
  public Transaction(StateSnapshot snapshot, LongConsumer sizeListener) {
    this.snapshot = snapshot;
    this.sizeListener = sizeListener;
  }

  public void allowWrites() {
    writable = true;
  }

  /** For a caller that runs no cell code, and whose input bounds its writes. */
  void removeSizeLimit() {
    maxBufferedBytes = Long.MAX_VALUE;
  }

  public void checkWritable() {
    checkState(writable, "Only a @Command method can write; a query or constructor cannot");
  }

  /** Stays true even if cell code catches the error of the write that exceeded the limit. */
  public boolean isLimitExceeded() {
    return limitExceeded;
  }

  /** Ends the transaction. A handle that cell code retained cannot alter the returned map. */
  public Map<ByteString, Optional<ByteString>> takeMutations() {
    writable = false;
    return mutations;
  }

  public @Nullable ByteString readKey(ByteString key) {
    Optional<ByteString> mutation = mutations.get(key);
    if (mutation != null) {
      return mutation.orElse(null);
    }
    return isDeletedWithCell(key) ? null : snapshot.get(key);
  }

  public void writeKey(ByteString key, ByteString value) {
    bufferMutation(key, Optional.of(value));
  }

  public void deleteKey(ByteString key) {
    bufferMutation(key, Optional.empty());
  }

  /**
   * Deletes the cell's state and alarms, in constant space. Later writes of this transaction
   * remain.
   */
  public void deleteCell() {
    writeKey(SystemKeys.RANGE_TOMBSTONE, ByteString.EMPTY);
    mutations.tailMap(SystemKeys.RANGE_TOMBSTONE, false).clear();
    writtenEntries = null;
    cellDeleted = true;
  }

  private boolean isDeletedWithCell(ByteString key) {
    return cellDeleted && KEY_ORDER.compare(key, SystemKeys.RANGE_TOMBSTONE) > 0;
  }

  private void bufferMutation(ByteString key, Optional<ByteString> value) {
    checkWritable();
    Optional<ByteString> previous = mutations.get(key);
    long total =
        bufferedBytes
            + measureEntry(key, value)
            - (previous == null ? 0 : measureEntry(key, previous));
    if (total > maxBufferedBytes) {
      limitExceeded = true;
      throw new LimitExceededError();
    }
    sizeListener.accept(total);
    bufferedBytes = total;
    mutations.put(key, value);
    if (writtenEntries != null) {
      writtenEntries.compute(key, (_, _) -> value.orElse(null));
    }
  }

  private static long measureEntry(ByteString key, Optional<ByteString> value) {
    return (long) ENTRY_OVERHEAD_BYTES + key.size() + value.orElse(ByteString.EMPTY).size();
  }

  /** Iterates over the entries from {@code fromKey} on. A write invalidates the iterator. */
  public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
    if (mutations.isEmpty()) {
      return snapshot.scanFrom(fromKey);
    }
    Iterator<Map.Entry<ByteString, ByteString>> unchanged =
        isDeletedWithCell(fromKey)
            ? Collections.emptyIterator()
            : new UnchangedEntries(snapshot.scanFrom(fromKey), /* descending= */ false);
    return Iterators.mergeSorted(
        List.of(unchanged, getWrittenEntries().tailMap(fromKey).entrySet().iterator()),
        Map.Entry.comparingByKey(KEY_ORDER));
  }

  /** Iterates backwards over the entries below {@code toKey}. A write invalidates the iterator. */
  public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
    if (mutations.isEmpty()) {
      return snapshot.scanBefore(toKey);
    }
    ByteString snapshotBound = isDeletedWithCell(toKey) ? SystemKeys.RANGE_TOMBSTONE : toKey;
    return Iterators.mergeSorted(
        List.of(
            new UnchangedEntries(snapshot.scanBefore(snapshotBound), /* descending= */ true),
            getWrittenEntries().headMap(toKey, false).descendingMap().entrySet().iterator()),
        Map.Entry.comparingByKey(KEY_ORDER.reversed()));
  }

  private NavigableMap<ByteString, ByteString> getWrittenEntries() {
    if (writtenEntries == null) {
      var entries = new TreeMap<ByteString, ByteString>(KEY_ORDER);
      mutations.forEach((key, value) -> value.ifPresent(bytes -> entries.put(key, bytes)));
      writtenEntries = entries;
    }
    return writtenEntries;
  }

  /** The entries of the snapshot that this transaction has neither written nor deleted. */
  private final class UnchangedEntries extends AbstractIterator<Map.Entry<ByteString, ByteString>> {
    private final boolean descending;
    private Iterator<Map.Entry<ByteString, ByteString>> entries;

    UnchangedEntries(Iterator<Map.Entry<ByteString, ByteString>> entries, boolean descending) {
      this.entries = entries;
      this.descending = descending;
    }

    @Override
    protected Map.@Nullable Entry<ByteString, ByteString> computeNext() {
      Map.Entry<ByteString, ByteString> skipped = null;
      while (entries.hasNext()) {
        Map.Entry<ByteString, ByteString> entry = entries.next();
        if (isDeletedWithCell(entry.getKey())) {
          break;
        }
        if (!mutations.containsKey(entry.getKey())) {
          return entry;
        }
        Map.Entry<ByteString, ByteString> run = skipRun(entry.getKey());
        if (skipped == null) {
          skipped = run;
        } else if (descending) {
          mutatedRuns.remove(skipped.getKey());
          skipped = Map.entry(run.getKey(), skipped.getValue());
        } else {
          skipped = Map.entry(skipped.getKey(), run.getValue());
        }
        mutatedRuns.put(skipped.getKey(), skipped.getValue());
      }
      return endOfData();
    }

    /** Removes and returns the run that contains {@code key}, and continues beyond it. */
    private Map.Entry<ByteString, ByteString> skipRun(ByteString key) {
      Map.Entry<ByteString, ByteString> run = mutatedRuns.floorEntry(key);
      if (run == null || KEY_ORDER.compare(run.getValue(), key) < 0) {
        return Map.entry(key, key);
      }
      mutatedRuns.remove(run.getKey());
      if (descending) {
        entries = snapshot.scanBefore(run.getKey());
      } else {
        entries = snapshot.scanFrom(run.getValue());
        var _ = entries.next();
      }
      return run;
    }
  }
}
