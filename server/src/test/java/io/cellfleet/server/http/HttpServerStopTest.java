package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellfleet.server.testing.DelayingProxy;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.TestConfigs;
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

  @BeforeEach
  void startDefaultServer() throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, BearerToken.NONE);
  }

  @Test
  void refusesRequestThatIsInTransitUntilAfterExit() throws Exception {
    try (var proxy = new DelayingProxy(server.getAddress());
        var client = new RawHttpClient(proxy.getAddress())) {
      assertThat(client.sendRequest(COMMAND, "{}").readResponse().status()).isEqualTo(200);
      proxy.delay = Duration.ofSeconds(1);

      stopServer().get();
      client.sendRequest(COMMAND, "{}");

      assertProblem(client.readResponse(), 503, "node_stopping");
      assertThat(node.clientRequests).hasSize(1);
    }
  }

  @Test
  void refusesRequestWithIncompleteHeadersAndNeverRunsIt() throws Exception {
    RawHttpClient client = openUsedConnection();
    client.sendText(COMMAND + " HTTP/1.1\r\n");

    var stopped = stopServer();
    RawHttpClient.Response response = client.readResponse();
    client.sendText("Host: localhost\r\nContent-Length: 2\r\n\r\n{}").shutdownOutput();
    stopped.get();

    assertProblem(response, 503, "node_stopping");
    assertThat(response.headers()).containsEntry("Connection", "close");
    assertThat(node.clientRequests).hasSize(1);
  }

  @Test
  void refusesConnectionThatNeverSendsRequest() throws Exception {
    RawHttpClient client = openConnection();
    openUsedConnection(); // Accepted after the other one.

    stopServer().get();

    assertProblem(client.readResponse(), 503, "node_stopping");
  }

  @Test
  void servesRequestsInAcceptBacklog() throws Exception {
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
              var _ = server.stop().thenAccept(stopped::complete);
              return null;
            })
            .get();

    var statuses = new ArrayList<Integer>();
    for (RawHttpClient client : clients) {
      statuses.add(client.readResponse().status());
      client.close();
    }
    stopped.get();
    assertThat(statuses).containsOnly(200).hasSameSizeAs(node.clientRequests);
  }

  private RawHttpClient openUsedConnection() throws IOException {
    RawHttpClient client = openConnection();
    assertThat(client.sendRequest(COMMAND, "{}").readResponse().status()).isEqualTo(200);
    return client;
  }
}
