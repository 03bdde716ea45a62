package io.cellfleet.cli.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.api.Principal;
import io.cellfleet.server.token.Grant;
import io.cellfleet.server.token.TokenClaims;
import io.cellfleet.server.token.TokenSigner;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The backend of the example shop. It serves the page and signs a scoped token for it. The page
 * then calls the nodes directly.
 */
final class ShopServer implements AutoCloseable {
  private static final String ID_PREFIX = "shop:";
  private static final List<String> SKUS =
      List.of(ID_PREFIX + "tea", ID_PREFIX + "coffee", ID_PREFIX + "cocoa");
  private static final Duration TOKEN_LIFETIME = Duration.ofMinutes(15);
  private static final Pattern USER_NAME = Pattern.compile("[\\w.-]{1,64}");
  private static final Map<String, String> CONTENT_TYPES_BY_PATH =
      Map.of(
          "/index.html", "text/html",
          "/style.css", "text/css",
          "/shop.js", "text/javascript",
          "/fleet.js", "text/javascript",
          "/nodes.js", "text/javascript");

  private record Session(
      String user, String cartId, List<String> skus, String token, List<URI> nodeUrls) {}

  private final DevPorts ports;
  private final TokenSigner signer;
  private final HttpServer server;

  ShopServer(DevPorts ports, TokenSigner signer) throws IOException {
    this.ports = ports;
    this.signer = signer;
    URI url = ports.getShopUrl();
    server = HttpServer.create(new InetSocketAddress(url.getHost(), url.getPort()), 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  /** Returns the origins under which a browser on this machine can open the page. */
  static List<String> listOrigins(DevPorts ports) {
    return List.of(
        ports.getShopUrl().toString(), "http://localhost:" + ports.getShopUrl().getPort());
  }

  @Override
  public void close() {
    server.stop(/* delay= */ 0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath().replaceFirst("^/$", "/index.html");
    String contentType = CONTENT_TYPES_BY_PATH.get(path);
    if (!listOrigins(ports).contains("http://" + exchange.getRequestHeaders().getFirst("Host"))) {
      // After DNS rebinding, a foreign page could otherwise read a token.
      sendResponse(exchange, 403, "text/plain", "Expected the URL " + ports.getShopUrl());
    } else if (path.equals("/session")) {
      sendSession(exchange);
    } else if (contentType != null) {
      String content =
          Resources.toString(Resources.getResource(ShopServer.class, "shop" + path), UTF_8);
      sendResponse(exchange, 200, contentType, content);
    } else {
      sendResponse(exchange, 404, "text/plain", "The shop has no such page");
    }
  }

  /** A real shop would take the user from its login, and would let no customer restock. */
  private void sendSession(HttpExchange exchange) throws IOException {
    List<String> users =
        new QueryStringDecoder(exchange.getRequestURI())
            .parameters()
            .getOrDefault("user", List.of("alice"));
    if (users.size() > 1 || !USER_NAME.matcher(users.getFirst()).matches()) {
      sendResponse(
          exchange,
          400,
          "text/plain",
          "Expected one ?user=NAME with 1 to 64 ASCII letters or digits");
      return;
    }
    String user = users.getFirst();
    String cartId = ID_PREFIX + user;
    List<String> cartMethods = List.of("addItem", "removeItem", "getSummary", "submitCart");
    var claims =
        new TokenClaims(
            new Principal(user, Map.of()),
            List.of(
                new Grant("cart", cartId, /* isPrefix= */ false, cartMethods),
                new Grant(
                    "inventory", ID_PREFIX, /* isPrefix= */ true, List.of("getStock", "addStock"))),
            Instant.now().plus(TOKEN_LIFETIME));
    // The nodes inherit these variables.
    String token =
        signer.signToken(
            System.getenv().getOrDefault("CELLFLEET_JWT_ISSUER", TokenClaims.DEFAULT_ISSUER),
            System.getenv().getOrDefault("CELLFLEET_JWT_AUDIENCE", TokenClaims.DEFAULT_AUDIENCE),
            claims);
    // The page limits its streams per origin, so each origin needs the connections of another host.
    String host = HostAndPort.fromString(exchange.getRequestHeaders().getFirst("Host")).getHost();
    List<URI> nodeUrls =
        IntStream.range(0, ports.nodeCount())
            .mapToObj(
                index -> URI.create("http://" + host + ":" + ports.getCellUrl(index).getPort()))
            .toList();
    String json =
        JsonMapper.shared().writeValueAsString(new Session(user, cartId, SKUS, token, nodeUrls));
    sendResponse(exchange, 200, "application/json", json);
  }

  private static void sendResponse(
      HttpExchange exchange, int status, String contentType, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
