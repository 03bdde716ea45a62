package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A cell API on a free loopback port that records requests and sends configured responses. */
final class FakeNode implements AutoCloseable {
  record Request(String target, Headers headers, String body) {}

  record Response(int status, String body) {
    static final Response OK = new Response(200, "{}");

    static Response createProblem(int status, String code) {
      return new Response(
          status,
          "{\"code\":\"%s\",\"detail\":\"the detail\",\"retryable\":false}".formatted(code));
    }
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();
  final AtomicInteger routeRequestCount = new AtomicInteger();
  final AtomicInteger unpinnedRouteRequestCount = new AtomicInteger();
  volatile String owner = "a";
  volatile Headers extraHeaders = Headers.of();

  /** Empty for a node of the first release. */
  volatile String fleetId = "";

  private volatile CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
  private volatile String routes = "";
  private volatile List<Response> responses = List.of(Response.OK);
  private final HttpServer server;

  FakeNode() throws IOException {
    this(HttpServer.create());
  }

  FakeNode(HttpServer server) throws IOException {
    this.server = server;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/routes",
        exchange -> {
          routeRequestCount.incrementAndGet();
          if (!exchange.getRequestHeaders().containsKey("Cell-Fleet")) {
            unpinnedRouteRequestCount.incrementAndGet();
          }
          if (admitRequest(exchange)) {
            String identity =
                fleetId.isEmpty()
                    ? ""
                    : "\"fleetId\":\"%s\",\"hasOlderNodes\":false,".formatted(fleetId);
            sendResponse(
                exchange, new Response(200, "{%s\"nodes\":[%s]}".formatted(identity, routes)));
          }
        });
    server.createContext(
        "/v1/cells",
        exchange -> {
          if (!admitRequest(exchange)) {
            return;
          }
          Response response = responses.get(Math.min(requests.size(), responses.size() - 1));
          requests.add(
              new Request(
                  exchange.getRequestURI().toString(),
                  exchange.getRequestHeaders(),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          exchange
              .getResponseHeaders()
              .putAll(Headers.of("Cell-Owner", owner, "Cell-Version", "7", "Cell-Generation", "3"));
          exchange.getResponseHeaders().putAll(extraHeaders);
          sendResponse(exchange, response);
        });
    server.start();
  }

  /** Fails if any query fails. */
  static void sendQueriesUntil(FleetClient client, BooleanSupplier condition) {
    CellReference cell = client.getCell("cart", "alice");
    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> {
          Stream.generate(() -> cell.sendQueryAsync("listItems", Void.class))
              .limit(8)
              .toList()
              .forEach(CompletableFuture::join);
          return condition.getAsBoolean();
        });
  }

  /** Accepts connections but answers nothing, like a stopped process. */
  void pauseRequests() {
    resumed = new CompletableFuture<>();
  }

  void resumeRequests() {
    resumed.complete(null);
  }

  /** The last response repeats. */
  void setResponses(Response... sequence) {
    responses = List.of(sequence);
  }

  void setRoutes(String... entries) {
    routes = String.join(",", entries);
  }

  String formatRoute(String nodeId, String shard) {
    return "{\"nodeId\":\"%s\",\"url\":\"%s\",\"shards\":[\"%s\"]}"
        .formatted(nodeId, getUrl(), shard);
  }

  String getUrl() {
    return (server instanceof HttpsServer ? "https" : "http")
        + "://127.0.0.1:"
        + server.getAddress().getPort();
  }

  private boolean admitRequest(HttpExchange exchange) throws IOException {
    resumed.join();
    String expectedId = exchange.getRequestHeaders().getFirst("Cell-Fleet");
    if (fleetId.isEmpty() || expectedId == null || expectedId.equals(fleetId)) {
      return true;
    }
    sendResponse(exchange, Response.createProblem(421, "wrong_fleet"));
    return false;
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    try (exchange) {
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    resumeRequests();
    server.stop(0);
  }
}
