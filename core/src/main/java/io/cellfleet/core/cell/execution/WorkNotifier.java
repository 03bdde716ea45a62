package io.cellfleet.core.cell.execution;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.InconsistentCellException;
import io.cellfleet.core.storage.state.RestoreSteps;
import java.util.ArrayList;
import java.util.List;

/**
 * Announces each appended change that leaves its cell with work that is due at once, so that the
 * first step of that work can share the change's commit. Work that misses its announcement is found
 * by the periodic check of the wakeup indexes.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class WorkNotifier {
  /** Is called before {@code change}, which leads to {@code state}, has committed. */
  public interface Listener {
    void onChange(CellId cell, CellChange change, CellState state);
  }

  private final List<Listener> listeners = new ArrayList<>();

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  void announceChange(CellId cell, CellChange change, CellState state) {
    try {
      if (state.wakeupDateSeconds() == CellState.IMMEDIATE_WAKEUP
          && !RestoreSteps.isLocked(state.data())) {
        listeners.forEach(listener -> listener.onChange(cell, change, state));
      }
    } catch (InconsistentCellException _) {
      // The cell is due, so its next wakeup reports and repairs this.
    }
  }
}
