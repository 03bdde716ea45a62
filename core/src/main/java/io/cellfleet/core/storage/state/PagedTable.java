package io.cellfleet.core.storage.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The data of a large cell as consecutive key ranges, each of which is resident or missing. The
 * first range has the system keys and is always resident.
 *
 * <p>Invariant: a write to a missing range throws. So a range that is missing in a version has not
 * changed since it was last resident or stored, and one load fills it in every such version.
 *
 * <p>Thread-safe. Only the access order, which affects nothing but eviction, is mutable.
 */
final class PagedTable extends Table {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private static final int RANGE_OVERHEAD_BYTES = 128;

  /** The keys from {@code startKey} to the next range. {@code entries} is null if it is missing. */
  private static final class KeyRange {
    final ByteString startKey;
    final @Nullable BTree entries;
    volatile long accessOrder;

    KeyRange(ByteString startKey, @Nullable BTree entries, long accessOrder) {
      this.startKey = startKey;
      this.entries = entries;
      this.accessOrder = accessOrder;
    }

    long getEncodedBytes() {
      return entries == null ? 0 : entries.getEncodedBytes();
    }
  }

  interface RangeVisitor {
    /** An empty {@code endKey} is no bound. */
    void visitRange(ByteString startKey, ByteString endKey, ByteString run);
  }

  private final List<KeyRange> ranges;

  /** Shared by the versions of one cell. */
  private final AtomicLong accessCount;

  private final long missingBytes;
  private final int missingRangeCount;
  private final long residentBytes;
  private final long heapBytes;

  private PagedTable(List<KeyRange> ranges, long missingBytes, AtomicLong accessCount) {
    this.ranges = ranges;
    this.accessCount = accessCount;
    int missingCount = 0;
    long residentSum = 0;
    long heapSum = 0;
    for (KeyRange range : ranges) {
      missingCount += range.entries == null ? 1 : 0;
      residentSum += range.getEncodedBytes();
      heapSum +=
          RANGE_OVERHEAD_BYTES
              + range.startKey.size()
              + (range.entries == null ? 0 : range.entries.getHeapBytes());
    }
    this.missingBytes = missingBytes;
    this.missingRangeCount = missingCount;
    this.residentBytes = residentSum;
    this.heapBytes = heapSum;
  }

  /** Returns a table of {@code totalBytes} that has only the system keys of {@code tree}. */
  static PagedTable selectSystemKeys(BTree tree, long totalBytes) {
    BTree system = tree.selectRange(ByteString.EMPTY, SystemKeys.FIRST_APPLICATION_KEY);
    return new PagedTable(
        List.of(
            new KeyRange(ByteString.EMPTY, system, 0),
            new KeyRange(SystemKeys.FIRST_APPLICATION_KEY, null, 0)),
        totalBytes - system.getEncodedBytes(),
        new AtomicLong());
  }

  @Override
  public long getEncodedBytes() {
    return residentBytes + missingBytes;
  }

  @Override
  public boolean isComplete() {
    return missingRangeCount == 0;
  }

  @Override
  public long countEvictableBytes() {
    return residentBytes - ranges.getFirst().getEncodedBytes();
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return accessRange(findRangeIndex(key), key).get(key);
  }

