package io.cellfleet.bench.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class CoordinatorTest {
  @TempDir private Path directory;
  private final Closer closer = Closer.create();
  private HttpServer node;
  private FleetOptions.Remote options;
  private HistoryWriter primaryHistory;

  @BeforeEach
  void startNode() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write("{\"nodeId\": \"first\", \"state\": \"ready\"}".getBytes(UTF_8));
          }
        });
    node.start();
    closer.register(() -> node.stop(0));
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      options =
          new FleetOptions.Remote(
              urls, urls, null, URI.create("http://127.0.0.1:" + socket.getLocalPort()));
    }
    primaryHistory = new HistoryWriter(directory.resolve("primary"));
    closer.register(primaryHistory::close);
  }

  @AfterEach
  void closeResources() throws IOException {
    closer.close();
  }

  @Test
  void sharesReadinessAndStepBoundariesEvenWithoutNodes() throws Exception {
    try (var _ = Fleet.connectRemote(options, "", primaryHistory, true);
        var _ =
            new Coordinator(
                options.coordinatorUrl(), "token", 2, "seed=1", primaryHistory, _ -> {});
        var history = new HistoryWriter(directory.resolve("follower"));
        Fleet fleet = Fleet.connectRemote(options, "", history, false);
        var follower =
            new Follower(options.coordinatorUrl(), "token", 1, "seed=1", history, fleet)) {
      fleet.waitForReadyCount(1, _ -> {});
      assertThat(fleet.getNodeId(fleet.selectReadyEndpoint())).isEqualTo("first");

      node.stop(0);
      Polling.waitUntil(
          "no node is ready", Duration.ofSeconds(30), () -> fleet.selectReadyEndpoint() == null);
      long earliestUs = history.getTimeUs();
      primaryHistory.recordEvent(EventType.STEP_STARTED, "", "steady:1s");

      Event boundary = follower.waitForStepBoundary();
      assertThat(boundary.detail()).isEqualTo("steady:1s");
      assertThat(boundary.timeUs()).isBetween(earliestUs, history.getTimeUs());

      try (var wrongSeed =
              new Follower(options.coordinatorUrl(), "token", 1, "seed=2", history, fleet);
          var wrongToken =
              new Follower(options.coordinatorUrl(), "other", 1, "seed=1", history, fleet)) {
        assertThatThrownBy(wrongSeed::waitForStepBoundary)
            .cause()
            .hasMessageContainingAll("seed=1", "seed=2");
        assertThatThrownBy(wrongToken::waitForStepBoundary)
            .cause()
            .hasMessageContaining("status=403");
      }
    }
  }
}
