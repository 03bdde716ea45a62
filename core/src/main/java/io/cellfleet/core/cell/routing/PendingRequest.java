package io.cellfleet.core.cell.routing;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.PendingList;
import io.cellfleet.core.base.trace.RoutingTimer;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.execution.ReplyWaiters;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.RequestStages;
import io.cellfleet.core.proto.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client's request at its entry node, across its attempts.
 *
 * <p>Invariant: once an attempt of a command may have reached an owner and has no definite answer,
 * the client is not told that nothing was applied, unless that attempt provably cannot take effect.
 */
final class PendingRequest {
  private static final ByteString QUERY_OVERLOAD_RESPONSE =
      ForwardMessages.encodeAnswer(CellErrors.QUERY_RESULT_DISCARDED);
  private static final ByteString COMMAND_OVERLOAD_RESPONSE =
      ForwardMessages.encodeAnswer(CellErrors.COMMAND_RESULT_DISCARDED);

  /** An attempt of a command, and the owner that it was sent to. */
  private record SentCommand(int attemptId, long generation, String ownerNodeId) {}

  final CompletableFuture<ClientResponse> response = new CompletableFuture<>();
  final long arrivalNanos;

  /** The time from the socket to {@link #arrivalNanos}. */
  final long waitedNanos;

  final RoutingTimer timer;

  private final CellRequest request;
  private final long cellHash;
  private final long deadlineDateSeconds;

  /** This request's position among the router's, until it has a response. */
  private final PendingList<PendingRequest>.Entry entry;

  /** Whether the client chose the idempotency key, and so may send attempts through other nodes. */
  private final boolean hasClientKey;

  /** The route of the attempt in flight, or null while the request waits for a usable one. */
  private @Nullable Route attemptRoute;

  private final List<SentCommand> sentCommands = new ArrayList<>();

  private int attemptCount;

  /** The highest generation of an attempt whose outcome is unknown, or 0. */
  private long uncertainGeneration;

  private boolean metHandoff;

  /** Whether an owner has answered that the command is applied and its reply is deferred. */
  private boolean replyPending;

  /** Adds the request to {@code pendingRequests}, until it has a response. */
  PendingRequest(
      PendingList<PendingRequest> pendingRequests,
      ClientRequest request,
      boolean hasClientKey,
      long arrivalNanos,
      long waitedNanos,
      long deadlineDateSeconds,
      RoutingTimer timer) {
    this.timer = timer;
    this.hasClientKey = hasClientKey;
    this.arrivalNanos = arrivalNanos;
    this.waitedNanos = waitedNanos;
    this.request = request.request();
    this.cellHash = request.cellHash();
    this.deadlineDateSeconds = deadlineDateSeconds;
    this.entry = pendingRequests.add(this);
  }

  long getCellHash() {
    return cellHash;
  }

  @Nullable Route getAttemptRoute() {
    return attemptRoute;
  }

  /**
   * Returns the encoded error that replaces the owner's response if this node has no memory for
   * that response.
   */
  ByteString getOverloadResponse() {
    return request.getCommand() ? COMMAND_OVERLOAD_RESPONSE : QUERY_OVERLOAD_RESPONSE;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  ForwardRequest.Builder startAttempt(Route route, String ownerNodeId, RandomGenerator random) {
    if (attemptRoute != null) {
      timer.recordFailure();
    }
    endAttempt(true);
    attemptRoute = route;
    attemptCount++;
    timer.recordAttemptStart();
    CellRequest attempt = request;
    if (request.getCommand()) {
      int attemptId = random.nextInt(Integer.MAX_VALUE) + 1;
      sentCommands.add(new SentCommand(attemptId, route.getGeneration(), ownerNodeId));
      attempt = request.toBuilder().setAttemptId(attemptId).build();
    }
    return ForwardRequest.newBuilder()
        .setRequest(attempt)
        .setCellHash(cellHash)
        .setDeadlineDateSeconds(deadlineDateSeconds)
        .setGeneration(route.getGeneration())
        .setClientKey(
            hasClientKey
                && request.getCommand()
                && !request.getRestore()
                && !SystemCommands.isSystemCommand(request))
        .setSoleAttempt(!hasClientKey && !hasUncertainAttempt());
  }

  void endAttempt(boolean outcomeUnknown) {
    if (attemptRoute != null && outcomeUnknown && request.getCommand()) {
      uncertainGeneration = attemptRoute.getGeneration();
    }
    attemptRoute = null;
  }

  private boolean hasUncertainAttempt() {
    return uncertainGeneration != 0;
  }

  void recordPendingReply() {
    endAttempt(false);
    replyPending = true;
    timer.recordPendingReply();
  }

  void recordRedirect(ForwardResponse redirect) {
    endAttempt(false);
    metHandoff |= redirect.getMetHandoff();
    timer.recordRedirect();
  }

  /**
   * Passes on the owner's answer if it decides all attempts: either it comes from an idempotency
   * record, or from a later generation, whose state includes whatever the earlier ones ever
   * applied.
   */
  void completeWithAnswer(ForwardResponse answer) {
    endAttempt(false);
    if (answer.getRecorded()
        || (answer.getGeneration() > uncertainGeneration
            && answer.getResponse().getError().getKind() != ErrorKind.DATA_CORRUPT)) {
      uncertainGeneration = 0;
    }
    replyPending &= !answer.getRecorded();
    completeWithStages(restoreOriginalReply(answer), timer.finishAnswered(answer.getStages()));
  }

  /**
   * Returns the response in {@code answer}. If it replays one of {@code sentCommands}, clears
   * {@code replayed} and restores that attempt's generation and owner, because the client sent the
   * command only once.
   */
  private CellResponse restoreOriginalReply(ForwardResponse answer) {
    for (SentCommand sent : sentCommands) {
      if (sent.attemptId() == answer.getOriginalAttemptId()) {
        CellResponse.Builder original = answer.getResponse().toBuilder();
        if (original.hasReply()) {
          original.getReplyBuilder().setReplayed(false);
          // A deferred reply has the version of its handler, which a later owner may have run.
          if (!answer.getDeferred()) {
            original
                .getReplyBuilder()
                .setGeneration(sent.generation())
                .setOwnerNodeId(sent.ownerNodeId());
          }
        } else {
          original.getErrorBuilder().setReplayed(false);
        }
        return original.build();
      }
    }
    return answer.getResponse();
  }

  /** Responds with {@code definiteResponse}, or with 504 if any attempt's outcome is unknown. */
  void completeWithResponse(CellResponse definiteResponse) {
    RequestStages stages = timer.finishUnanswered();
    completeWithStages(definiteResponse, () -> stages);
  }

  private void completeWithStages(CellResponse definiteResponse, Supplier<RequestStages> stages) {
    entry.remove();
    endAttempt(true);
    CellResponse outcome =
        !hasUncertainAttempt()
            ? definiteResponse
            : CellErrors.buildResponse(
                ErrorKind.OUTCOME_UNKNOWN,
                "outcome_unknown",
                "The command may have been applied; retry it with the same Idempotency-Key");
    response.complete(
        new ClientResponse(
            replyPending ? ReplyWaiters.REPLY_PENDING : outcome, metHandoff, stages));
  }
}
