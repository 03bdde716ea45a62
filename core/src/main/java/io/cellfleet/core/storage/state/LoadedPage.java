package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;

/** The decoded entries of one key range of a cell, which may be all of its keys. Immutable. */
public final class LoadedPage {
  private final CellState state;
  private final BTree entries;
  private final ByteString startKey;
  private final ByteString endKey;
  private final long cellBytes;

  /** Decodes the merge of all of a cell's changes in one key range. Call on a worker. */
  public LoadedPage(CellChange page) {
    entries = BTree.EMPTY.applyRun(page.getData());
    state =
        CellState.EMPTY.applyChange(
            page.toBuilder().clearPageStartKey().clearPageEndKey().clearData().build());
    startKey = page.getPageStartKey();
    endKey = page.getPageEndKey();
    cellBytes = page.getDataBytes();
  }

  /**
   * Returns whether {@link #toState} can be called. The limit of a cell's size needs its exact
   * size, so a part of a cell suffices only if its latest change has recorded that.
   */
  public boolean isSufficientForState() {
    return startKey.isEmpty() && (endKey.isEmpty() || cellBytes > 0);
  }

  /** Returns the cell with only this page resident. */
  public CellState toState() {
    return state.withData(
        endKey.isEmpty()
            ? entries
            : PagedTable.selectSystemKeys(entries, cellBytes).addPage(entries, startKey, endKey));
  }

  /**
   * Returns {@code version} with this page's entries in place of its missing ones. The page must
   * not be older than their eviction, or follow a deletion of the cell after {@code version}.
   */
  public CellState addTo(CellState version) {
    return version.data() instanceof PagedTable table && !table.isComplete()
        ? version.withData(table.addPage(entries, startKey, endKey))
        : version;
  }
}
