package io.cellfleet.server.app;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.RejectionException;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.state.Transaction;
import io.cellfleet.server.app.codec.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a method as a transaction on the calling thread, and converts its outcome to a result.
 *
 * <p>Invariant: mutations leave only if the method returned and its result was encoded.
 */
final class TransactionRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionRunner.class);
  private static final RateLimiter STACK_TRACE_LIMITER = RateLimiter.create(1);

  private TransactionRunner() {}

  static ExecutionResult runTransaction(
      CellMethod method, CellRequest request, StateSnapshot state) {
    Transaction transaction = new Transaction(state);
    ExecutionResult result;
    try {
      ByteString body = method.invokeMethod(request, transaction);
      result = new ExecutionResult.Returned(body, transaction.takeMutations());
    } catch (Throwable thrown) {
      result = convertThrowable(thrown, request);
    }
    return transaction.isLimitExceeded()
        ? Failure.CELL_MEMORY_EXCEEDED.createResult(
            "%s buffered more than %d bytes of writes"
                .formatted(formatMethod(request), Transaction.MAX_BUFFERED_BYTES))
        : result;
  }

  static String formatMethod(CellRequest request) {
    return request.getType() + "." + request.getMethod();
  }

  private static ExecutionResult convertThrowable(Throwable thrown, CellRequest request) {
    return switch (thrown) {
      case RejectionException rejection -> new ExecutionResult.Rejected(encodeProblem(rejection));
      case InvalidArgumentException _ ->
          Failure.INVALID_ARGUMENT.createResult(String.valueOf(thrown.getMessage()));
      case StackOverflowError _ -> reportFailure(Failure.CELL_STACK_OVERFLOW, thrown, request);
      case OutOfMemoryError _ -> reportFailure(Failure.CELL_MEMORY_EXCEEDED, thrown, request);
      case Json.DocumentTooLargeException _ ->
          reportFailure(Failure.CELL_VALUE_TOO_LARGE, thrown, request);
      default -> reportFailure(Failure.CELL_EXCEPTION, thrown, request);
    };
  }

  private static ExecutionResult reportFailure(
      Failure failure, Throwable thrown, CellRequest request) {
    if (!(thrown instanceof InvocationAbortedError
            || thrown instanceof Transaction.LimitExceededError)
        && STACK_TRACE_LIMITER.tryAcquire()) {
      LOGGER.warn("Cell method {} threw", formatMethod(request), thrown);
    }
    return failure.createResult(formatMethod(request) + " threw " + thrown);
  }

  /** Returns the RFC 9457 document of a rejection. */
  private static ByteString encodeProblem(RejectionException rejection) {
    return Json.writeDocument(generator ->
        generator
            .writeStartObject()
            .writeStringProperty("type", "about:blank")
            .writeStringProperty("title", "Conflict")
            .writeNumberProperty("status", 409)
            .writeStringProperty(
                "detail", Failure.sanitizeDetail(String.valueOf(rejection.getMessage())))
            .writeStringProperty("code", rejection.getCode())
            .writeBooleanProperty("retryable", false)
            .writeEndObject());
  }
}
