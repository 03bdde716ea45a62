package io.cellfleet.core.cell.execution;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CallOutcome;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ContinuationRun;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskStep;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.PendingWork;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.storage.state.WorkRepair;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the commands that the runtime issues for alarms, messages, continuations and tasks.
 *
 * <p>Invariant: the check that an alarm or message is still outstanding, the write that consumes it
 * and the writes of its handler are one transaction. Such a command can therefore be sent any
 * number of times, by any node.
 */
public final class SystemCommands {
  private static final Logger logger = LoggerFactory.getLogger(SystemCommands.class);

  private SystemCommands() {}

  public static boolean isSystemCommand(CellRequest request) {
    return request.getTriggerCase() != CellRequest.TriggerCase.TRIGGER_NOT_SET;
  }

  public static CellRequest.Builder buildCommand(String type, String id) {
    return CellRequest.newBuilder().setType(type).setId(id).setCommand(true);
  }

  /** Returns the command that delivers {@code entry} of {@code sender}. */
  public static CellRequest.Builder buildDelivery(
      CellId sender, OutboxEntry entry, Delivery.Builder delivery) {
    return buildCommand(entry.getType(), entry.getId())
        .setIdempotencyKey(Inbox.getMessageKey(sender, entry))
        .setMethod(entry.getMethod())
        .setArgument(entry.getArgument())
        .setSeed(entry.getSeed())
        .setTraceParent(entry.getTraceParent())
        .setDelivery(delivery.setCall(entry.hasTarget()).setDiscarded(entry.getDiscarded()));
  }

  /**
   * Returns the acknowledgement of a delivery of {@code entry} whose reply has {@code replyBody}.
   */
  public static Acknowledgement.Builder buildAcknowledgement(
      OutboxEntry entry, ByteString replyBody) {
    Acknowledgement.Builder acknowledgement =
        Acknowledgement.newBuilder().addDeliveredKeys(Outbox.getKey(entry));
    if (entry.hasTarget()) {
      acknowledgement.addOutcomes(
          CallOutcome.newBuilder()
              .setTarget(entry.getTarget())
              .setOutcome(Inbox.parseOutcome(replyBody)));
    }
    return acknowledgement;
  }

  public static CellRequest.Builder buildContinuationRun(CellId cell, Continuation continuation) {
    return buildCommand(cell.type(), cell.id())
        .setMethod(continuation.getMethod())
        .setContinuation(
            ContinuationRun.newBuilder()
                .setSequence(continuation.getSequence())
                .setReplyKey(continuation.getReply().getIdempotencyKey()));
  }

  /** Returns the step that claims the next attempt of {@code task}. {@code claimId} is not 0. */
  public static TaskStep buildClaim(StoredTask task, long claimId) {
    return TaskStep.newBuilder()
        .setSequence(task.getSequence())
        .setIdempotencyKey(task.getIdempotencyKey())
        .setClaimId(claimId)
        .setClaimedAttemptNumber(task.getAttemptNumber() + 1)
        .build();
  }

