package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/** An HTTP server on a free loopback port, whose handlers run concurrently. */
final class StubServer implements AutoCloseable {
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  record Response(int status, String body) {}

  interface Handler {
    Response handleRequest(HttpExchange exchange) throws IOException;
  }

  interface ActionHandler {
    void runAction(String action, String nodeId, String version);
  }

  private final HttpServer server;

  StubServer() throws IOException {
    this(HttpServer.create(ANY_PORT, 0));
  }

  private StubServer(HttpServer server) {
    this.server = server;
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  static StubServer startWithTls(X509Bundle certificate) throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(certificate.toKeyManagerFactory().getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create(ANY_PORT, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    return new StubServer(server);
  }

  String getAddress() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  void addRoute(String path, Handler handler) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            Response response = handler.handleRequest(exchange);
            exchange.sendResponseHeaders(response.status(), 0);
            exchange.getResponseBody().write(response.body().getBytes(UTF_8));
          }
        });
  }

  /** Returns a restart command for {@code rollout} that passes the node id to {@code handler}. */
  List<String> createRestartCommand(Consumer<String> handler) {
    String path = "/" + UUID.randomUUID();
    addRoute(
        path,
        exchange -> {
          handler.accept(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          return new Response(200, "");
        });
    return List.of(
        "curl", "-fsS", "--noproxy", "*", "--data-raw", "{node}", "http://" + getAddress() + path);
  }

  /** Returns a command for {@code rollout} that passes its environment to {@code handler}. */
  List<String> createActionCommand(ActionHandler handler) {
    List<String> curlCommand =
        createRestartCommand(body -> {
          String[] words = body.split(" ", -1);
          handler.runAction(words[0], words[1], words[2]);
        });
    return List.of(
        "sh",
        "-c",
        "curl -fsS --noproxy '*' -d \"$ROLLOUT_ACTION $ROLLOUT_NODE_ID $ROLLOUT_VERSION\" \"$0\"",
        curlCommand.getLast());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
