package io.cellfleet.core.storage.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Cuts a large change into pages, so that a key can be loaded without the rest of its cell.
 *
 * <p>A page is a {@link CellChange} with the versions of the whole change, and the entries of one
 * key range. The pages of a change cover all keys. The first page has the idempotency records, the
 * wakeup date and every system key.
 */
public final class CellPages {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private CellPages() {}

  /** Returns whether {@code change} covers only a part of its cell's keys. */
  public static boolean isPage(CellChange change) {
    return !change.getPageStartKey().isEmpty() || !change.getPageEndKey().isEmpty();
  }

  /** Returns whether a change or a cell with {@code dataBytes} is cut into pages. */
  public static boolean exceedsPageSize(long dataBytes, int pageBytes) {
    return dataBytes > 2L * pageBytes;
  }

  /**
   * Returns the pages of {@code change} in key order, or only {@code change} if it is small. A page
   * exceeds {@code pageBytes} only if it is the first one or has a single entry.
   */
  public static List<CellChange> cutIntoPages(CellChange change, int pageBytes) {
    ByteString data = change.getData();
    if (!exceedsPageSize(data.size(), pageBytes)) {
      return List.of(change);
    }
    SortedRun.Cursor cursor = SortedRun.openCursor(data);
    CellChange.Builder page =
        change.toBuilder().setPageDeletesCell(CellChanges.deletesCell(change));
    if (change.getPreviousVersion() == 0 && !cursor.containsDeletion()) {
      page.setDataBytes(data.size());
    }
    List<CellChange> pages = new ArrayList<>();
    int startOffset = 0;
    cursor.advanceTo(SortedRun.encodeBound(SystemKeys.FIRST_APPLICATION_KEY));
    for (; cursor.hasEntry(); cursor.advance()) {
      int offset = data.size() - cursor.getRemainingBytes();
      if (offset + cursor.getEntryBytes() - startOffset > pageBytes) {
        // The key is copied, because an index retains it.
        ByteString key = ByteString.copyFrom(cursor.getMutation().getKey().toByteArray());
        pages.add(page.setPageEndKey(key).setData(data.substring(startOffset, offset)).build());
        page.setPageStartKey(key).clearReplies().clearKeyEntries().clearWakeupDateSeconds();
        startOffset = offset;
      }
    }
    if (pages.isEmpty()) {
      return List.of(change);
    }
    pages.add(page.clearPageEndKey().setData(data.substring(startOffset)).build());
    return pages;
  }

  /**
   * Returns {@code changes} with the consecutive pages of each change joined.
   *
   * @throws IllegalStateException if a page is missing
   */
  public static List<CellChange> joinPages(List<CellChange> changes) {
    List<CellChange> joined = new ArrayList<>(changes.size());
    for (int index = 0; index < changes.size(); index++) {
      CellChange first = changes.get(index);
      if (!isPage(first)) {
        joined.add(first);
        continue;
      }
      checkNextPage(first, first, ByteString.EMPTY);
      List<ByteString> runs = new ArrayList<>(List.of(first.getData()));
      for (ByteString endKey = first.getPageEndKey(); !endKey.isEmpty(); ) {
        checkState(++index < changes.size(), "Cell %s lacks its last page", CellId.of(first));
        CellChange page = changes.get(index);
        checkNextPage(first, page, endKey);
        runs.add(page.getData());
        endKey = page.getPageEndKey();
      }
      joined.add(
          first.toBuilder()
              .clearPageEndKey()
              .clearPageDeletesCell()
              .setData(SortedRun.concatenate(runs))
              .build());
    }
    return joined;
  }

  /**
   * Merges consecutive changes of one cell, oldest first, of which each is whole or the page with
   * one common key. The result covers the keys that all of them cover. It is absent if {@link
   * CellChanges#mergeByCell} omits the cell.
   */
  public static Optional<CellChange> mergePages(List<CellChange> changes, long horizonDateSeconds) {
    List<ByteString> startKeys = new ArrayList<>(List.of(ByteString.EMPTY));
    changes.forEach(change -> startKeys.add(change.getPageStartKey()));
    ByteString startKey = Collections.max(startKeys, KEY_ORDER);
    ByteString endKey =
        changes.stream()
            .map(CellChange::getPageEndKey)
            .filter(key -> !key.isEmpty())
            .min(KEY_ORDER)
            .orElse(ByteString.EMPTY);
    List<CellChange> selected =
        changes.stream().map(change -> selectRange(change, startKey, endKey)).toList();
    return CellChanges.mergeByCell(selected, horizonDateSeconds).stream()
        .findFirst()
        .map(merged ->
            merged.toBuilder()
                .setPageStartKey(startKey)
                .setPageEndKey(endKey)
                .setData(SortedRun.selectRange(merged.getData(), startKey, endKey))
                .build());
  }

  /** Keeps the range tombstone, although it is below a nonempty {@code startKey}. */
  private static CellChange selectRange(CellChange change, ByteString startKey, ByteString endKey) {
    ByteString data = SortedRun.selectRange(change.getData(), startKey, endKey);
    if (!startKey.isEmpty() && (change.getPageDeletesCell() || CellChanges.deletesCell(change))) {
      data = SortedRun.concatenate(List.of(SortedRun.RANGE_TOMBSTONE_RUN, data));
    }
    return change.toBuilder()
        .clearPageStartKey()
        .clearPageEndKey()
        .clearPageDeletesCell()
        .setData(data)
        .build();
  }

  private static void checkNextPage(CellChange first, CellChange page, ByteString startKey) {
    checkState(
        CellId.of(page).equals(CellId.of(first))
            && page.getVersion() == first.getVersion()
            && page.getPageStartKey().equals(startKey),
        "Cell %s lacks a page of version=%s",
        CellId.of(first),
        first.getVersion());
  }
}
