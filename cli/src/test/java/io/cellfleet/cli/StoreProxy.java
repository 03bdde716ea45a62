package io.cellfleet.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** A proxy of a store that lets a test observe and redirect each request. */
final class StoreProxy implements AutoCloseable {
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("host", "connection", "content-length", "transfer-encoding");

  interface Interceptor {
    /** Returns the path and query to request from the store. */
    String rewriteTarget(HttpExchange exchange) throws IOException, InterruptedException;
  }

  volatile int maxBodyBytes = Integer.MAX_VALUE;

  /** Imitates MinIO before RELEASE.2025-09-07. */
  volatile boolean ignoresIfMatchOfAbsentKey;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private final int storePort;
  private final Interceptor interceptor;

  StoreProxy(int storePort, Interceptor interceptor) throws IOException {
    this.storePort = storePort;
    this.interceptor = interceptor;
    server = HttpServer.create(StubServer.ANY_PORT, 1_024, "/", this::handleRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  String getAddress() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (body.length > maxBodyBytes) {
        exchange.sendResponseHeaders(413, -1);
        return;
      }
      var request =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + storePort + interceptor.rewriteTarget(exchange)))
              .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body));
      copyHeaders(exchange.getRequestHeaders(), request::header);
      HttpResponse<byte[]> response = http.send(request.build(), BodyHandlers.ofByteArray());
      if (ignoresIfMatchOfAbsentKey && response.statusCode() == 404 && body.length > 0) {
        var unconditional =
            HttpRequest.newBuilder(
                request.build(), (name, _) -> !name.equalsIgnoreCase("If-Match"));
        response = http.send(unconditional.build(), BodyHandlers.ofByteArray());
      }
      copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(
          response.statusCode(), response.body().length == 0 ? -1 : response.body().length);
      exchange.getResponseBody().write(response.body());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void copyHeaders(
      Map<String, List<String>> headers, BiConsumer<String, String> target) {
    headers.forEach((name, values) -> {
      if (!CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
        values.forEach(value -> target.accept(name, value));
      }
    });
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }
}
