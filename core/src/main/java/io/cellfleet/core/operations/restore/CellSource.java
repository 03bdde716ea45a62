package io.cellfleet.core.operations.restore;

import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.function.BiConsumer;

/** The cells in a bucket. */
public interface CellSource {
  /**
   * Passes each cell to {@code handler}, with every write that was acknowledged before the call.
   * The calls of {@code handler} do not overlap, and end before this method returns.
   */
  void scanCells(BiConsumer<CellId, CellState> handler);
}
