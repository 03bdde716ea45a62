package io.cellfleet.server;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static io.cellfleet.server.testing.RawHttpClient.fetchResponse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.executor.RequestLimits;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.eventloop.PortReservation;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.testing.FakeNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The example's load balancer configurations, in front of servers that only answer 200. */
final class LoadBalancerConfigTest {
  private static final String DOT_SEGMENT_PATH = "/v1/cells/cart/x%2F..%2Fbob/getItem";

  private final List<HttpServer> backends = new ArrayList<>();
  private volatile String lastPath = "";
  private Process loadBalancer;

  @AfterEach
  void stopServers() {
    backends.forEach(backend -> backend.stop(0));
    if (loadBalancer != null) {
      loadBalancer.destroyForcibly().onExit().join();
    }
  }

  @BeforeEach
  void startBackends() throws Exception {
    backends.add(startBackend(ANY_PORT));
    backends.add(startBackend(ANY_PORT));
  }

  @Test
  void passesLargestRequestBody(@TempDir Path directory) throws Exception {
    assertThat(fetchResponse(startNginx(directory), "POST /", "x".repeat(2 << 20)).status())
        .isEqualTo(200);
  }

  @Test
  void passesLongestRequestLine(@TempDir Path directory) throws Exception {
    String query = "x".repeat(RequestLimits.MAX_LINE_BYTES - "GET /? HTTP/1.1".length());

    assertThat(fetchResponse(startNginx(directory), "GET /?" + query, "").status()).isEqualTo(200);
  }

  @Test
  void passesLongestRequestLineAndHeadersThroughHaproxy(@TempDir Path directory) throws Exception {
    InetSocketAddress address = startLoadBalancer("haproxy", "run_haproxy", directory);
    String query = "x".repeat(RequestLimits.MAX_LINE_BYTES - "GET /? HTTP/1.1".length());
    String header = "Cookie: " + "x".repeat(16_000);

    assertThat(fetchResponse(address, "GET /?" + query, "", header).status()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "KI-28: nginx validates the decoded path",
      withExceptions = AssertionError.class)
  void passesEveryCellIdThroughNginx(@TempDir Path directory) throws Exception {
    InetSocketAddress address = startNginx(directory);

    for (String id : List.of("a%00b", "..%2F..%2F..%2F..%2Fx")) {
      assertThat(fetchResponse(address, "GET /v1/cells/cart/" + id + "/getItem", "").status())
          .isEqualTo(200);
    }
  }

  @Test
  void keepsDotSegmentsOfCellIdThroughNginx(@TempDir Path directory) throws Exception {
    assertThat(fetchResponse(startNginx(directory), "GET " + DOT_SEGMENT_PATH, "").status())
        .isEqualTo(200);

    assertThat(lastPath).isEqualTo(DOT_SEGMENT_PATH);
  }

  @Test
  @ExpectedToFail(
      value = "KI-42: nginx resolves the decoded path",
      withExceptions = AssertionError.class)
  void keepsDotSegmentsOfCellIdIfProxyPassHasPath(@TempDir Path directory) throws Exception {
    // The function of this name takes the place of the cat that writes the configuration.
    String function = "cat() { sed 's|http://cellfleet;|http://cellfleet/;|'; } && run_nginx";

    fetchResponse(startLoadBalancer("nginx", function, directory), "GET " + DOT_SEGMENT_PATH, "");

    assertThat(lastPath).isEqualTo(DOT_SEGMENT_PATH);
  }

  @Test
  void failsNoRequestWhileTwoNodesRestartInTurn(@TempDir Path directory) throws Exception {
    InetSocketAddress address = startNginx(directory);

    for (int index = 0; index < backends.size(); index++) {
      InetSocketAddress backendAddress = backends.get(index).getAddress();
      backends.get(index).stop(0);
      for (int requestIndex = 0; requestIndex < 4; requestIndex++) {
        assertThat(fetchResponse(address, "GET /", "").status()).isEqualTo(200);
      }
      backends.set(index, startBackend(backendAddress));
    }
  }

  @Test
  void failsNoRequestWhileNodeIsStarting(@TempDir Path directory) throws Exception {
    InetSocketAddress address = startNginx(directory);
    InetSocketAddress cellAddress = backends.getFirst().getAddress();
    backends.getFirst().stop(0);
    var config =
        new ServerConfig(
            cellAddress,
            ANY_PORT,
            ANY_PORT,
            BearerToken.NONE,
            BearerToken.NONE,
            Duration.ZERO,
            PauseDetector.DEFAULT_THRESHOLD,
            /* shedsLoad= */ false);

    try (NodeServer _ =
        NodeServer.bind(
            config,
            (_, _, _, _, _) ->
                new NodeServer.HostedNode(new FakeNode(), FakeNode.APPLICATION, () -> {}))) {
      for (int requestIndex = 0; requestIndex < 4; requestIndex++) {
        assertThat(fetchResponse(address, "POST /v1/cells/cart/c1/add", "{}").status())
            .isEqualTo(200);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"nginx, run_nginx", "haproxy, run_haproxy"})
  void passesEachEventAtOnceAndThenTheEndOfStream(
      String program, String function, @TempDir Path directory) throws Exception {
    var node = new FakeNode();
    node.drained.complete(null);
    var nodeLoop = new CompletableFuture<NodeEventLoop>();
    try (NodeServer server =
        NodeServer.bind(
            new ServerConfig(
                ANY_PORT,
                ANY_PORT,
                ANY_PORT,
                new BearerToken("api-token"),
                BearerToken.NONE,
                Duration.ZERO,
                /* pauseThreshold= */ Duration.ofMinutes(10),
                /* shedsLoad= */ false),
            (loop, _, _, _, _) -> {
              nodeLoop.complete(loop);
              return new NodeServer.HostedNode(node, FakeNode.APPLICATION, () -> {});
            })) {
      server.startNode().get(1, TimeUnit.MINUTES);
      InetSocketAddress address =
          startLoadBalancer(
              program, function, directory, Integer.toString(server.getCellAddress().getPort()));
      URLConnection connection =
          URI.create("http://127.0.0.1:%d/v1/cells/cart/c1/get".formatted(address.getPort()))
              .toURL()
              .openConnection();
      connection.setRequestProperty("Accept", "text/event-stream");
      connection.setRequestProperty("Authorization", "Bearer api-token");
      connection.setReadTimeout(60_000);
      CellReply.Builder result = CellReply.newBuilder().setBody(ByteString.copyFromUtf8("{}"));
      node.firstResult = result.setVersion(1).build();

      try (var events =
          new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8))) {
        assertThat(events.readLine()).isEqualTo("id: 1");
        CellReply secondResult = result.setVersion(2).build();
        nodeLoop
            .get()
            .execute(() ->
                node.subscribers.forEach(subscriber -> subscriber.acceptResult(secondResult)));
        assertThat(events.lines().anyMatch("id: 2"::equals)).isTrue();
        server.stopGracefully();
        assertThat(events.lines().toList()).contains("event: problem");
      }
    }
  }

