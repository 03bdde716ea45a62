package io.cellfleet.faults;

import static com.google.common.base.Preconditions.checkState;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.history.Operation.Origin;
import io.cellfleet.client.Outcome.FailureKind;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Sends requests to chosen nodes. Its probe cells are inventories, enough to reach every shard, and
 * their requests enter the history. Unlike the load, they have no idempotency key and no backoff.
 * Thread-safe.
 */
record ProbeClient(HttpClient http, HistoryWriter history) {
  static final int CELL_COUNT = 512;

  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  /** The outcome of one attempt. The status is 0 if the connection failed. */
  record Response(int status, long version, long generation, String owner, JsonNode body) {
    String getCode() {
      return body.path("code").asString("");
    }

    /** At its descriptor limit, this process cannot create the socket, so no node is involved. */
    FailureKind getFailureKind() {
      return getCode().endsWith("Too many open files")
          ? FailureKind.NOT_SENT
          : FailureKind.CONNECTION_LOST;
    }

    boolean isRetryable() {
      return status == 0 || body.path("retryable").asBoolean(false);
    }
  }

  interface IndexedTask<T> {
    T runTask(int index) throws Exception;
  }

  static <T> List<T> runConcurrently(int taskCount, IndexedTask<T> task) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var values = new ArrayList<T>();
      for (Future<T> future :
          IntStream.range(0, taskCount)
              .mapToObj(index -> threads.submit(() -> task.runTask(index)))
              .toList()) {
        values.add(future.get());
      }
      return values;
    }
  }

  /** Sends attempts to random {@code entryNodes}, and returns the first final response. */
  static Response retryRequest(
      List<NodeMonitor> entryNodes, Function<NodeMonitor, Response> attempt)
      throws InterruptedException {
    var last = new AtomicReference<Response>();
    Polling.waitUntil(
        "a request gets a final response",
        RETRY_TIMEOUT,
        () -> {
          last.set(
              attempt.apply(
                  entryNodes.get(ThreadLocalRandom.current().nextInt(entryNodes.size()))));
          return !last.get().isRetryable();
        });
    return last.get();
  }

  static String getCell(int cellIndex) {
    return "inventory/probe-" + cellIndex;
  }

  /** Returns, by cell index, once each probe cell has acknowledged a write. */
  List<Response> writeAllCells(List<NodeMonitor> entryNodes) throws Exception {
    return runConcurrently(
        CELL_COUNT, index -> retryRequest(entryNodes, node -> writeCell(node, index)));
  }

  void readBackCells(List<NodeMonitor> entryNodes) throws Exception {
    runConcurrently(
        CELL_COUNT,
        index -> retryRequest(entryNodes, node -> sendProbe(node, index, false, Origin.READ_BACK)));
  }

  Response writeCell(NodeMonitor node, int cellIndex) {
    return sendProbe(node, cellIndex, true, Origin.DIRECT);
  }

  Response readCell(NodeMonitor node, int cellIndex) {
    return sendProbe(node, cellIndex, false, Origin.DIRECT);
  }

  /** Sends one attempt that does not enter the history. An empty {@code body} makes it a query. */
  Response sendRequest(NodeMonitor node, String path, String body, String... headers) {
    int port = node.getAddress().endpoint().getPort();
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/cells/" + path));
    if (!body.isEmpty()) {
      request.POST(BodyPublishers.ofString(body));
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      return parseResponse(http.send(request.build(), BodyHandlers.ofString()));
    } catch (IOException e) {
      return new Response(0, -1, -1, "", Json.createObject().put("code", e.toString()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for path=" + path, e);
    }
  }

  private static Response parseResponse(HttpResponse<String> response) {
    int status = response.statusCode();
    HttpHeaders headers = response.headers();
    var parsed =
        new Response(
            status,
            headers.firstValueAsLong("Cell-Version").orElse(-1),
            headers.firstValueAsLong("Cell-Generation").orElse(-1),
            headers.firstValue("Cell-Owner").orElse(""),
            Json.MAPPER.readTree(response.body()));
    boolean refused = status == 429 || status == 503;
    checkState(
        parsed.isRetryable() == (refused || status == 504), "Wrong retryable member in %s", parsed);
    checkState(
        !refused || headers.firstValue("Retry-After").isPresent(), "No Retry-After in %s", parsed);
    return parsed;
  }

  private Response sendProbe(NodeMonitor node, int cellIndex, boolean isWrite, Origin origin) {
    String method = isWrite ? "addStock" : "getStock";
    JsonNode input =
        isWrite
            ? Json.createObject().put("quantity", ThreadLocalRandom.current().nextInt(1, 10_000))
            : Json.createObject();
    long startUs = history.getTimeUs();
    Response response =
        sendRequest(node, getCell(cellIndex) + "/" + method, isWrite ? input.toString() : "");
    Reply reply =
        response.status() == 200
            ? new Reply(
                response.version(),
                response.generation(),
                response.owner(),
                false,
                false,
                false,
                response.body())
            : null;
    var attempt =
        new AttemptRecord(
            node.getNodeId(),
            startUs,
            history.getTimeUs(),
            response.status(),
            response.status() == 0 ? response.getFailureKind() : null,
            reply == null ? response.getCode() : null,
            reply);
    String key = isWrite ? UUID.randomUUID().toString() : null;
    history.recordOperation(
        new Operation(getCell(cellIndex), method, key, input, origin, startUs, List.of(attempt)));
    return response;
  }
}
