package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutcomeError;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Transaction;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Executes the two {@link SystemCommands} in which cell code produces or consumes an outcome. */
final class OutcomeCommands {
  private static final StoredOutcome DISCARDED =
      StoredOutcome.newBuilder()
          .setRejection(
              OutcomeError.newBuilder()
                  .setCode("discarded")
                  .setDetail("An operator has discarded the call"))
          .build();

  private OutcomeCommands() {}

  /**
   * Runs a call that has no receipt yet. Unless the callee fails, the receipt commits with the
   * callee's writes, and stores its outcome.
   */
  static CompletableFuture<ExecutionResult> runCallee(
      CellRequest request, CellState state, CellExecutor executor) {
    if (request.getDelivery().getDiscarded()) {
      return completedFuture(rejectCall(request, state, DISCARDED));
    }
    return executor
        .execute(request, state.data())
        .thenApply(result ->
            switch (result) {
              case ExecutionResult.Returned returned -> {
                StoredOutcome outcome =
                    StoredOutcome.newBuilder().setResult(returned.body()).build();
                yield new ExecutionResult.Returned(
                    outcome.toByteString(),
                    SystemCommands.combineResults(writeReceipt(request, state, outcome), returned)
                        .mutations());
              }
              case ExecutionResult.Rejected(ByteString problem) ->
                  rejectCall(
                      request, state, StoredOutcome.newBuilder().setProblem(problem).build());
              case ExecutionResult.Failed _, ExecutionResult.HandlerRejected _ -> result;
            });
  }

  private static ExecutionResult rejectCall(
      CellRequest request, CellState state, StoredOutcome outcome) {
    return new ExecutionResult.HandlerRejected(
        outcome.toByteString(), writeReceipt(request, state, outcome).mutations());
  }

  private static ExecutionResult writeReceipt(
      CellRequest request, CellState state, StoredOutcome outcome) {
    var transaction = new Transaction(state.data());
    transaction.allowWrites();
    Inbox.addCallReceipt(transaction, request.getIdempotencyKey(), outcome);
    return SystemCommands.toResult(transaction);
  }

  /**
   * Runs the handler of a ready continuation, and deletes the continuation in the same result. The
   * handler and its input come from {@code state}, because {@code request} may have been built from
   * a state that never committed.
   */
  static CompletableFuture<ExecutionResult> runContinuation(
      CellRequest request, CellState state, CellExecutor executor) {
    var transaction = new Transaction(state.data());
    transaction.allowWrites();
    Optional<ContinuationWithOutcomes> ready =
        Continuations.findReady(state.data(), request.getContinuation().getSequence());
    ready.ifPresent(input -> Continuations.deleteContinuation(transaction, input));
    ExecutionResult consumption = SystemCommands.toResult(transaction);
    if (ready.isEmpty() || ready.get().getContinuation().getDiscarded()) {
      return completedFuture(consumption);
    }
    return executor
        .execute(buildHandlerRequest(request, ready.get()), state.data())
        .thenApply(result ->
            switch (result) {
              case ExecutionResult.Returned returned ->
                  new ExecutionResult.Returned(
                      returned.body(),
                      SystemCommands.combineResults(consumption, returned).mutations());
              case ExecutionResult.Rejected(ByteString problem) -> convertRejection(problem);
              case ExecutionResult.Failed _, ExecutionResult.HandlerRejected _ -> result;
            });
  }

  private static CellRequest buildHandlerRequest(
      CellRequest request, ContinuationWithOutcomes input) {
    Continuation continuation = input.getContinuation();
    return request.toBuilder()
        .setMethod(continuation.getMethod())
        .setArgument(continuation.getArgument())
        .setSeed(continuation.getSeed())
        .setTraceParent(continuation.getTraceParent())
        .setExplicitNulls(continuation.getReply().getExplicitNulls())
        .setQuoteDecimals(continuation.getReply().getQuoteDecimals())
        .setContinuation(request.getContinuation().toBuilder().setInput(input))
        .build();
  }

  /**
   * A rejection would roll back the handler's compensation of its calls, and lose their outcomes.
   */
  private static ExecutionResult convertRejection(ByteString problem) {
    return new ExecutionResult.Failed(
        CellErrors.buildResponse(
                ErrorKind.CELL_FAILED,
                "handler_rejected",
                "The handler of an outcome must return, but threw a RejectionException: "
                    + problem.toStringUtf8())
            .getError());
  }
}
