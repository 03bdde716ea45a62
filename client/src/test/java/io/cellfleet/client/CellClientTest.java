package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellClientTest {
  private static final CellRequest COMMAND =
      CellRequest.createCommand("cart", "c1", "addItem", "{}");
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

  private final List<HttpExchange> exchanges = new CopyOnWriteArrayList<>();
  private final List<Attempt> attempts = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void retriesRefusalsAndLostConnectionsWithOneIdempotencyKey() throws IOException {
    startServer(
        createResponder(429),
        createResponder(503),
        createResponder(504),
        HttpExchange::close,
        createResponder(200));
    try (CellClient client = createClient(LONG_TIMEOUT, LONG_TIMEOUT)) {
      assertThat(sendRequest(client, COMMAND).join())
          .isEqualTo(new Response(200, 7, 3, "node1", true, false, false, false, false, "", "{}"));
    }
    assertThat(describeAttempts()).containsExactly("429", "503", "504", "CONNECTION_LOST", "200");
    assertThat(exchanges)
        .extracting(exchange -> exchange.getRequestHeaders().getFirst("Idempotency-Key"))
        .containsOnly(COMMAND.idempotencyKey);
  }

  @Test
  void retriesOnNewConnectionAfterAttemptTimeout() throws IOException {
    startServer(_ -> {}, createResponder(409));
    try (CellClient client = createClient(Duration.ofSeconds(2), LONG_TIMEOUT)) {
      sendRequest(client, COMMAND).join();
    }
    assertThat(describeAttempts()).startsWith("TIMED_OUT").endsWith("409");
    assertThat(exchanges.getLast().getRemoteAddress())
        .isNotEqualTo(exchanges.getFirst().getRemoteAddress());
  }

  /** The budget covers only one hedge of the larger body. */
  @ParameterizedTest
  @CsvSource({"0, 3", "4000000, 2"})
  void limitsHedgesAndReportsThemAsAbandoned(int bodyBytes, int expectedAttemptCount)
      throws IOException {
    startServer(_ -> {});
    var selector =
        new EndpointSelector() {
          @Override
          public InetSocketAddress selectEndpoint(int attemptIndex) {
            return server.getAddress();
          }

          @Override
          public boolean permitsHedging() {
            return true;
          }
        };
    var command = CellRequest.createCommand("cart", "c1", "addItem", " ".repeat(bodyBytes));
    var options =
        new ClientOptions("", 1, 8, LONG_TIMEOUT, LONG_TIMEOUT, Duration.ofMillis(10), null);
    try (var client = new CellClient(options)) {
      CompletableFuture<Outcome> result = client.sendRequest(command, selector, attempts::add);
      await()
          .atMost(LONG_TIMEOUT)
          .during(Duration.ofMillis(300))
          .until(() -> exchanges.size() == expectedAttemptCount);

      createResponder(200).handle(exchanges.getFirst());
      result.join();
    }
    assertThat(describeAttempts())
        .hasSize(expectedAttemptCount)
        .startsWith("ABANDONED")
        .endsWith("ABANDONED", "200");
  }

  @Test
  void returnsLastRefusalAfterRetryTimeout() throws IOException {
    startServer(createResponder(503));
    try (CellClient client = createClient(LONG_TIMEOUT, Duration.ofMillis(200))) {
      assertThat(sendRequest(client, COMMAND).join().isRetryable()).isTrue();
    }
  }

  @Test
  void reportsAttemptWithoutEndpointAsNotSent() throws IOException {
    startServer(createResponder(200));
    try (CellClient client = createClient(LONG_TIMEOUT, LONG_TIMEOUT)) {
      client
          .sendRequest(COMMAND, index -> index == 0 ? null : server.getAddress(), attempts::add)
          .join();
    }
    assertThat(describeAttempts()).containsExactly("NOT_SENT", "200");
  }

  @Test
  void encodesIdAndParametersAndReusesConnection() throws IOException {
    startServer(createResponder(200));
    var query = CellRequest.createQuery("cart", "a/b +é", "getItem", Map.of("sku", "x&y"));
    try (CellClient client = createClient(LONG_TIMEOUT, LONG_TIMEOUT)) {
      sendRequest(client, query).join();
      sendRequest(client, query).join();
    }
    assertThat(exchanges.getFirst().getRequestURI())
        .hasToString("/v1/cells/cart/a%2Fb%20%2B%C3%A9/getItem?sku=x%26y");
    assertThat(exchanges.getFirst().getRequestHeaders().getFirst("Authorization"))
        .isEqualTo("Bearer token");
    assertThat(exchanges.getLast().getRemoteAddress())
        .isEqualTo(exchanges.getFirst().getRemoteAddress());
  }

  @Test
  void cancelsPendingRequestsOnClose() throws IOException {
    startServer(_ -> {});
    CompletableFuture<Outcome> result;
    try (CellClient client = createClient(LONG_TIMEOUT, LONG_TIMEOUT)) {
      result = sendRequest(client, COMMAND);
    }
    assertThat(result).isCompletedExceptionally();
  }

  /** Uses one handler per request, and the last one from then on. */
  private void startServer(HttpHandler... handlers) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              exchanges.add(exchange);
              handlers[Math.min(exchanges.size(), handlers.length) - 1].handle(exchange);
            });
    server.start();
  }

  private static HttpHandler createResponder(int status) {
    return exchange -> {
      Map.of(
              "Cell-Version",
              "7",
              "Cell-Generation",
              "3",
              "Cell-Owner",
              "node1",
              "Cell-Handoff",
              "true")
          .forEach(exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(status, 2);
      exchange.getResponseBody().write("{}".getBytes(UTF_8));
      exchange.close();
    };
  }

  private static CellClient createClient(Duration attemptTimeout, Duration retryTimeout) {
    return new CellClient(new ClientOptions("token", 1, 4, attemptTimeout, retryTimeout));
  }

  private CompletableFuture<Outcome> sendRequest(CellClient client, CellRequest request) {
    return client.sendRequest(request, _ -> server.getAddress(), attempts::add);
  }

  private List<String> describeAttempts() {
    return attempts.stream()
        .map(attempt ->
            switch (attempt.outcome()) {
              case Response response -> Integer.toString(response.status());
              case Failure failure -> failure.kind().name();
            })
        .toList();
  }
}
