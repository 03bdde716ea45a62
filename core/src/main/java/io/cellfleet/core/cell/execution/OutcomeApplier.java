package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.IdempotencyRecords.IdempotencyRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gives a {@link CommandOutcome} its effect: a change in the log, a response, or a later run.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class OutcomeApplier {
  private final TaskScope scope;
  private final String nodeId;
  private final CellExecutor executor;
  private final ResponseGate gate;
  private final DateCheck dateCheck;
  private final EvaluatorFactory evaluators;
  private final ChangeAppender appender;

  /** Adds a deferred command to its cell's queue again. */
  private final Consumer<Invocation> restart;

  OutcomeApplier(
      TaskScope scope,
      String nodeId,
      CellExecutor executor,
      ResponseGate gate,
      DateCheck dateCheck,
      EvaluatorFactory evaluators,
      ChangeAppender appender,
      Consumer<Invocation> restart) {
    this.scope = scope;
    this.nodeId = nodeId;
    this.executor = executor;
    this.gate = gate;
    this.dateCheck = dateCheck;
    this.evaluators = evaluators;
    this.appender = appender;
    this.restart = restart;
  }

  /** Completes when the cell's next command may run, which is before the change commits. */
  CompletableFuture<Void> applyOutcome(CommandTurn turn, CommandOutcome outcome) {
    // An idempotency record expires by its date. If outcome was computed speculatively with another
    // stampSeconds, evaluate it again, so that the record does not expire early. An uploaded one
    // has only aged by that upload, as every large change does.
    long stampSeconds = evaluators.getStampSeconds();
    return applyCurrentOutcome(
        turn,
        switch (outcome) {
          case CommandOutcome.Write write
              when write.stampSeconds() != stampSeconds && !appender.isUploaded(write.change()) ->
              new CommandOutcome.Unevaluated(write.result());
          case CommandOutcome.Renewal renewal when renewal.stampSeconds() != stampSeconds ->
              new CommandOutcome.Repeat(renewal.record());
          default -> outcome;
        });
  }

  private CompletableFuture<Void> applyCurrentOutcome(CommandTurn turn, CommandOutcome outcome) {
    Invocation invocation = turn.invocation();
    switch (outcome) {
      case CommandOutcome.Repeat(IdempotencyRecord record) -> {
        if (!invocation.isRepeatOf(record.reply())) {
          // The key belongs to a different command. This is not a definite refusal: that command's
          // record may expire before a delayed attempt of this one arrives, which would then run.
          gate.releaseObservation(invocation, turn.observedSequence(), CellErrors.KEY_REUSED);
        } else if (tryRetainReplay(invocation, record.reply())) {
          return answerRepeat(turn, record);
        }
      }
      case CommandOutcome.Renewal renewal -> {
        if (tryRetainReplay(invocation, renewal.record().reply())) {
          return logRenewal(turn, renewal);
        }
      }
      case CommandOutcome.Refusal(CellResponse response) -> invocation.refuseRequest(response);
      case CommandOutcome.LateRepeat(CellResponse response) ->
          gate.releaseObservation(invocation, turn.observedSequence(), response);
      case CommandOutcome.Deferral deferral -> deferCommand(deferral);
      case CommandOutcome.Observation(ExecutionResult result, CellResponse response) -> {
        if (!dateCheck.tryDefer(invocation, result, restart)) {
          executor.retainResult(result, invocation.response());
          gate.releaseObservation(invocation, turn.observedSequence(), response);
        }
      }
      case CommandOutcome.Unevaluated(ExecutionResult result) -> {
        return evaluateResult(turn, result)
            .thenCompose(evaluated -> applyCurrentOutcome(turn, evaluated));
      }
      case CommandOutcome.Write write when evaluators.isFailureOfDeploy(write.result()) ->
          gate.releaseObservation(
              invocation,
              turn.observedSequence(),
              invocation.buildResponse(nodeId, write.result(), turn.state().version()));
      case CommandOutcome.Write write -> {
        executor.retainRecordedResult(write.result(), invocation.response());
        return appender.logChange(
            turn, write, ForwardResponse.newBuilder().setResponse(write.response()));
      }
    }
    return completedFuture(null);
  }

  private void deferCommand(CommandOutcome.Deferral deferral) {
    scope.spawn(
        deferral
            .preparation()
            .get()
            .thenAccept(prepared -> {
              if (!prepared.response().isDone()) {
                restart.accept(prepared);
              }
            }));
  }

  private CompletableFuture<CommandOutcome> evaluateResult(
      CommandTurn turn, ExecutionResult result) {
    CommandEvaluator evaluator = evaluators.createEvaluator(turn.shard());
    if (!result.isLarge()) {
      return completedFuture(evaluator.evaluateResult(turn.invocation(), turn.state(), result));
    }
    CompletableFuture<CommandOutcome> evaluation =
        scope.compute(() -> evaluator.evaluateResult(turn.invocation(), turn.state(), result));
    executor.retainResult(result, evaluation);
    return evaluation;
  }

  private CompletableFuture<Void> answerRepeat(CommandTurn turn, IdempotencyRecord record) {
    Invocation invocation = turn.invocation();
    if (evaluators.createEvaluator(turn.shard()).evaluateRepeat(invocation, turn.state(), record)
        instanceof CommandOutcome.Renewal renewal) {
      return logRenewal(turn, renewal);
    }
    gate.releaseRepeat(
        invocation, turn.observedSequence(), invocation.buildReplay(nodeId, record.reply()));
    return completedFuture(null);
  }

  private CompletableFuture<Void> logRenewal(CommandTurn turn, CommandOutcome.Renewal renewal) {
    return appender.logChange(
        turn, renewal, turn.invocation().buildReplay(nodeId, renewal.record().reply()));
  }

  /** Refuses {@code invocation} and returns false if the node has no memory for {@code reply}. */
  private boolean tryRetainReplay(Invocation invocation, StoredReply reply) {
    boolean retained = executor.tryRetainReplay(reply.getBody().size(), invocation.response());
    if (!retained) {
      invocation.refuseRequest(CellErrors.COMMAND_RESULT_DISCARDED);
    }
    return retained;
  }
}
