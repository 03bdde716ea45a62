package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable ordered map of a cell's keys, so every version is a free snapshot for queries,
 * rollback and handoff.
 *
 * <p>A large cell may be only partly resident. Invariant: an access to a key that is not resident
 * throws {@link MissingPageError}. The {@link SystemKeys} are always resident.
 */
public abstract sealed class Table implements StateSnapshot permits BTree, PagedTable {
  /** Returns the size of all entries, resident or not. */
  public abstract long getEncodedBytes();

  /** Returns whether every key is resident. */
  public abstract boolean isComplete();

  /** Returns the resident size of the keys of the cell's code, which eviction can drop. */
  public abstract long countEvictableBytes();

  /** Returns this table with the mutations of {@code result}. */
  public final Table applyResult(ExecutionResult result) {
    return applyRun(UnsafeByteOperations.unsafeWrap(SortedRun.encode(result.mutations())));
  }

  /**
   * Returns {@code result}, or a {@link PageMisses} failure if it writes a key that is not
   * resident.
   */
  public abstract ExecutionResult checkWrites(ExecutionResult result);

  /**
   * Returns the encoded size of the entries in {@code [fromKey, toKey)}, in logarithmic time. In a
   * cell's data, both must be at most {@link SystemKeys#FIRST_APPLICATION_KEY}.
   */
  abstract long countBytes(ByteString fromKey, ByteString toKey);

  abstract long getHeapBytes();

  /** Returns about how many bytes of this table {@code previous} does not hold too. */
  abstract long countUnsharedBytes(Table previous);

  /** Returns the first entry of {@link #scanFrom}. */
  abstract Map.@Nullable Entry<ByteString, ByteString> findCeiling(ByteString key);

  /** Returns this table with the writes and deletions of {@code run}. */
  abstract Table applyRun(ByteString run);

  /** Returns this table without the keys below {@code key}. */
  abstract Table removeBelow(ByteString key);

  /** Returns all entries as one run that shares this table's pages. */
  abstract ByteString toRun();

  /** Returns this table without the least recently used half of its evictable bytes, or more. */
  abstract Table evictPages();
}
