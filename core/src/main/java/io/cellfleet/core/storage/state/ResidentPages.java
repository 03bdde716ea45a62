package io.cellfleet.core.storage.state;

import static java.util.Objects.requireNonNull;

import io.cellfleet.core.proto.CellChange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Encodes the resident part of a cell for a handoff. Call on a worker. */
public final class ResidentPages {
  private ResidentPages() {}

  /** Returns one whole change if {@code state} is complete, and else a page per resident range. */
  public static List<CellChange> encodeState(CellId id, CellState state) {
    if (!(state.data() instanceof PagedTable table) || table.isComplete()) {
      return List.of(state.toChange(id));
    }
    CellChange.Builder page =
        state.withData(BTree.EMPTY).toChange(id).toBuilder().setDataBytes(table.getEncodedBytes());
    List<CellChange> pages = new ArrayList<>();
    table.visitResidentRanges((startKey, endKey, run) -> {
      pages.add(page.setPageStartKey(startKey).setPageEndKey(endKey).setData(run).build());
      page.clearReplies();
    });
    return pages;
  }

  /** Decodes the concatenated results of {@link #encodeState}. */
  public static Map<CellId, CellState> decodeStates(List<CellChange> changes) {
    Map<CellId, CellState> states = new LinkedHashMap<>();
    for (CellChange change : changes) {
      CellId id = CellId.of(change);
      if (!CellPages.isPage(change)) {
        states.put(id, CellState.EMPTY.applyChange(change));
      } else if (change.getPageStartKey().isEmpty()) {
        states.put(id, new LoadedPage(change).toState());
      } else {
        states.put(id, new LoadedPage(change).addTo(requireNonNull(states.get(id))));
      }
    }
    return states;
  }
}