  /**
   * While a range is missing, a scan that starts at a system key ends after the last system key.
   * The runtime scans system keys by prefix on the event loop, where it cannot wait for a load.
   */
  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
    if (!isComplete() && SystemKeys.isSystemKey(fromKey)) {
      return getSystemTree().scanFrom(fromKey);
    }
    return new AbstractIterator<>() {
      private int nextIndex = findRangeIndex(fromKey);
      private Iterator<Map.Entry<ByteString, ByteString>> entries = Collections.emptyIterator();

      @Override
      protected Map.@Nullable Entry<ByteString, ByteString> computeNext() {
        while (!entries.hasNext() && nextIndex < ranges.size()) {
          ByteString key = selectHigherKey(fromKey, ranges.get(nextIndex).startKey);
          entries = accessRange(nextIndex++, key).scanFrom(key);
        }
        return entries.hasNext() ? entries.next() : endOfData();
      }
    };
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
    return new AbstractIterator<>() {
      private int nextIndex = findRangeIndex(toKey);
      private ByteString bound = toKey;
      private Iterator<Map.Entry<ByteString, ByteString>> entries = Collections.emptyIterator();

      @Override
      protected Map.@Nullable Entry<ByteString, ByteString> computeNext() {
        for (; !entries.hasNext() && nextIndex >= 0; nextIndex--) {
          ByteString startKey = ranges.get(nextIndex).startKey;
          if (!startKey.equals(bound)) {
            entries =
                accessRange(nextIndex, selectHigherKey(startKey, approximatePredecessor(bound)))
                    .scanBefore(bound);
            bound = startKey;
          }
        }
        return entries.hasNext() ? entries.next() : endOfData();
      }
    };
  }

  @Override
  public ExecutionResult checkWrites(ExecutionResult result) {
    if (!isComplete() && !result.mutations().containsKey(SystemKeys.RANGE_TOMBSTONE)) {
      for (ByteString key : result.mutations().keySet()) {
        if (ranges.get(findRangeIndex(key)).entries == null) {
          return PageMisses.buildFailure(key);
        }
      }
    }
    return result;
  }

  /**
   * Returns this table with the missing keys from {@code startKey} to before {@code endKey} taken
   * from {@code page}. An empty {@code endKey} is no bound.
   */
  PagedTable addPage(BTree page, ByteString startKey, ByteString endKey) {
    List<KeyRange> filled = new ArrayList<>(ranges.size() + 2);
    long addedBytes = 0;
    for (int index = 0; index < ranges.size(); index++) {
      KeyRange range = ranges.get(index);
      ByteString fromKey = selectHigherKey(range.startKey, startKey);
      ByteString rangeEndKey = getEndKey(index);
      ByteString toKey = !endKey.isEmpty() && isBelow(endKey, rangeEndKey) ? endKey : rangeEndKey;
      if (range.entries != null || !isBelow(fromKey, toKey)) {
        filled.add(range);
        continue;
      }
      if (!fromKey.equals(range.startKey)) {
        filled.add(range);
      }
      BTree entries = page.selectRange(fromKey, toKey);
      addedBytes += entries.getEncodedBytes();
      filled.add(new KeyRange(copyKey(fromKey), entries, accessCount.incrementAndGet()));
      if (!toKey.equals(rangeEndKey)) {
        filled.add(new KeyRange(copyKey(toKey), null, 0));
      }
    }
    return new PagedTable(filled, missingBytes - addedBytes, accessCount);
  }

  /**
   * Returns this table with the ranges that were loaded into {@code previous}, the preceding
   * version, while this one was being computed.
   */
  PagedTable adoptPages(PagedTable previous) {
    if (ranges.size() == previous.ranges.size()
        && missingRangeCount == previous.missingRangeCount) {
      return this;
    }
    PagedTable table = this;
    for (int index = 1; index < previous.ranges.size(); index++) {
      KeyRange range = previous.ranges.get(index);
      if (range.entries != null && ranges.get(findRangeIndex(range.startKey)).entries == null) {
        table = table.addPage(range.entries, range.startKey, previous.getEndKey(index));
      }
    }
    return table;
  }

  @Override
  Table evictPages() {
    List<KeyRange> byAccess = new ArrayList<>(ranges.subList(1, ranges.size()));
    // Sort a copy of the access order, which workers may change meanwhile.
    byAccess.replaceAll(range -> new KeyRange(range.startKey, range.entries, range.accessOrder));
    byAccess.sort(Comparator.comparingLong(range -> range.accessOrder));
    List<KeyRange> updated = new ArrayList<>(ranges);
    long evictedBytes = 0;
    for (KeyRange range : byAccess) {
      if (2 * evictedBytes < countEvictableBytes()) {
        evictedBytes += range.getEncodedBytes();
        updated.set(findRangeIndex(range.startKey), new KeyRange(range.startKey, null, 0));
      }
    }
    List<KeyRange> coalesced = new ArrayList<>();
    for (KeyRange range : updated) {
      if (range.entries != null || coalesced.getLast().entries != null) {
        coalesced.add(range);
      }
    }
    return new PagedTable(coalesced, missingBytes + evictedBytes, accessCount);
  }

  @Override
  Table applyRun(ByteString run) {
    if (run.isEmpty()) {
      return this;
    }
    if (SortedRun.containsRangeTombstone(run)) {
      return getSystemTree().applyRun(run);
    }
    List<KeyRange> updated = new ArrayList<>(ranges);
    for (SortedRun.Cursor cursor = SortedRun.openCursor(run); cursor.hasEntry(); ) {
      int startOffset = run.size() - cursor.getRemainingBytes();
      ByteString key = cursor.getMutation().getKey();
      int index = findRangeIndex(key);
      if (index + 1 < ranges.size()) {
        cursor.advanceTo(SortedRun.encodeBound(getEndKey(index)));
      } else {
        cursor.advanceToEnd();
      }
      BTree entries =
          accessRange(index, key)
              .applyRun(run.substring(startOffset, run.size() - cursor.getRemainingBytes()));
      updated.set(index, new KeyRange(ranges.get(index).startKey, entries, accessCount.get()));
    }
    return new PagedTable(updated, missingBytes, accessCount);
  }

  @Override
  long countBytes(ByteString fromKey, ByteString toKey) {
    checkArgument(
        KEY_ORDER.compare(toKey, SystemKeys.FIRST_APPLICATION_KEY) <= 0,
        "toKey=%s is not a system key",
        toKey);
    return getSystemTree().countBytes(fromKey, toKey);
  }

  @Override
  long getHeapBytes() {
    return heapBytes;
  }

  @Override
  long countUnsharedBytes(Table previous) {
    long byteCount = (long) Integer.BYTES * ranges.size();
    for (KeyRange range : ranges) {
      if (range.entries != null) {
        byteCount +=
            range.entries.countUnsharedBytes(
                previous instanceof PagedTable paged ? paged.findTree(range.startKey) : previous);
      }
    }
    return byteCount;
  }

  @Override
  Map.@Nullable Entry<ByteString, ByteString> findCeiling(ByteString key) {
    Iterator<Map.Entry<ByteString, ByteString>> entries = scanFrom(key);
    return entries.hasNext() ? entries.next() : null;
  }

  @Override
  Table removeBelow(ByteString key) {
    return BTree.EMPTY.applyRun(toRun()).removeBelow(key);
  }

  @Override
  ByteString toRun() {
    List<ByteString> runs = new ArrayList<>(ranges.size());
    for (int index = 0; index < ranges.size(); index++) {
      runs.add(accessRange(index, ranges.get(index).startKey).toRun());
    }
    return ByteString.copyFrom(runs);
  }

  /** Visits the resident ranges in key order, without changing their access order. */
  void visitResidentRanges(RangeVisitor visitor) {
    for (int index = 0; index < ranges.size(); index++) {
      KeyRange range = ranges.get(index);
      if (range.entries != null) {
        visitor.visitRange(range.startKey, getEndKey(index), range.entries.toRun());
      }
    }
  }

  BTree getSystemTree() {
    return findTree(ByteString.EMPTY);
  }

  /** Returns the resident entries of the range with {@code key}. */
  private BTree findTree(ByteString key) {
    BTree entries = ranges.get(findRangeIndex(key)).entries;
    return entries == null ? BTree.EMPTY : entries;
  }

  /** {@code key} is the key of the range at {@code index} to load if that range is missing. */
  private BTree accessRange(int index, ByteString key) {
    KeyRange range = ranges.get(index);
    if (range.entries == null) {
      throw new MissingPageError(key);
    }
    if (range.accessOrder != accessCount.get()) {
      range.accessOrder = accessCount.incrementAndGet();
    }
    return range.entries;
  }

  private int findRangeIndex(ByteString key) {
    int index =
        Collections.binarySearch(Lists.transform(ranges, range -> range.startKey), key, KEY_ORDER);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns an empty key for the last range. */
  private ByteString getEndKey(int index) {
    return index + 1 < ranges.size() ? ranges.get(index + 1).startKey : ByteString.EMPTY;
  }

  private static boolean isBelow(ByteString key, ByteString endKey) {
    return endKey.isEmpty() || KEY_ORDER.compare(key, endKey) < 0;
  }

  private static ByteString selectHigherKey(ByteString first, ByteString second) {
    return KEY_ORDER.compare(first, second) >= 0 ? first : second;
  }

  /** A parsed key may share the array of a whole block. */
  private static ByteString copyKey(ByteString key) {
    return ByteString.copyFrom(key.toByteArray());
  }

  /**
   * Returns a key below the nonempty {@code key}, and above nearly all others that are below it.
   */
  private static ByteString approximatePredecessor(ByteString key) {
    int lastIndex = key.size() - 1;
    if (key.byteAt(lastIndex) == 0) {
      return key.substring(0, lastIndex);
    }
    byte[] predecessor = Arrays.copyOf(key.toByteArray(), key.size() + Long.BYTES);
    predecessor[lastIndex]--;
    Arrays.fill(predecessor, key.size(), predecessor.length, (byte) 0xFF);
    return ByteString.copyFrom(predecessor);
  }
}
