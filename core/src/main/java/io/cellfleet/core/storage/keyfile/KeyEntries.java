package io.cellfleet.core.storage.keyfile;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.storage.ownership.ShardId;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.RandomAccess;

/**
 * Encodes, sorts and searches sequences of {@link KeyEntry}.
 *
 * <p>An entry has 24 bytes, big-endian: the {@link SortKey}, the date in 4 bytes, and in 4 more the
 * fingerprint and then the bit {@code applied}. Encoded sequences can be concatenated.
 */
public final class KeyEntries {
  public static final int ENTRY_BYTES = 24;

  private static final Comparator<KeyEntry> KEY_ORDER =
      (left, right) -> left.key().compareTo(right.key());

  private static final class EncodedList extends AbstractList<KeyEntry> implements RandomAccess {
    private final ByteBuffer bytes;

    EncodedList(ByteString encoded) {
      bytes = encoded.asReadOnlyByteBuffer().slice();
    }

    @Override
    public KeyEntry get(int index) {
      int offset = index * ENTRY_BYTES;
      int outcome = bytes.getInt(offset + 20);
      return new KeyEntry(
          new SortKey(bytes.getLong(offset), bytes.getLong(offset + 8)),
          Integer.toUnsignedLong(bytes.getInt(offset + 16)),
          outcome >>> 1,
          (outcome & 1) == 1);
    }

    @Override
    public int size() {
      return bytes.limit() / ENTRY_BYTES;
    }
  }

  private KeyEntries() {}

  public static ByteString encode(List<KeyEntry> entries) {
    ByteBuffer bytes = ByteBuffer.allocate(entries.size() * ENTRY_BYTES);
    for (KeyEntry entry : entries) {
      bytes
          .putLong(entry.key().high())
          .putLong(entry.key().low())
          .putInt((int) entry.dateSeconds())
          .putInt(entry.fingerprint() << 1 | (entry.applied() ? 1 : 0));
    }
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  /** Returns a thread-safe view, which decodes an entry on each access. */
  public static List<KeyEntry> decode(ByteString encoded) {
    return new EncodedList(encoded);
  }

  /** Returns the entry with {@code key} in {@code sorted}. */
  public static Optional<KeyEntry> findEntry(List<KeyEntry> sorted, SortKey key) {
    int index = searchKey(sorted, key);
    return index >= 0 ? Optional.of(sorted.get(index)) : Optional.empty();
  }

  /** Returns the number of entries of {@code sorted} whose key is at most {@code maxKey}. */
  static int countUpTo(List<KeyEntry> sorted, SortKey maxKey) {
    int index = searchKey(sorted, maxKey);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /**
   * Returns the unexpired entries of {@code shard} in key order. A key that was used again after
   * its expiry keeps only its newest entry.
   */
  static List<KeyEntry> sortEntries(
      Iterable<KeyEntry> entries, ShardId shard, KeyRetention retention) {
    SortKey lowestKey = SortKey.getLowest(shard);
    SortKey highestKey = SortKey.getHighest(shard);
    List<KeyEntry> sorted = new ArrayList<>();
    for (KeyEntry entry : entries) {
      if (entry.key().compareTo(lowestKey) >= 0
          && entry.key().compareTo(highestKey) <= 0
          && !retention.hasExpired(entry.dateSeconds())) {
        sorted.add(entry);
      }
    }
    sorted.sort(KEY_ORDER.thenComparingLong(entry -> -entry.dateSeconds()));
    List<KeyEntry> distinct = new ArrayList<>(sorted.size());
    for (KeyEntry entry : sorted) {
      if (distinct.isEmpty() || !distinct.getLast().key().equals(entry.key())) {
        distinct.add(entry);
      }
    }
    return distinct;
  }

  private static int searchKey(List<KeyEntry> sorted, SortKey key) {
    return Collections.binarySearch(sorted, new KeyEntry(key, 0, 0, false), KEY_ORDER);
  }
}
