package io.cellfleet.client;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.Response;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Converts the attempts of one request to a {@link Reply} or a {@link CellException}. The request's
 * event loop records the attempts; any thread may decode after the last.
 */
final class ReplyDecoder<T> {
  private final CellRequest request;
  private final Class<T> resultType;
  private final Predicate<InetSocketAddress> isNodeAddress;
  private final List<Attempt> attempts = new ArrayList<>(1);
  private boolean mayBeRepeatedByProxy;

  ReplyDecoder(
      CellRequest request, Class<T> resultType, Predicate<InetSocketAddress> isNodeAddress) {
    this.isNodeAddress = isNodeAddress;
    this.request = request;
    this.resultType = resultType;
  }

  void recordAttempt(Attempt attempt) {
    attempts.add(attempt);
    // A proxy may have lost one node's answer, and have sent the request on to a node that refused.
    mayBeRepeatedByProxy |=
        attempt.outcome() instanceof Response response
            && response.isRetryable()
            && attempt.endpoint() != null
            && !isNodeAddress.test(attempt.endpoint());
  }

  Reply<T> decodeReply(Outcome outcome) {
    if (outcome instanceof Response response && response.status() == 200) {
      return new Reply<>(
          decodeValue(response),
          response.version(),
          response.generation(),
          response.owner(),
          response.replayed());
    }
    CellException failure = createException(outcome);
    if (outcome instanceof Response response && response.rejectionRecorded()) {
      throw failure;
    }
    // Any other refusal records no idempotency key, so it does not stop a delayed earlier attempt.
    boolean mayBeApplied =
        mayBeRepeatedByProxy || attempts.stream().anyMatch(ReplyDecoder::mayBeApplied);
    throw mayBeApplied || request.mayBeRepeat ? wrapIfCommand(failure, mayBeApplied) : failure;
  }

  /** Returns the exception for a request that was cancelled while it was in flight. */
  CellException createCancellationException(String reason) {
    return wrapIfCommand(
        new FleetUnavailableException(
            "%s was cancelled: %s".formatted(request.target, reason), 0, ""),
        /* mayBeAppliedByThisCall= */ true);
  }

  private CellException wrapIfCommand(CellException failure, boolean mayBeAppliedByThisCall) {
    return request.idempotencyKey == null
        ? failure
        : new OutcomeUnknownException(failure, request.idempotencyKey, mayBeAppliedByThisCall);
  }

  private T decodeValue(Response response) {
    try {
      return Json.RESULT_MAPPER.readValue(response.body(), resultType);
    } catch (JacksonException e) {
      throw new IllegalStateException(
          "%s succeeded at version=%d, but its result does not match resultType=%s: %s"
              .formatted(
                  request.target, response.version(), resultType.getName(), e.getOriginalMessage()),
          e);
    }
  }

  private CellException createException(Outcome outcome) {
    InetSocketAddress endpoint = attempts.getLast().endpoint();
    String prefix =
        "%s failed in attempt %d at %s: "
            .formatted(
                request.target,
                attempts.size(),
                endpoint == null ? "no endpoint" : NetUtil.toSocketAddressString(endpoint));
    return switch (outcome) {
      case Failure failure ->
          new FleetUnavailableException(prefix + failure.kind() + ": " + failure.detail(), 0, "");
      case Response response -> {
        JsonNode problem = response.parseBody();
        int status = response.status();
        String code = problem.path("code").asString("");
        String message =
            prefix
                + "status=%d code=%s: %s"
                    .formatted(
                        status,
                        code,
                        problem.path("detail").asString("the response has no problem details"));
        // A cell may reject a request with an empty code.
        if (response.isRetryable() || (code.isEmpty() && !response.isFromNode())) {
          yield new FleetUnavailableException(message, status, code);
        }
        yield switch (status) {
          case 409 -> new CellRejectedException(message, status, code);
          case 500 -> new CellFailedException(message, status, code);
          default -> new InvalidRequestException(message, status, code);
        };
      }
    };
  }

  private static boolean mayBeApplied(Attempt attempt) {
    return switch (attempt.outcome()) {
      case Failure failure ->
          switch (failure.kind()) {
            case NOT_SENT, CERTIFICATE_REJECTED -> false;
            case CONNECTION_LOST, TIMED_OUT, ABANDONED -> true;
          };
      case Response response ->
          response.status() == 504
              || (mayFollowForwarding(response.status()) && !response.parseBody().has("retryable"));
    };
  }

  /** Unlike a node, a proxy can answer with such a status after it has forwarded the request. */
  private static boolean mayFollowForwarding(int status) {
    return status < 300 || status == 408 || status >= 499;
  }
}
