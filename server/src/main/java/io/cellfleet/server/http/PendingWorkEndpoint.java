package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.cellfleet.core.Node;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.FailingWork;
import io.cellfleet.core.proto.FailingWorkList;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.storage.state.PendingWork;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.codec.PercentEncoding;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The admin routes that list the failing messages, continuations and tasks, and discard one. */
final class PendingWorkEndpoint {
  static final String PATH = "/v1/pending";

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * The intervals double up to this, so they sum to 6.3 s, which is within a request's deadline.
   */
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(3_200);

  private static final Problem DISCARD_PENDING =
      new Problem(
          HttpResponseStatus.GATEWAY_TIMEOUT,
          "discard_pending",
          "The sender has stored the discard, but the receiver has not confirmed it, so a delivery in progress may still run; repeat the request until it gets 200 or 404");

  private PendingWorkEndpoint() {}

  /** Returns whether {@code path} is that of one message, continuation or task. */
  static boolean isEntryPath(String path) {
    return path.startsWith(PATH + "/");
  }

  static CompletableFuture<FullHttpResponse> listEntries(Node node, Scheduler scheduler) {
    return node.listFailingWork()
        .thenCompose(list ->
            list.isPresent()
                ? scheduler.compute(() -> encodeList(list.get()))
                : completedFuture(
                    ReadinessEndpoint.describeNotReady(node.getReport().state()).toResponse()));
  }

  /** Throws {@link IllegalArgumentException} with the cause if {@code path} is invalid. */
  static CellRequest parseDiscard(String path) {
    List<String> parts = Splitter.on('/').splitToList(path.substring(PATH.length() + 1));
    Long sequence = parts.size() == 3 ? Longs.tryParse(parts.getLast()) : null;
    checkArgument(
        sequence != null && sequence > 0 && Names.isValidName(parts.getFirst()),
        "The path is '%s', expected %s/TYPE/ID/SEQUENCE with a percent-encoded ID",
        path,
        PATH);
    String id = PercentEncoding.decodeSegment(parts.get(1));
    Names.checkId("cell id", id);
    return SystemCommands.buildCommand(parts.getFirst(), id).setDiscardedSequence(sequence).build();
  }

  static CompletableFuture<FullHttpResponse> discardEntry(
      Node node, Scheduler scheduler, CellRequest request) {
    if (!node.isFinalized()) {
      return completedFuture(Problem.fromCellError(CellErrors.FEATURE_UNAVAILABLE).toResponse());
    }
    return node.handleClientRequest(request)
        .thenCompose(response ->
            awaitsReceipt(response)
                ? pollReceipt(node, scheduler, request, MIN_POLL_INTERVAL)
                : completedFuture(encodeDiscard(request, response)));
  }

  /** Repeats the discard, which changes nothing, until the message is no longer pending. */
  private static CompletableFuture<FullHttpResponse> pollReceipt(
      Node node, Scheduler scheduler, CellRequest request, Duration interval) {
    if (interval.compareTo(MAX_POLL_INTERVAL) > 0) {
      return completedFuture(DISCARD_PENDING.toResponse());
    }
    var elapsed = new CompletableFuture<Void>();
    scheduler.schedule(interval, () -> elapsed.complete(null));
    return elapsed
        .thenCompose(_ -> node.handleClientRequest(request))
        .thenCompose(response ->
            response.hasError() || awaitsReceipt(response)
                ? pollReceipt(node, scheduler, request, interval.multipliedBy(2))
                : completedFuture(encodeDiscarded()));
  }

  private static boolean awaitsReceipt(CellResponse response) {
    return response.getReply().getBody().equals(PendingWork.AWAITS_RECEIPT);
  }

  private static FullHttpResponse encodeDiscard(CellRequest request, CellResponse response) {
    if (response.hasError()) {
      return Problem.fromCellError(response.getError()).toResponse();
    }
    if (response.getReply().getBody().isEmpty()) {
      return new Problem(
              HttpResponseStatus.NOT_FOUND,
              "not_pending",
              "The cell has no pending message, handler or task with sequence=%d; it may have finished or been discarded"
                  .formatted(request.getDiscardedSequence()))
          .toResponse();
    }
    return encodeDiscarded();
  }

  private static FullHttpResponse encodeDiscarded() {
    return createJson(JsonMapper.shared().createObjectNode().put("discarded", true));
  }

  private static FullHttpResponse encodeList(FailingWorkList list) {
    ObjectNode json = JsonMapper.shared().createObjectNode();
    ArrayNode entries = json.putArray("entries");
    for (FailingWork work : list.getEntriesList()) {
      ObjectNode entry =
          entries
              .addObject()
              .put("type", work.getType())
              .put("id", work.getId())
              .put("sequence", work.getSequence())
              .put("kind", work.getKind().name().toLowerCase(Locale.ROOT))
              .put("method", work.getMethod())
              .put("attemptCount", work.getAttemptCount())
              .put("lastError", work.getLastError());
      if (work.getKind() == FailingWork.Kind.MESSAGE) {
        entry.put("receiverId", work.getReceiverId());
      }
    }
    list.getUnreachableNodeIdsList().forEach(json.putArray("unreachableNodes")::add);
    return createJson(json);
  }

  private static FullHttpResponse createJson(ObjectNode json) {
    return Responses.create(
        HttpResponseStatus.OK,
        "application/json",
        Unpooled.copiedBuffer(json.toString(), StandardCharsets.UTF_8));
  }
}
