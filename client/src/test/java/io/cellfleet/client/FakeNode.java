package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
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

  /** Empty for a node that has not joined. */
  volatile String fleetId = "fleet";

  volatile boolean isFinalized = true;

  /** The ids whose bucket this node has. */
  volatile Set<String> previousFleetIds = Set.of();

  /** Is called for each request, so that this node can act as a load balancer. */
  volatile Function<HttpExchange, String> backendFleetId = _ -> fleetId;

  volatile boolean hasLiveLease = true;
  volatile String leaseVersion = "";

  /** The versions of leases that this node's bucket lacks, because it is an earlier copy. */
  volatile Set<String> missingLeaseVersions = Set.of();

  /** Whether each ping's response closes its connection, as during a stop. */
  volatile boolean closesAfterPing;

  /** A proxy's answer to {@code GET /v1/routes}, or null if it passes that path. */
  volatile Response routesRefusal;

  /** Likewise for {@code GET /v1/cells/fleet}. */
  volatile Response fleetRefusal;

  volatile long dateSeconds;
  volatile Runnable beforeResponse = () -> {};

  final List<Headers> webServerRequests = new CopyOnWriteArrayList<>();

  private volatile CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
  private volatile String routes = "";
  private volatile List<Response> responses = List.of(Response.OK);
  private final HttpServer server;
  private final Set<InetSocketAddress> nodeConnections = ConcurrentHashMap.newKeySet();
  private volatile Response webPage;

  FakeNode() throws IOException {
    this(HttpServer.create());
  }

  FakeNode(HttpServer server) throws IOException {
    this.server = server;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    HttpHandler routesHandler =
        exchange -> {
          routeRequestCount.incrementAndGet();
          if (!exchange.getRequestHeaders().containsKey("Cell-Fleet")) {
            unpinnedRouteRequestCount.incrementAndGet();
          }
          String id = backendFleetId.apply(exchange);
          if (admitRequest(exchange, id)) {
            String identity =
                ("\"fleetId\":\"%s\",\"isFinalized\":%b,\"isSuccessor\":%b,"
                        + "\"hasLiveLease\":%b,\"leaseVersion\":\"%s\",\"dateSeconds\":%d,")
                    .formatted(
                        id,
                        isFinalized,
                        previousFleetIds.contains(getParameter(exchange, "previousFleetId"))
                            && !missingLeaseVersions.contains(
                                getParameter(exchange, "previousLeaseVersion")),
                        hasLiveLease,
                        leaseVersion,
                        dateSeconds);
            sendResponse(
                exchange, new Response(200, "{%s\"nodes\":[%s]}".formatted(identity, routes)));
          }
        };
    server.createContext(
        "/v1/cells/fleet", exchange -> refuseOrForward(exchange, fleetRefusal, routesHandler));
    server.createContext(
        "/v1/routes", exchange -> refuseOrForward(exchange, routesRefusal, routesHandler));
    server.createContext(
        "/v1/ping",
        exchange -> {
          if (closesAfterPing) {
            exchange.getResponseHeaders().set("Connection", "close");
          }
          if (admitRequest(exchange, fleetId)) {
            sendResponse(exchange, new Response(200, "{\"fleetId\":\"%s\"}".formatted(fleetId)));
          }
        });
    server.createContext(
        "/v1/cells",
        exchange -> {
          if (!admitRequest(exchange, backendFleetId.apply(exchange))) {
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
          beforeResponse.run();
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

  /**
   * Ends the node's connections at their next request, and answers all others with {@code page}.
   */
  void replaceWithWebServer(Response page) {
    webPage = page;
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

  private boolean admitRequest(HttpExchange exchange, String id) throws IOException {
    resumed.join();
    if (webPage == null) {
      nodeConnections.add(exchange.getRemoteAddress());
    } else if (nodeConnections.remove(exchange.getRemoteAddress())) {
      exchange.close();
      return false;
    } else {
      webServerRequests.add(exchange.getRequestHeaders());
      sendResponse(exchange, webPage);
      return false;
    }
    String expectedId = exchange.getRequestHeaders().getFirst("Cell-Fleet");
    if (id.isEmpty() || expectedId == null || expectedId.equals(id)) {
      return true;
    }
    sendResponse(exchange, Response.createProblem(421, "wrong_fleet"));
    return false;
  }

  private static String getParameter(HttpExchange exchange, String name) {
    return new QueryStringDecoder(exchange.getRequestURI())
        .parameters()
        .getOrDefault(name, List.of(""))
        .getFirst();
  }

  private static void refuseOrForward(HttpExchange exchange, Response refusal, HttpHandler handler)
      throws IOException {
    if (refusal == null) {
      handler.handle(exchange);
    } else {
      sendResponse(exchange, refusal);
    }
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    try (exchange) {
      byte[] body = response.body().getBytes(UTF_8);
      if (response.body().contains("retryable")) {
        exchange
            .getResponseHeaders()
            .putIfAbsent(
                "Cell-Client-Port", List.of(String.valueOf(exchange.getRemoteAddress().getPort())));
      }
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