  /** More consecutive ports are closed than HAProxy's default of 3 retries can skip. */
  @Test
  void failsNoRequestWithTcpChecksWhileSeveralNodesRestart(@TempDir Path directory)
      throws Exception {
    while (backends.size() < 12) {
      backends.add(startBackend(ANY_PORT));
    }
    InetSocketAddress address = startLoadBalancer("haproxy", "run_haproxy_tcp", directory);

    backends.stream().skip(1).forEach(backend -> backend.stop(0));

    for (int requestIndex = 0; requestIndex < 4; requestIndex++) {
      assertThat(fetchResponse(address, "POST /", "{}").status()).isEqualTo(200);
    }
  }

  /** HAProxy redispatches between two closed ports without a delay. */
  @Test
  void failsNoRequestWithTcpChecksIfNextNodesStopDirectlyAfterRestart(@TempDir Path directory)
      throws Exception {
    backends.add(startBackend(ANY_PORT));
    InetSocketAddress address = startLoadBalancer("haproxy", "run_haproxy_tcp", directory);
    InetSocketAddress backendAddress = backends.getFirst().getAddress();
    backends.getFirst().stop(0);
    try (var _ = new PortReservation(backendAddress)) {
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> Files.readString(directory.resolve("haproxy.log")).contains(" is DOWN"));
    }

    backends.set(0, startBackend(backendAddress));
    // The next nodes close their ports after the default --shutdown-delay.
    Thread.sleep(Duration.ofSeconds(2));
    backends.stream().skip(1).forEach(backend -> backend.stop(0));

    assertThat(fetchResponse(address, "POST /", "{}").status()).isEqualTo(200);
  }

  private InetSocketAddress startNginx(Path directory) throws Exception {
    return startLoadBalancer("nginx", "run_nginx", directory);
  }

  private InetSocketAddress startLoadBalancer(String program, String function, Path directory)
      throws Exception {
    String backendPorts =
        backends.stream()
            .map(backend -> Integer.toString(backend.getAddress().getPort()))
            .collect(joining(" "));
    return startLoadBalancer(program, function, directory, backendPorts);
  }

  private InetSocketAddress startLoadBalancer(
      String program, String function, Path directory, String backendPorts) throws Exception {
    assumeTrue(
        new ProcessBuilder("bash", "-c", "hash " + program).start().waitFor() == 0
            || "true".equals(System.getenv("CI")),
        program + " is not on PATH");
    InetSocketAddress address;
    try (var socket = new ServerSocket(0, 1, ANY_PORT.getAddress())) {
      address = (InetSocketAddress) socket.getLocalSocketAddress();
    }
    loadBalancer =
        new ProcessBuilder(
                "bash",
                "-c",
                "source \"$0\" && %s %d %s".formatted(function, address.getPort(), backendPorts),
                Path.of("../examples/deploy-scenario/load-balancers.sh").toRealPath().toString())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(program + ".log").toFile())
            .start();
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(() -> fetchResponse(address, "GET /", "").status() == 200);
    return address;
  }

  private HttpServer startBackend(InetSocketAddress address) throws IOException {
    HttpServer backend = HttpServer.create(address, 0);
    backend.createContext(
        "/",
        exchange -> {
          lastPath = exchange.getRequestURI().getRawPath();
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("Connection", "close");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    backend.start();
    return backend;
  }
}
