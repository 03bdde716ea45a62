package io.cellfleet.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.state.CellId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The requests of one run of {@code restore}. Thread-safe.
 *
 * <p>Invariant: no request of a run that ended before this one began takes effect after a request
 * of this one. Each request has a deadline by the store's date, and a run first waits for as long
 * as a deadline can be ahead.
 */
final class RestoreClient {
  /** Below the time for which a cell remembers an idempotency key. */
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The margin allows for the servers of a store, and for nodes, whose dates differ. */
  static final Duration START_DELAY = RequestDeadline.STORE_DATE_TIMEOUT.plusSeconds(5);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Each one shrinks the window, so a cell that fails more often is too large for the link. */
  private static final int MAX_SLOW_UPLOADS = 3;

  /** An outdated date only makes a deadline earlier. */
  private static final Duration MAX_DATE_AGE = Duration.ofMillis(500);

  private final AdminClient admin;
  private final RecordedSchema backupSchema;
  private final boolean dryRun;
  private final long startDateSeconds;
  private final Supplier<Long> recentDateSeconds;

  /** Fails unless the fleet's application can read cells that have {@code backupSchema}. */
  RestoreClient(AdminClient admin, RecordedSchema backupSchema, boolean dryRun) {
    this.admin = admin;
    this.backupSchema = backupSchema;
    this.dryRun = dryRun;
    this.startDateSeconds = sendSchema(/* checkOnly= */ true);
    this.recentDateSeconds =
        Suppliers.memoizeWithExpiration(
            () -> requestDate("GET", "/v1/restore/date", new byte[0]), MAX_DATE_AGE);
  }

  /** Must precede the first {@link #restoreCell} that is no dry run. */
  void awaitEarlierDeadlines() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (recentDateSeconds.get() < startDateSeconds + START_DELAY.toSeconds()) {
      if (stopwatch.elapsed().compareTo(START_DELAY.plus(TIMEOUT)) > 0) {
        throw new CommandException(
            "the store's date on the --admin node has advanced by %d s in %d s, expected %d s"
                .formatted(
                    recentDateSeconds.get() - startDateSeconds,
                    stopwatch.elapsed().toSeconds(),
                    START_DELAY.toSeconds()));
      }
      Uninterruptibles.sleepUninterruptibly(MAX_DATE_AGE);
    }
  }

  /**
   * Adds the backup's members to the fleet's schema, which binds later versions. Must directly
   * precede the first {@link #restoreCell} that is no dry run.
   */
  void importSchema() {
    sendSchema(/* checkOnly= */ false);
  }

  private long sendSchema(boolean checkOnly) {
    return requestDate("PUT", "/v1/restore/schema?dryRun=" + checkOnly, backupSchema.toByteArray());
  }

  /**
   * Replaces the application state of {@code cell}, and returns the number of keys that differed.
   * It repeats a retryable error until the timeout, and the restore takes effect at most once.
   *
   * @param slowUploadHandler blocks until an attempt that the link was too slow for may be repeated
   */
  int restoreCell(CellId cell, byte[] state, Runnable slowUploadHandler) {
    String path =
        "/v1/restore?type=%s&id=%s&dryRun=%b&deadline="
            .formatted(
                URLEncoder.encode(cell.type(), StandardCharsets.UTF_8),
                URLEncoder.encode(cell.id(), StandardCharsets.UTF_8),
                dryRun);
    Map<String, String> headers = Map.of("Idempotency-Key", UUID.randomUUID().toString());
    // If this process is paused between two attempts, the later one must not outlive the key.
    long maxDateSeconds = recentDateSeconds.get() + TIMEOUT.toSeconds();
    Stopwatch stopwatch = Stopwatch.createStarted();
    boolean mayHaveApplied = false;
    int slowUploadCount = 0;
    while (true) {
      long deadlineDateSeconds =
          Math.min(recentDateSeconds.get(), maxDateSeconds)
              + RequestDeadline.STORE_DATE_TIMEOUT.toSeconds();
      var body = new ByteArrayInputStream(state);
      HttpResponse<String> response = null;
      try {
        response =
            admin.sendRequest("POST", path + deadlineDateSeconds, headers, publishBody(body));
        mayHaveApplied |= response.statusCode() == 504;
      } catch (CommandException failure) {
        // A node closes the connection of a body that is too slow.
        mayHaveApplied |= body.available() == 0;
        if (!(failure.getCause() instanceof IOException)
            || slowUploadCount == MAX_SLOW_UPLOADS
            || (mayHaveApplied && hasTimedOut(stopwatch))) {
          throw failure;
        }
      }
      if (response == null || (isTooSlow(response) && slowUploadCount < MAX_SLOW_UPLOADS)) {
        slowUploadCount++;
        slowUploadHandler.run();
        if (!mayHaveApplied) {
          maxDateSeconds = recentDateSeconds.get() + TIMEOUT.toSeconds();
          stopwatch.reset().start();
        }
      } else if (isRetryable(response) && !hasTimedOut(stopwatch)) {
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      } else {
        return AdminClient.parseResult(response, "changedKeyCount").path("changedKeyCount").asInt();
      }
    }
  }

  /** The client reads {@code body} only as fast as the connection accepts it. */
  private static BodyPublisher publishBody(ByteArrayInputStream body) {
    return body.available() == 0
        ? BodyPublishers.noBody()
        : BodyPublishers.fromPublisher(BodyPublishers.ofInputStream(() -> body), body.available());
  }

  private static boolean isTooSlow(HttpResponse<String> response) {
    return response.statusCode() == 408
        || AdminClient.parseBody(response).path("code").asString("").equals("request_expired");
  }

  private static boolean isRetryable(HttpResponse<String> response) {
    return AdminClient.parseBody(response).path("retryable").asBoolean(false);
  }

  private static boolean hasTimedOut(Stopwatch stopwatch) {
    return stopwatch.elapsed().compareTo(TIMEOUT) > 0;
  }

  private long requestDate(String method, String path, byte[] body) {
    HttpResponse<String> response =
        sendWithRetries(
            () -> admin.sendRequest(method, path, Map.of(), BodyPublishers.ofByteArray(body)));
    if (response.statusCode() == 404) {
      throw new CommandException(
          "%s %s returned 404: --admin must be the --admin-listen address of a node of this release"
              .formatted(method, response.uri()));
    }
    return AdminClient.parseResult(response, "dateSeconds").path("dateSeconds").asLong();
  }

  private static HttpResponse<String> sendWithRetries(Supplier<HttpResponse<String>> attempt) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      HttpResponse<String> response = attempt.get();
      if (!isRetryable(response) || hasTimedOut(stopwatch)) {
        return response;
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }
}
