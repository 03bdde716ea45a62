package io.cellfleet.core.storage.state;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table that is wholly resident: a copy-on-write B+ tree whose leaves are {@link SortedRun}
 * pages.
 *
 * <p>A write copies one page and its ancestors, so it costs about the same in a 20 MB cell as in a
 * small one. There is no object per entry, so the heap size is close to the encoded size. Deletions
 * remove empty nodes and do not rebalance.
 */
final class BTree extends Table {
  private static final int MAX_PAGE_BYTES = 4096;
  private static final int MAX_CHILDREN = 32;
  private static final int NODE_OVERHEAD_BYTES = 64;
  private static final BTree[] NO_CHILDREN = {};

  static final BTree EMPTY = new BTree(new byte[0]);

  /** A leaf's entries. A branch shares its first leaf's page, which gives it its lowest key. */
  private final byte[] page;

  /**
   * The first 8 bytes of the lowest key, so that a search avoids a CPU cache miss on {@link #page}.
   */
  private final long keyPrefix;

  private final BTree[] children;
  private final long encodedBytes;
  private final int nodeCount;

  private BTree(byte[] page) {
    this.page = page;
    this.keyPrefix = page.length == 0 ? 0 : SortedRun.readKeyPrefix(page, 0);
    this.children = NO_CHILDREN;
    this.encodedBytes = page.length;
    this.nodeCount = page.length == 0 ? 0 : 1;
  }

  private BTree(List<BTree> children) {
    this.page = children.getFirst().page;
    this.keyPrefix = children.getFirst().keyPrefix;
    this.children = children.toArray(NO_CHILDREN);
    long byteSum = 0;
    int nodeSum = 1;
    for (BTree child : children) {
      byteSum += child.encodedBytes;
      nodeSum += child.nodeCount;
    }
    this.encodedBytes = byteSum;
    this.nodeCount = nodeSum;
  }

  @Override
  public long getEncodedBytes() {
    return encodedBytes;
  }

  @Override
  public boolean isComplete() {
    return true;
  }

  @Override
  public long countEvictableBytes() {
    return encodedBytes - countBytes(ByteString.EMPTY, SystemKeys.FIRST_APPLICATION_KEY);
  }

  @Override
  public ExecutionResult checkWrites(ExecutionResult result) {
    return result;
  }

  /** A tree has no access order, so this evicts all of its evictable bytes. */
  @Override
  Table evictPages() {
    return PagedTable.selectSystemKeys(this, encodedBytes);
  }

  /** Returns the entries from {@code fromKey} to before {@code toKey}, which may be empty. */
  BTree selectRange(ByteString fromKey, ByteString toKey) {
    BTree selected = removeBelow(fromKey);
    return toKey.isEmpty() ? selected : selected.retainBelow(SortedRun.encodeBound(toKey));
  }

  @Override
  long countBytes(ByteString fromKey, ByteString toKey) {
    return countBytesBelow(SortedRun.encodeBound(toKey))
        - countBytesBelow(SortedRun.encodeBound(fromKey));
  }

  private long countBytesBelow(byte[] bound) {
    if (children.length == 0) {
      return seek(bound).getOffset();
    }
    int boundIndex = findChildIndex(new SortedRun.Cursor(bound));
    long byteCount = children[boundIndex].countBytesBelow(bound);
    for (int index = 0; index < boundIndex; index++) {
      byteCount += children[index].encodedBytes;
    }
    return byteCount;
  }

  @Override
  long getHeapBytes() {
    return encodedBytes + (long) nodeCount * NODE_OVERHEAD_BYTES;
  }

  @Override
  long countUnsharedBytes(Table previous) {
    BTree tree =
        switch (previous) {
          case BTree whole -> whole;
          case PagedTable paged -> paged.getSystemTree();
        };
    return countUnsharedBytes(tree, computeHeight() - tree.computeHeight());
  }

  @SuppressWarnings("ReferenceEquality") // Versions share nodes.
  private long countUnsharedBytes(BTree previous, int extraHeight) {
    if (extraHeight < 0) {
      return countUnsharedBytes(previous.findChildFor(this), extraHeight + 1);
    }
    if (this == previous) {
      return 0;
    }
    if (children.length == 0) {
      return getHeapBytes();
    }
    long byteCount = NODE_OVERHEAD_BYTES;
    for (int index = 0; index < children.length; index++) {
      BTree child = children[index];
      if (extraHeight > 0) {
        byteCount += child.countUnsharedBytes(previous, extraHeight - 1);
      } else if (index >= previous.children.length || child != previous.children[index]) {
        byteCount += child.countUnsharedBytes(previous.findChildFor(child), 0);
      }
    }
    return byteCount;
  }

