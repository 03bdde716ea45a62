package io.cellfleet.faults;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Replaces;

/** Lets a version without {@link RecordingCell} start after one with it. */
@Cell("recording-removal")
@Replaces("recording")
record RecordingRemovalCell(CellContext context) {
  @Command
  public void deleteCell() {
    context.deleteCell();
  }
}
