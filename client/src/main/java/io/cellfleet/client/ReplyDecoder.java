package io.cellfleet.client;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.Response;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Converts the attempts of one request to a {@link Reply} or a {@link CellException}.
 *
 * <p>Invariant: a command's failure is definite only if the fleet has recorded it under the
 * idempotency key, or if no attempt may be applied. A proxy can repeat a request by itself, so a
 * response through one describes only the last of its tries.
 *
 * <p>The request's event loop records the attempts; any thread may decode after the last.
 */
final class ReplyDecoder<T> {
  /** Every node refuses such a request at all times, so all of a proxy's tries have failed. */
  private static final Set<String> MALFORMED_REQUEST_CODES =
      Set.of(
          "body_too_large",
          "invalid_id",
          "invalid_idempotency_key",
          "invalid_path",
          "invalid_precondition",
          "unknown_route");

  private final CellRequest request;
  private final Class<T> resultType;
  private final Predicate<InetSocketAddress> isNodeAddress;
  private final List<Attempt> attempts = new ArrayList<>(1);
  private boolean mayBeApplied;

  ReplyDecoder(
      CellRequest request, Class<T> resultType, Predicate<InetSocketAddress> isNodeAddress) {
    this.isNodeAddress = isNodeAddress;
    this.request = request;
    this.resultType = resultType;
  }

  void recordAttempt(Attempt attempt) {
    attempts.add(attempt);
    // The route table can change before the call ends.
    mayBeApplied = mayBeApplied || mayBeApplied(attempt);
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
    if (outcome instanceof Response response && request.idempotencyKey != null) {
      if (response.status() == 410 && response.parseBody().path("applied").asBoolean(false)) {
        throw new ResultExpiredException(failure, request.idempotencyKey, mayBeApplied);
      }
      if (response.outcomeRecorded()) {
        throw failure;
      }
    }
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
      return ResultMembers.readResult(response.body(), resultType, response.hasExplicitNulls());
    } catch (JacksonException e) {
      throw new IllegalStateException(
          "%s succeeded at version=%d, but its result does not match resultType=%s: %s"
              .formatted(
                  request.target, response.version(), resultType.getName(), e.getOriginalMessage()),
          e);
    }
  }

  /** Describes {@code outcome}, which is that of the last recorded attempt. */
  CellException createException(Outcome outcome) {
    InetSocketAddress endpoint = attempts.get(attempts.size() - 1).endpoint();
    String prefix =
        "%s failed in attempt %d at %s: "
            .formatted(
                request.target,
                attempts.size(),
                endpoint == null ? "no endpoint" : NetUtil.toSocketAddressString(endpoint));
    if (outcome instanceof Failure failure) {
      return new FleetUnavailableException(
          prefix + failure.kind() + ": " + failure.detail(), 0, "");
    }
    var response = (Response) outcome;
    JsonNode problem = response.parseBody();
    int status = response.status();
    String code = problem.path("code").asString("");
    String detail = problem.path("detail").asString("the response has no problem details");
    String message = prefix + "status=%d code=%s: %s".formatted(status, code, detail);
    // A cell may reject a request with an empty code.
    if (response.isRetryable() || (code.isEmpty() && !response.isFromNode())) {
      return new FleetUnavailableException(message, status, code);
    }
    return switch (status) {
      case 409 -> new CellRejectedException(message, status, code);
      case 412 -> new PreconditionFailedException(message, status, code);
      case 500 -> new CellFailedException(message, status, code);
      default -> new InvalidRequestException(message, status, code);
    };
  }

  private boolean mayBeApplied(Attempt attempt) {
    InetSocketAddress endpoint = attempt.endpoint();
    if (endpoint == null) {
      return false;
    }
    if (attempt.outcome() instanceof Failure failure) {
      return switch (failure.kind()) {
        case NOT_SENT, CERTIFICATE_REJECTED -> false;
        case CONNECTION_LOST, TIMED_OUT, ABANDONED -> true;
      };
    }
    var response = (Response) attempt.outcome();
    if (response.status() == 200 || response.status() == 504) {
      return true;
    }
    // A sidecar or another proxy can listen at a node's advertised address.
    if (response.isDirect() && isNodeAddress.test(endpoint)) {
      return false;
    }
    // A cell can reject a request with any code.
    return response.status() == 409 || !MALFORMED_REQUEST_CODES.contains(response.parseCode());
  }
}