  private BTree findChildFor(BTree other) {
    return children[other.page.length == 0 ? 0 : findChildIndex(new SortedRun.Cursor(other.page))];
  }

  private int computeHeight() {
    return children.length == 0 ? 0 : 1 + children[0].computeHeight();
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    Map.Entry<ByteString, ByteString> entry = findCeiling(key);
    return entry != null && entry.getKey().equals(key) ? entry.getValue() : null;
  }

  @Override
  Map.@Nullable Entry<ByteString, ByteString> findCeiling(ByteString key) {
    SortedRun.Cursor cursor = seek(SortedRun.encodeBound(key));
    return cursor.hasEntry() ? cursor.getEntry() : null;
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
    return new AbstractIterator<>() {
      private SortedRun.Cursor cursor = seek(SortedRun.encodeBound(fromKey));

      @Override
      protected Map.@Nullable Entry<ByteString, ByteString> computeNext() {
        if (!cursor.hasEntry()) {
          return endOfData();
        }
        Map.Entry<ByteString, ByteString> entry = cursor.getEntry();
        cursor.advance();
        if (!cursor.hasEntry()) {
          ByteString successorKey = entry.getKey().concat(ByteString.copyFrom(new byte[1]));
          cursor = seek(SortedRun.encodeBound(successorKey));
        }
        return entry;
      }
    };
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
    return new AbstractIterator<>() {
      private ByteString bound = toKey;
      private List<Map.Entry<ByteString, ByteString>> remaining = List.of();

      @Override
      protected Map.@Nullable Entry<ByteString, ByteString> computeNext() {
        if (remaining.isEmpty()) {
          remaining = listLastPageBelow(SortedRun.encodeBound(bound));
          if (remaining.isEmpty()) {
            return endOfData();
          }
          bound = remaining.getFirst().getKey();
        }
        return remaining.removeLast();
      }
    };
  }

  /** Returns the entries below {@code bound} of the last page that has any, in ascending order. */
  private List<Map.Entry<ByteString, ByteString>> listLastPageBelow(byte[] bound) {
    if (children.length == 0) {
      List<Map.Entry<ByteString, ByteString>> entries = new ArrayList<>();
      int endOffset = seek(bound).getOffset();
      for (var cursor = new SortedRun.Cursor(page);
          cursor.getOffset() < endOffset;
          cursor.advance()) {
        entries.add(cursor.getEntry());
      }
      return entries;
    }
    int index = findChildIndex(new SortedRun.Cursor(bound));
    List<Map.Entry<ByteString, ByteString>> entries = children[index].listLastPageBelow(bound);
    return entries.isEmpty() && index > 0 ? children[index - 1].listLastPageBelow(bound) : entries;
  }

  /** Returns a cursor, within one page, at the first entry that is not below {@code bound}. */
  private SortedRun.Cursor seek(byte[] bound) {
    if (children.length == 0) {
      var cursor = new SortedRun.Cursor(page);
      cursor.advanceTo(bound);
      return cursor;
    }
    int index = findChildIndex(new SortedRun.Cursor(bound));
    SortedRun.Cursor cursor = children[index].seek(bound);
    return cursor.hasEntry() || index + 1 == children.length
        ? cursor
        : new SortedRun.Cursor(children[index + 1].page);
  }

