package io.cellfleet.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A proxy of the store that answers a share of the requests by itself. Thread-safe. */
final class StoreGateway implements Closeable {
  private record Page(int status, String body) {}

  private static final List<Page> PAGES =
      List.of(
          new Page(200, ""),
          new Page(200, "<html><body>Maintenance</body></html>"),
          new Page(404, "<html><body>No upstream</body></html>"),
          new Page(412, ""));

  private static final Set<String> CONNECTION_HEADERS =
      Set.of("host", "connection", "content-length", "transfer-encoding");

  final AtomicLong pageCount = new AtomicLong();
  volatile double pageShare;

  private final HttpServer server;
  private final Supplier<BucketClient> bucket;

  /** {@code bucket} is first called when a request arrives. */
  StoreGateway(Supplier<BucketClient> bucket) throws IOException {
    this.bucket = bucket;
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.create(address, 1_024, "/", this::handleRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      var random = ThreadLocalRandom.current();
      if (random.nextDouble() >= pageShare) {
        forwardRequest(exchange, body);
        return;
      }
      Page page = PAGES.get(random.nextInt(PAGES.size()));
      exchange.getResponseHeaders().add("ETag", "\"%032x\"".formatted(pageCount.incrementAndGet()));
      sendResponse(exchange, page.status(), page.body().getBytes(UTF_8));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void forwardRequest(HttpExchange exchange, byte[] body)
      throws IOException, InterruptedException {
    BucketClient store = bucket.get();
    var request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + store.getPort() + exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body));
    copyHeaders(exchange.getRequestHeaders(), request::header);
    HttpResponse<byte[]> response =
        store.getHttpClient().send(request.build(), BodyHandlers.ofByteArray());
    copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
    sendResponse(exchange, response.statusCode(), response.body());
  }

  private static void copyHeaders(
      Map<String, List<String>> headers, BiConsumer<String, String> target) {
    headers.forEach((name, values) -> {
      if (!CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
        values.forEach(value -> target.accept(name, value));
      }
    });
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
