package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellfleet.server.testing.DelayingProxy;
import io.cellfleet.server.testing.RawHttpClient;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every request that races with {@link HttpServer#stop} gets a response. */
@Timeout(60)
final class HttpServerStopTest extends HttpServerFixture {
  /** Longer than a test may take. */
  private static final Duration LONG_REUSE_TIMEOUT = Duration.ofMinutes(5);

  @BeforeEach
  void startDefaultServer() throws IOException {
    startServer(HttpLimits.DEFAULT, BearerToken.NONE);
  }

  @Test
  void refusesRequestThatIsInTransitUntilAfterExit() throws Exception {
    try (var proxy = new DelayingProxy(server.getAddress());
        var client = new RawHttpClient(proxy.getAddress())) {
      assertThat(client.sendRequest(COMMAND, "{}").readResponse().status()).isEqualTo(200);
      proxy.delay = Duration.ofSeconds(1);

      stopServer(Duration.ZERO).get();
      client.sendRequest(COMMAND, "{}");

      assertProblem(client.readResponse(), 503, "node_stopping");
      assertThat(node.clientRequests).hasSize(1);
    }
  }

  @Test
  void refusesRequestWithIncompleteHeadersAndNeverRunsIt() throws Exception {
    RawHttpClient client = openUsedConnection();
    client.sendText(COMMAND + " HTTP/1.1\r\n");

    var stopped = stopServer(Duration.ZERO);
    RawHttpClient.Response response = client.readResponse();
    client.sendText("Host: localhost\r\nContent-Length: 2\r\n\r\n{}").shutdownOutput();
    stopped.get();

    assertProblem(response, 503, "node_stopping");
    assertThat(response.headers()).containsEntry("Connection", "close");
    assertThat(node.clientRequests).hasSize(1);
  }

  /**
   * Node's http.Agent can lose a request to any input on an idle connection. Python's http.client
   * writes the body separately, which fails if the headers have caused a reset.
   */
  @Test
  void sendsNothingOnRecentlyUsedConnectionUntilItsNextRequest() throws Exception {
    RawHttpClient client = openUsedConnection();
    RawHttpClient monitoringClient = openUsedConnection("Cell-Monitors-Idle: true");

    var stopped = stopServer(LONG_REUSE_TIMEOUT);
    // Without its header, this connection would be refused no earlier than the older one.
    assertProblem(monitoringClient.readResponse(), 503, "node_stopping");
    Thread.sleep(200); // Exceeds the linger after an unsolicited response.
    assertThat(client.hasUnreadInput()).isFalse();
    assertThat(stopped).isNotDone();

    String body = " ".repeat(256 << 10);
    client.sendText(COMMAND + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n");
    RawHttpClient.Response response = client.sendText(body).readResponse();
    stopped.get();

    assertProblem(response, 503, "node_stopping");
    assertThat(response.headers()).containsEntry("Connection", "close");
    assertThat(node.clientRequests).hasSize(2);
  }

  @Test
  void refusesInAdvanceAfterReuseWindow() throws Exception {
    long startNanos = System.nanoTime();
    RawHttpClient client = openUsedConnection();

    stopServer(LONG_REUSE_TIMEOUT).get();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(HttpConnection.REUSE_WINDOW);
    assertProblem(client.readResponse(), 503, "node_stopping");
  }

  @Test
  void answersRequestsInAcceptBacklog() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var clients = new ArrayList<RawHttpClient>();

    // Connecting from the event loop keeps it from accepting meanwhile.
    var stopped = new CompletableFuture<Void>();
    var _ =
        loop.getNettyLoop()
            .submit(() -> {
              for (int index = 0; index < 20; index++) {
                clients.add(openConnection().sendRequest(COMMAND, "{}"));
              }
              var _ = server.stop(Duration.ZERO).thenAccept(stopped::complete);
              return null;
            })
            .get();

    var statuses = new ArrayList<Integer>();
    for (RawHttpClient client : clients) {
      statuses.add(client.readResponse().status());
      client.close();
    }
    stopped.get();
    assertThat(statuses).isSubsetOf(200, 503);
    assertThat(statuses).filteredOn(status -> status == 200).hasSameSizeAs(node.clientRequests);
  }

  private RawHttpClient openUsedConnection(String... headers) throws IOException {
    RawHttpClient client = openConnection();
    assertThat(client.sendRequest(COMMAND, "{}", headers).readResponse().status()).isEqualTo(200);
    return client;
  }
}
