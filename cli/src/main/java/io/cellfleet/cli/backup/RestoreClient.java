package io.cellfleet.cli.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.cli.operator.ProgressPrinter;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.operations.restore.RestoreTarget;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.storage.lease.LeaseVersion;
import io.cellfleet.core.storage.state.CellId;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * The requests of one run of {@code restore} or {@code import} to a node's admin API. Every method
 * blocks, so each future is complete when it is returned. Thread-safe.
 */
public final class RestoreClient implements RestoreTarget {
  /** Below the time for which a cell remembers an idempotency key. */
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** The margin allows for the servers of a store, and for nodes, whose dates differ. */
  static final Duration START_DELAY = RequestDeadline.STORE_DATE_TIMEOUT.plusSeconds(5);

  /** An outdated date only makes a deadline earlier. */
  private static final Duration MAX_DATE_AGE = Duration.ofMillis(500);

  private final AdminClient admin;
  private final Output output;
  private final Supplier<Long> recentDateSeconds;

  private RestoreClient(AdminClient admin, Output output) {
    this.admin = admin;
    this.output = output;
    this.recentDateSeconds = Suppliers.memoizeWithExpiration(this::readDateSeconds, MAX_DATE_AGE);
  }

  /** Returns a client of the first of {@code nodes} that answers, or else of the last. */
  public static RestoreClient selectNode(List<AdminClient> nodes, Output output) {
    for (AdminClient node : nodes.subList(0, nodes.size() - 1)) {
      var client = new RestoreClient(node, output);
      try {
        var _ = client.isFleetFinalized();
        return client;
      } catch (CommandException failure) {
        output.printProgress("Trying the next --admin address: " + failure.getMessage());
      }
    }
    return new RestoreClient(nodes.getLast(), output);
  }

  public boolean isFleetFinalized() {
    return requestJson("GET", AdminClient.RESTORE_STATUS_PATH, new byte[0], "finalized")
        .path("finalized")
        .asBoolean();
  }

  long readDateSeconds() {
    return requestDate("GET", "/v1/restore/date", new byte[0]);
  }

  /** Returns 0 if the node's bucket has no origin, or the node has release 0.4.0. */
  long readOriginDateSeconds() {
    return requestJson("GET", AdminClient.RESTORE_STATUS_PATH, new byte[0], "record")
        .path("originDateSeconds")
        .asLong(0);
  }

  LeaseVersion readLeaseVersion() {
    JsonNode status =
        requestJson("GET", AdminClient.RESTORE_STATUS_PATH, new byte[0], "leaseVersion");
    return LeaseVersion.parseVersion(status.path("leaseVersion").asString())
        .orElseThrow(() -> new CommandException("the --admin node is joining the fleet"));
  }

  /**
   * Fails unless the fleet's application can read cells that have {@code backupSchema}. Returns a
   * date that the store has reported during this call.
   */
  long checkSchema(RecordedSchema backupSchema) {
    return requestDate("PUT", "/v1/restore/schema?dryRun=true", backupSchema.toByteArray());
  }

  /**
   * Adds the backup's members to the fleet's schema, which binds later versions. Must directly
   * precede the first replacement.
   */
  void importSchema(RecordedSchema backupSchema) {
    requestDate("PUT", "/v1/restore/schema?dryRun=false", backupSchema.toByteArray());
  }

  /**
   * Waits until every replacement that was sent before {@code startDateSeconds} has passed its
   * deadline.
   */
  void awaitEarlierDeadlines(long startDateSeconds) {
    output.printProgress(
        "Waiting up to %d s, until the requests of any earlier restore have expired."
            .formatted(START_DELAY.toSeconds()));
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

  @Override
  public CompletableFuture<RestoreRecord> readRecord() {
    return requestRecord("GET", AdminClient.RESTORE_STATUS_PATH, new byte[0]);
  }

  @Override
  public CompletableFuture<RestoreRecord> updateRecord(RestoreRecordUpdate update) {
    return requestRecord("PUT", "/v1/restore/record", update.toByteArray());
  }

  @Override
  public CompletableFuture<Void> sendRequests(
      RequestSource source, BiConsumer<CellId, ByteString> replyHandler) {
    var progress = new ProgressPrinter(output);
    var activity = new AtomicReference<>("");
    return captureResult(() -> {
      uploadRequests(
          sender ->
              source.produceRequests(request -> {
                activity.set(describeActivity(request));
                sender.accept(request);
              }),
          (cell, response) -> {
            if (!response.hasReply()) {
              throw BatchUpload.createException(cell, response.getError());
            }
            replyHandler.accept(cell, response.getReply().getBody());
            progress.countCell(String.valueOf(activity.get()));
          });
      return null;
    });
  }

  /** Like {@link #sendRequests}, but also passes on the errors that a repeat would not resolve. */
  public void uploadRequests(
      RequestSource source, BiConsumer<CellId, CellResponse> responseHandler) {
    new BatchUploader(admin, recentDateSeconds, responseHandler).uploadRequests(source);
  }

  private static String describeActivity(CellRequest request) {
    if (!request.hasRestoreStep()) {
      return request.getCommand() ? "Replacing" : "Comparing";
    }
    return switch (request.getRestoreStep().getPhase()) {
      case RESTORE_LOCKED -> "Locking";
      case RESTORE_REPLACED -> "Replacing";
      case RESTORE_UNLOCKED, UNRECOGNIZED -> "Unlocking";
    };
  }

  private CompletableFuture<RestoreRecord> requestRecord(String method, String path, byte[] body) {
    return captureResult(() ->
        AdminClient.parseMessage(
            requestJson(method, path, body, "record").path("record"), RestoreRecord.parser()));
  }

  private static <T> CompletableFuture<T> captureResult(Supplier<T> call) {
    try {
      return completedFuture(call.get());
    } catch (RuntimeException failure) {
      return failedFuture(failure);
    }
  }

  private long requestDate(String method, String path, byte[] body) {
    return requestJson(method, path, body, "dateSeconds").path("dateSeconds").asLong();
  }

  private JsonNode requestJson(String method, String path, byte[] body, String requiredMember) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      HttpResponse<String> response =
          admin.sendRequest(method, path, Map.of(), BodyPublishers.ofByteArray(body));
      if (response.statusCode() == 404) {
        throw new CommandException(
            "%s %s returned 404: --admin must be the --admin-listen address of a node of this release"
                .formatted(method, response.uri()));
      }
      if (!isRetryable(response) || hasTimedOut(stopwatch)) {
        return AdminClient.parseResult(response, requiredMember);
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  static boolean isRetryable(HttpResponse<String> response) {
    return AdminClient.parseBody(response).path("retryable").asBoolean(false);
  }

  static boolean hasTimedOut(Stopwatch stopwatch) {
    return stopwatch.elapsed().compareTo(TIMEOUT) > 0;
  }
}
