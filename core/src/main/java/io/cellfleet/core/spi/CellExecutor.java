package io.cellfleet.core.spi;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Inspection;
import io.cellfleet.core.proto.StoredClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs cell code off the event loop, as a pure function from a state to a result and mutations. */
public interface CellExecutor {
  /**
   * Runs one method and completes within a bounded time, whatever the cell code does. The core runs
   * one command at a time per cell; queries run concurrently with it and with each other.
   */
  CompletableFuture<ExecutionResult> execute(CellRequest request, StateSnapshot state);

  /**
   * Runs the first command of {@code sequence} and as many further ones as it cheaply can, and
   * returns the result of the first. That command need not have been finished, and the result of a
   * command that is finished after the future has completed is invalid.
   */
  default CompletableFuture<ExecutionResult> executeCommands(CommandSequence sequence) {
    return execute(sequence.getCommands().getFirst(), sequence.getState());
  }

  /**
   * Returns the layout in this application of each class that {@code recorded} names and that it
   * has. Completes on the event loop.
   */
  default CompletableFuture<List<StoredClass>> describeClasses(List<StoredClass> recorded) {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * Called before the first request. From then on, a state that {@code schema} lacks is opened only
   * after {@code recorder} has accepted its class.
   */
  default void enforceSchema(AcceptedSchema schema, ClassRecorder recorder) {}

  /**
   * Returns a JSON object of bounded size that describes {@code state} to an operator. Runs no cell
   * code. Call on a worker.
   */
  default ExecutionResult inspectState(Inspection inspection, StateSnapshot state) {
    return new ExecutionResult.Failed(
        CellError.newBuilder()
            .setKind(ErrorKind.UNKNOWN_METHOD)
            .setCode("inspection_unsupported")
            .setDetail("This executor cannot describe a cell's state")
            .build());
  }

  /** Counts {@code result} in the node's memory for results until {@code response} completes. */
  default void retainResult(ExecutionResult result, CompletableFuture<?> response) {}

  /**
   * Like {@link #retainResult}, for a {@code result} that is also held by its idempotency record
   * and by the upload of that record.
   */
  default void retainRecordedResult(ExecutionResult result, CompletableFuture<?> response) {}

  /**
   * Like {@link #retainResult}, for a stored reply of {@code bodyBytes}, which has no reservation
   * yet. Returns whether it fits.
   */
  default boolean tryRetainReplay(int bodyBytes, CompletableFuture<?> response) {
    return true;
  }

  /** Returns the executor of the application's tasks. */
  default TaskExecutor getTaskExecutor() {
    return TaskExecutor.NONE;
  }

  /** Frees all retained results, because their incarnation has ended and will not answer. */
  default void releaseResults() {}

  /**
   * Returns whether no cell can run, because code that ignores its cancellation occupies every
   * worker that the application may use. It becomes false again if that code ends.
   */
  default boolean isExhausted() {
    return false;
  }
}
