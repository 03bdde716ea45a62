package io.cellfleet.core.cell.execution;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.VersionSet;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.EquivalentVersions;
import java.util.Optional;

/** Evaluates a request's {@code If-Match} and {@code If-None-Match} on one state of its cell. */
public final class PreconditionCheck {
  private PreconditionCheck() {}

  /** Returns the result of {@code request} if its method must not run on {@code state}. */
  public static Optional<ExecutionResult> findFailure(CellRequest request, CellState state) {
    Precondition precondition = request.getPrecondition();
    if (precondition.hasIfMatch() && !matchesState(precondition.getIfMatch(), state)) {
      return Optional.of(buildFailure(describeMismatch(precondition.getIfMatch(), state)));
    }
    if (precondition.hasIfNoneMatch() && matchesState(precondition.getIfNoneMatch(), state)) {
      return Optional.of(
          buildFailure(
              "If-None-Match matches the cell, which has version %d".formatted(state.version())));
    }
    return Optional.empty();
  }

  private static boolean matchesState(VersionSet tags, CellState state) {
    if (tags.getAny()) {
      return !ApplicationState.isEmpty(state);
    }

    return tags.getVersionsList().stream()
        .anyMatch(version -> EquivalentVersions.isEquivalent(state, version));
  }

  private static String describeMismatch(VersionSet tags, CellState state) {
    if (tags.getAny()) {
      return "If-Match is *, but the cell has no state";
    }
    return tags.getVersionsCount() == 0
        ? "If-Match has only weak or foreign entity tags, expected a version in double quotes"
        : "The cell has version %d, which If-Match does not name".formatted(state.version());
  }

  private static ExecutionResult buildFailure(String detail) {
    return new ExecutionResult.Failed(
        CellErrors.buildResponse(ErrorKind.PRECONDITION_FAILED, "precondition_failed", detail)
            .getError());
  }
}
