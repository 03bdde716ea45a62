package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.client.FakeNode.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client's only seed is a load balancer that hides the nodes. */
@Timeout(60)
class LoadBalancerTest {
  private final HttpServer balancer =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  LoadBalancerTest() throws IOException {}

  @AfterEach
  void stopBalancer() {
    balancer.stop(0);
  }

  @Test
  void retriesOnNewConnectionAfterRepeatedStatus503() {
    List<InetSocketAddress> connections = new CopyOnWriteArrayList<>();
    // As in TCP mode, the first connection stays with a node that has lost the store.
    startBalancer(exchange -> {
      connections.add(exchange.getRemoteAddress());
      return exchange.getRemoteAddress().equals(connections.getFirst())
          ? Response.createProblem(503, "node_unavailable")
          : Response.OK;
    });

    try (FleetClient client = createClient()) {
      assertThat(client.getCell("counter", "a").sendCommandAsync("increment", Map.of(), Void.class))
          .succeedsWithin(Duration.ofSeconds(40));
    }
  }

  /** The response equals that of a command that was delivered once and failed. */
  @Test
  void reportsUnknownOutcomeIfRepeatOfProxyGets400() throws IOException {
    assertThat(sendCommandThatProxyRepeats(Response.createProblem(400, "invalid_argument")))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void reportsUnknownOutcomeIfRepeatOfProxyGets500() throws IOException {
    assertThat(sendCommandThatProxyRepeats(Response.createProblem(500, "cell_exception")))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  /** The proxy discards the first try's 200, and returns the response of its repeat. */
  private CellException sendCommandThatProxyRepeats(Response repeatResponse) throws IOException {
    try (var node = new FakeNode();
        HttpClient upstream = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        FleetClient client = createClient()) {
      node.setResponses(Response.OK, repeatResponse);
      startBalancer(exchange -> {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(node.getUrl() + exchange.getRequestURI()))
                .header("Idempotency-Key", exchange.getRequestHeaders().getFirst("Idempotency-Key"))
                .POST(BodyPublishers.ofString("{}"))
                .build();
        upstream.sendAsync(request, BodyHandlers.discarding()).join();
        var response = upstream.sendAsync(request, BodyHandlers.ofString()).join();
        return new Response(response.statusCode(), response.body());
      });

      Throwable failure =
          catchThrowable(
              () -> client.getCell("counter", "a").sendCommand("increment", Map.of(), Void.class));

      if (node.requests.size() == 2
          && failure instanceof CellException exception
          && exception.getStatus() == repeatResponse.status()) {
        return exception;
      }
      throw new IllegalStateException(
          "Expected 2 requests and status=%d, got %d requests"
              .formatted(repeatResponse.status(), node.requests.size()),
          failure);
    }
  }

  private void startBalancer(Function<HttpExchange, Response> commandHandler) {
    balancer.createContext(
        "/v1/cells/counter/",
        exchange -> {
          try (exchange) {
            Response response = commandHandler.apply(exchange);
            if (response.status() == 200) {
              exchange.getResponseHeaders().set("Cell-Version", "1");
            }
            byte[] body = response.body().getBytes(UTF_8);
            exchange.sendResponseHeaders(response.status(), body.length);
            exchange.getResponseBody().write(body);
          }
        });
    balancer.start();
  }

  private FleetClient createClient() {
    return FleetClient.builder("http://127.0.0.1:" + balancer.getAddress().getPort())
        .routeToOwner(false)
        .hedgeDelay(Duration.ofSeconds(30))
        .build();
  }
}
