package io.cellfleet.core.cell.execution;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.PageMisses;
import java.util.Optional;

/**
 * Decides what to load for a call on a large cell that is only partly resident. The call ends
 * without effect at the first missing key, and runs again after the load.
 */
final class PageCheck {
  /** A call that misses more often probably scans the cell, and one large read is then faster. */
  private static final int MAX_PAGE_LOADS = 4;

  /** Each load delays the commands behind it, so a longer queue needs all pages. */
  private static final int MAX_WAITING_COMMANDS = 16;

  private PageCheck() {}

  /** Returns whether all pages must be loaded before {@code request} runs on {@code state}. */
  static boolean lacksRequiredPages(CellRequest request, CellState state) {
    return !state.data().isComplete()
        && (request.getRestore() || request.hasRestoreStep() || request.hasInspection());
  }

  /** Returns the missing key that a command with {@code outcome} has read or would write. */
  static Optional<ByteString> findMissingKey(CommandOutcome outcome, CellState state) {
    return switch (outcome) {
      case CommandOutcome.Observation observation ->
          PageMisses.findMissingKey(observation.result());
      case CommandOutcome.Unevaluated(ExecutionResult result) ->
          PageMisses.findMissingKey(state.data().checkWrites(result));
      default -> Optional.empty();
    };
  }

  /** Returns {@code missingKey} to load only its page, or nothing to load all pages. */
  static Optional<ByteString> selectPage(ByteString missingKey, int loadCount, int waitingCount) {
    return loadCount < MAX_PAGE_LOADS && waitingCount <= MAX_WAITING_COMMANDS
        ? Optional.of(missingKey)
        : Optional.empty();
  }
}
