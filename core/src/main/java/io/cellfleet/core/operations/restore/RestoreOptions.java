package io.cellfleet.core.operations.restore;

import io.cellfleet.core.storage.state.CellId;
import java.util.function.Predicate;

/**
 * What the operator has asked for.
 *
 * @param filter matches the cells to restore
 * @param filterText the arguments that define {@code filter}, in a canonical form
 * @param deleteNewer whether the matching cells that the backup lacks are selected too, and deleted
 * @param allowExternalEffects whether messages may cross the boundary of the selection, and
 *     selected cells may have tasks
 */
public record RestoreOptions(
    String backupName,
    Predicate<CellId> filter,
    String filterText,
    boolean deleteNewer,
    boolean allowExternalEffects) {
  /** The {@link #filterText} of a filter that matches every cell. */
  public static final String ALL_CELLS = "--all";

  /** Returns whether no cell of the backup or of the fleet is outside the selection. */
  boolean selectsEveryCell() {
    return deleteNewer && filterText.equals(ALL_CELLS);
  }
}