  public static CompletableFuture<ExecutionResult> execute(
      CellRequest request, CellState state, CellExecutor executor) {
    var transaction = new Transaction(state.data());
    transaction.allowWrites();
    String key = request.getIdempotencyKey();
    switch (request.getTriggerCase()) {
      case ALARM_NAME -> {
        Optional<Alarm> stored = Alarms.findAlarm(transaction, request.getAlarmName());
        if (stored.filter(alarm -> isTriggeredBy(alarm, request)).isPresent()) {
          Alarms.cancelAlarm(transaction, request.getAlarmName());
          return runHandler(
              request.toBuilder()
                  .setSeed(stored.map(Alarms::getSeed).orElse(ByteString.EMPTY))
                  .build(),
              state,
              toResult(transaction),
              executor);
        }
      }
      case DELIVERY -> {
        if (!Inbox.isReceived(state, key)) {
          String previousKey = request.getDelivery().getPreviousKey();
          if (!previousKey.isEmpty() && !Inbox.isReceived(state, previousKey)) {
            return completedFuture(
                new ExecutionResult.Failed(
                    CellErrors.buildResponse(
                            ErrorKind.UNAVAILABLE,
                            CellErrors.MESSAGE_OUT_OF_ORDER_CODE,
                            "The sender's previous message has not been received")
                        .getError()));
          }
          if (request.getDelivery().getCall() || request.getDelivery().getDiscarded()) {
            return OutcomeCommands.runCallee(request, state, executor);
          }
          Inbox.addReceipt(transaction, key);
          return runHandler(request, state, toResult(transaction), executor);
        }
        return completedFuture(
            new ExecutionResult.Returned(Inbox.readReceipt(state, key), Map.of()));
      }
      case RELEASE_RECEIPT -> {
        Inbox.releaseReceipt(transaction, key);
        return finishBookkeeping(transaction, ByteString.EMPTY);
      }
      case RECEIPT_RELEASE -> {
        for (String messageKey : request.getReceiptRelease().getMessageKeysList()) {
          Inbox.releaseReceipt(transaction, messageKey);
        }
        return finishBookkeeping(transaction, ByteString.EMPTY);
      }
      case ACKNOWLEDGEMENT -> {
        var sender =
            new CellId(
                CellId.computeHash(request.getType(), request.getId()),
                request.getType(),
                request.getId());
        Outbox.applyAcknowledgement(transaction, sender, request.getAcknowledgement());
        return finishBookkeeping(transaction, ByteString.EMPTY);
      }
      case CONTINUATION -> {
        return OutcomeCommands.runContinuation(request, state, executor);
      }
      case TASK_STEP -> {
        return finishBookkeeping(transaction, Tasks.applyStep(transaction, state.data(), request));
      }
      case DISCARDED_SEQUENCE -> {
        return finishBookkeeping(
            transaction,
            PendingWork.discardWork(transaction, state.data(), request.getDiscardedSequence()));
      }
      case REPAIR_WORK -> {
        WorkRepair.repairWork(transaction, state.data());
        return finishBookkeeping(transaction, ByteString.EMPTY);
      }
      case RESTORE_STEP, TRIGGER_NOT_SET ->
          throw new IllegalArgumentException("Unexpected trigger=" + request.getTriggerCase());
    }
    return completedFuture(toResult(transaction));
  }

  private static CompletableFuture<ExecutionResult> finishBookkeeping(
      Transaction transaction, ByteString body) {
    return completedFuture(new ExecutionResult.Returned(body, transaction.takeMutations()));
  }

  /** The alarm may have been rescheduled or replaced since {@code request} was made from it. */
  private static boolean isTriggeredBy(Alarm alarm, CellRequest request) {
    return alarm.getDateSeconds() <= request.getEarliestDateSeconds()
        && alarm.getMethod().equals(request.getMethod())
        && alarm.getArgument().equals(request.getArgument());
  }

  /**
   * Runs the handler on {@code state} with {@code consumption}, the write that consumes the alarm
   * or message. If the handler returns or rejects, that write is part of the result. If it fails,
   * the write is dropped, so the alarm or message is retried.
   */
  private static CompletableFuture<ExecutionResult> runHandler(
      CellRequest request, CellState state, ExecutionResult consumption, CellExecutor executor) {

    return executor
        .execute(request, state.data().applyResult(consumption))
        .thenApply(result ->
            switch (result) {
              case ExecutionResult.Returned returned -> combineResults(consumption, returned);
              case ExecutionResult.Rejected(ByteString problem) -> {
                logger
                    .atInfo()
                    .addKeyValue("event", "handler_rejection")
                    .log(
                        "{}.{} rejected an alarm or message: {}",
                        request.getType(),
                        request.getMethod(),
                        problem.toStringUtf8());
                yield new ExecutionResult.HandlerRejected(consumption.mutations());
              }
              case ExecutionResult.Failed _, ExecutionResult.HandlerRejected _ -> result;
            });
  }

  /** Returns a view, because a copy would occupy the event loop for each of the handler's keys. */
  static ExecutionResult combineResults(ExecutionResult older, ExecutionResult newer) {
    return new ExecutionResult.Returned(
        ByteString.EMPTY,
        Maps.asMap(
            Sets.union(newer.mutations().keySet(), older.mutations().keySet()),
            key -> requireNonNullElse(newer.mutations().get(key), older.mutations().get(key))));
  }

  static ExecutionResult toResult(Transaction transaction) {
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }
}
