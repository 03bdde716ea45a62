package io.cellfleet.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.CellSelection;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.RestoreBatch;
import io.cellfleet.core.proto.RestoreBatchResponse;
import io.cellfleet.core.storage.state.CellId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * The attempts to send one batch of a restore. Each attempt repeats the requests without a final
 * response.
 *
 * <p>Invariant: a replacement without a lock has a deadline by the store's date, and none of its
 * attempts outlives the idempotency record of an earlier one. Not thread-safe.
 */
final class BatchUpload {
  /** Each one shrinks the window, so a batch that fails more often is too large for the link. */
  private static final int MAX_SLOW_UPLOADS = 3;

  private static final Set<ErrorKind> RETRYABLE_KINDS =
      Sets.immutableEnumSet(ErrorKind.OUTCOME_UNKNOWN, ErrorKind.OVERLOADED, ErrorKind.UNAVAILABLE);

  /**
   * Why an attempt has left requests without a final response.
   *
   * @param tooSlow whether the link may have been too slow for the batch
   * @param retryable whether a repeat may succeed without a smaller window
   */
  private record AttemptFailure(CommandException exception, boolean tooSlow, boolean retryable) {}

  private final AdminClient admin;
  private final Supplier<Long> recentDateSeconds;
  private final boolean needsDeadline;
  private final Stopwatch stopwatch = Stopwatch.createUnstarted();
  private List<CellRequest> remainingRequests;
  private boolean mayHaveApplied;

  /** If this process is paused between two attempts, the later one must not outlive the key. */
  private long maxDateSeconds;

  BatchUpload(AdminClient admin, Supplier<Long> recentDateSeconds, List<CellRequest> requests) {
    this.admin = admin;
    this.recentDateSeconds = recentDateSeconds;
    this.needsDeadline =
        requests.stream().anyMatch(request -> request.getRestore() && request.getCommand());
    this.remainingRequests = requests;
  }

  /**
   * Passes on the final response to each request, and repeats retryable errors until the timeout.
   *
   * @param slowUploadHandler blocks until an attempt that the link was too slow for may be repeated
   */
  void sendBatch(BiConsumer<CellId, CellResponse> responseHandler, Runnable slowUploadHandler) {
    restartTimeout();
    int slowUploadCount = 0;
    while (true) {
      Optional<AttemptFailure> result = sendAttempt(responseHandler);
      if (result.isEmpty()) {
        return;
      }
      AttemptFailure failure = result.get();
      boolean timedOut = RestoreClient.hasTimedOut(stopwatch);
      if (failure.tooSlow()
          && slowUploadCount < MAX_SLOW_UPLOADS
          && !(timedOut && mayHaveApplied)) {
        slowUploadCount++;
        slowUploadHandler.run();
        if (!mayHaveApplied) {
          restartTimeout();
        }
      } else if (failure.retryable() && !timedOut) {
        Uninterruptibles.sleepUninterruptibly(RestoreClient.RETRY_DELAY);
      } else {
        throw failure.exception();
      }
    }
  }

  private void restartTimeout() {
    stopwatch.reset().start();
    if (needsDeadline) {
      maxDateSeconds = recentDateSeconds.get() + RestoreClient.TIMEOUT.toSeconds();
    }
  }

  private Optional<AttemptFailure> sendAttempt(BiConsumer<CellId, CellResponse> responseHandler) {
    RestoreBatch.Builder batch = RestoreBatch.newBuilder().addAllRequests(remainingRequests);
    if (needsDeadline) {
      batch.setDeadlineDateSeconds(
          Math.min(recentDateSeconds.get(), maxDateSeconds)
              + RequestDeadline.STORE_DATE_TIMEOUT.toSeconds());
    }
    // The client reads the body only as fast as the connection accepts it.
    var body = new ByteArrayInputStream(batch.build().toByteArray());
    HttpResponse<String> response;
    try {
      response =
          admin.sendRequest(
              "POST",
              "/v1/restore",
              Map.of(),
              BodyPublishers.fromPublisher(
                  BodyPublishers.ofInputStream(() -> body), body.available()));
    } catch (CommandException failure) {
      // A node closes the connection of a body that is too slow.
      mayHaveApplied |= body.available() == 0;
      return Optional.of(
          new AttemptFailure(
              failure, failure.getCause() instanceof IOException, /* retryable= */ false));
    }
    JsonNode responses;
    try {
      responses = AdminClient.parseResult(response, "responses").path("responses");
    } catch (CommandException failure) {
      mayHaveApplied |= response.statusCode() == 504;
      return Optional.of(
          new AttemptFailure(
              failure, response.statusCode() == 408, RestoreClient.isRetryable(response)));
    }
    return handleResponses(
        AdminClient.parseMessage(responses, RestoreBatchResponse.parser()), responseHandler);
  }

  private Optional<AttemptFailure> handleResponses(
      RestoreBatchResponse responses, BiConsumer<CellId, CellResponse> responseHandler) {
    List<CellRequest> failedRequests = new ArrayList<>();
    Optional<AttemptFailure> lastFailure = Optional.empty();
    for (int index = 0; index < remainingRequests.size(); index++) {
      CellRequest request = remainingRequests.get(index);
      CellResponse response = responses.getResponses(index);
      var cell =
          new CellId(
              CellId.computeHash(request.getType(), request.getId()),
              request.getType(),
              request.getId());
      CellError error = response.getError();
      if (response.hasReply() || !RETRYABLE_KINDS.contains(error.getKind())) {
        responseHandler.accept(cell, response);
        continue;
      }
      mayHaveApplied |= error.getKind() == ErrorKind.OUTCOME_UNKNOWN;
      failedRequests.add(request);
      lastFailure =
          Optional.of(
              new AttemptFailure(
                  createException(cell, error),
                  error.getCode().equals("request_expired"),
                  /* retryable= */ true));
    }
    remainingRequests = failedRequests;
    return lastFailure;
  }

  static CommandException createException(CellId cell, CellError error) {
    return new CommandException(
        "%s got %s: %s"
            .formatted(CellSelection.formatCellName(cell), error.getCode(), error.getDetail()));
  }
}