  /** Returns the index of the child whose key range holds the cursor's key. */
  private int findChildIndex(SortedRun.Cursor cursor) {
    long prefix = cursor.getKeyPrefix();
    int low = 0;
    int high = children.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      int order = Long.compareUnsigned(prefix, children[middle].keyPrefix);
      if (order > 0 || (order == 0 && cursor.compareKey(children[middle].page, 0) >= 0)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  @Override
  BTree applyRun(ByteString run) {
    if (run.isEmpty()) {
      return this;
    }

    BTree base =
        SortedRun.containsRangeTombstone(run)
            ? retainBelow(SortedRun.encodeBound(SystemKeys.RANGE_TOMBSTONE))
            : this;
    List<BTree> level = base.applyMutations(SortedRun.openCursor(run));
    while (level.size() > 1) {
      level = groupNodes(level);
    }
    BTree root = level.isEmpty() ? EMPTY : level.getFirst();
    while (root.children.length == 1) {
      root = root.children[0];
    }
    return root;
  }

  /** Returns the zero or more nodes of this node's height that replace it. */
  private List<BTree> applyMutations(SortedRun.Cursor mutations) {
    if (children.length == 0 && page.length > MAX_PAGE_BYTES) {
      // This page is one large entry, which a write to an adjacent key must not copy.
      List<BTree> leaves = new ArrayList<>(EMPTY.applyMutations(mutations.advanceTo(page)));
      if (!mutations.hasEntry() || mutations.compareKey(page, 0) != 0) {
        leaves.add(this);
      }
      leaves.addAll(EMPTY.applyMutations(mutations));
      return leaves;
    }
    if (children.length == 0) {
      return splitIntoLeaves(
          page.length == 0 && !mutations.containsDeletion()
              ? mutations
              : SortedRun.openCursor(
                  SortedRun.merge(new SortedRun.Cursor(page), mutations, false)));
    }
    List<BTree> current = Arrays.asList(children);
    List<BTree> updated = new ArrayList<>(children.length + 1);
    int copiedCount = 0;
    while (mutations.hasEntry() && copiedCount < children.length) {
      int index = findChildIndex(mutations);
      updated.addAll(current.subList(copiedCount, index));
      copiedCount = index + 1;
      updated.addAll(
          children[index].applyMutations(
              copiedCount < children.length
                  ? mutations.advanceTo(children[copiedCount].page)
                  : mutations));
    }
    updated.addAll(current.subList(copiedCount, children.length));
    return groupNodes(updated);
  }

  /** Cuts an oversized run into half-full pages. A large entry gets a page of its own. */
  private static List<BTree> splitIntoLeaves(SortedRun.Cursor cursor) {
    if (cursor.hasEntry() && cursor.getRemainingBytes() <= MAX_PAGE_BYTES) {
      int startOffset = cursor.getOffset();
      cursor.advanceToEnd();
      return List.of(new BTree(cursor.extractFrom(startOffset)));
    }
    List<BTree> leaves = new ArrayList<>();
    while (cursor.hasEntry()) {
      int startOffset = cursor.getOffset();
      do {
        cursor.advance();
      } while (cursor.hasEntry()
          && cursor.getOffset() + cursor.getEntryBytes() - startOffset <= MAX_PAGE_BYTES * 2 / 3);
      leaves.add(new BTree(cursor.extractFrom(startOffset)));
    }
    return leaves;
  }

  private static List<BTree> groupNodes(List<BTree> nodes) {
    if (nodes.size() <= MAX_CHILDREN) {
      return nodes.isEmpty() ? List.of() : List.of(new BTree(nodes));
    }
    int groupSize = Math.ceilDiv(nodes.size(), Math.ceilDiv(nodes.size(), MAX_CHILDREN));
    return Lists.partition(nodes, groupSize).stream().map(BTree::new).toList();
  }

  @Override
  BTree removeBelow(ByteString key) {
    return encodedBytes == 0 ? this : removeBelowBound(SortedRun.encodeBound(key));
  }

  private BTree removeBelowBound(byte[] bound) {
    var boundCursor = new SortedRun.Cursor(bound);
    if (boundCursor.compareKey(page, 0) <= 0) {
      return this;
    }
    if (children.length == 0) {
      SortedRun.Cursor cursor = seek(bound);
      return cursor.hasEntry()
          ? new BTree(Arrays.copyOfRange(page, cursor.getOffset(), page.length))
          : EMPTY;
    }
    List<BTree> remaining =
        new ArrayList<>(
            Arrays.asList(children).subList(findChildIndex(boundCursor), children.length));
    BTree first = remaining.removeFirst().removeBelowBound(bound);
    if (first.encodedBytes > 0) {
      remaining.addFirst(first);
    }
    return remaining.isEmpty() ? EMPTY : new BTree(remaining);
  }

  private BTree retainBelow(byte[] bound) {
    if (children.length == 0) {
      return new BTree(Arrays.copyOf(page, seek(bound).getOffset()));
    }
    int index = findChildIndex(new SortedRun.Cursor(bound));
    List<BTree> remaining = new ArrayList<>(Arrays.asList(children).subList(0, index));
    BTree last = children[index].retainBelow(bound);
    if (last.encodedBytes > 0) {
      remaining.add(last);
    }
    return remaining.isEmpty() ? EMPTY : new BTree(remaining);
  }

  @Override
  ByteString toRun() {
    return children.length == 0
        ? UnsafeByteOperations.unsafeWrap(page)
        : ByteString.copyFrom(Arrays.stream(children).map(BTree::toRun).toList());
  }
}
