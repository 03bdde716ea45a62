package io.cellfleet.core.cell.execution;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.storage.state.InconsistentCellException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Confines an {@link InconsistentCellException} to its cell. It would otherwise end the
 * incarnation.
 */
public final class InconsistentCells {
  private InconsistentCells() {}

  /**
   * Returns the result of {@code operation}, or that of {@code handler} if the cell is
   * inconsistent.
   */
  public static <T> CompletableFuture<T> recoverWith(
      Supplier<CompletableFuture<T>> operation, Function<CellError, CompletableFuture<T>> handler) {
    try {
      return operation
          .get()
          .exceptionallyCompose(failure ->
              Futures.unwrapFailure(failure) instanceof InconsistentCellException inconsistency
                  ? handler.apply(buildError(inconsistency))
                  : CompletableFuture.failedFuture(failure));
    } catch (InconsistentCellException inconsistency) {
      return handler.apply(buildError(inconsistency));
    }
  }

  private static CellError buildError(InconsistentCellException inconsistency) {
    return CellErrors.buildResponse(
            ErrorKind.DATA_CORRUPT,
            "data_corrupt",
            "The cell's stored state is inconsistent. " + inconsistency.getMessage())
        .getError();
  }
}
