package io.cellfleet.server;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static io.cellfleet.server.testing.RawHttpClient.fetchResponse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

final class NodeServerTest {
  private static final String COMMAND = "POST /v1/cells/cart/c1/add";
  private static final Duration SHUTDOWN_DELAY = Duration.ofMillis(300);

  private final FakeNode node = new FakeNode();
  private NodeEventLoop loop;
  private NodeServer server;

  @BeforeEach
  void startServer() throws IOException {
    server =
        NodeServer.bind(
            TestConfigs.createServerConfig(
                new BearerToken("admin"), SHUTDOWN_DELAY, PauseDetector.DEFAULT_THRESHOLD),
            (eventLoop, _, _, _, _) -> hostNode(eventLoop));
    server.startNode().join();
  }

  @AfterEach
  void closeServer() {
    server.close();
  }

  @Test
  void answersHealthChecksWithoutToken() throws IOException {
    assertThat(fetchStatus(server.getAdminAddress(), "GET /readyz/")).isEqualTo(200);
    node.isLeaseConfirmed = false;
    assertThat(fetchStatus(server.getAdminAddress(), "GET /readyz")).isEqualTo(503);
    node.isLeaseConfirmed = true;
    node.state = "lease_lapsed";
    assertThat(fetchStatus(server.getAdminAddress(), "GET /readyz")).isEqualTo(503);
    assertThat(fetchStatus(server.getAdminAddress(), "GET /livez")).isEqualTo(200);
  }

  @Test
  void endsConnectionWithResponseWhileLeaseHasLapsed() throws IOException {
    try (var client = new RawHttpClient(server.getCellAddress())) {
      node.state = "lease_lapsed";

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> client.sendRequest("GET /v1/cells/fleet", "").readResponse().headers(),
              headers -> "close".equals(headers.get("Connection")));

      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void refusesAdminRequestWithoutTokenOrWithWrongMethod() throws IOException {
    for (String request : List.of("GET /metrics", "GET /v1/node", "POST /v1/node/drain")) {
      assertThat(fetchStatus(server.getAdminAddress(), request)).isEqualTo(401);
    }
    assertThat(callAdmin("GET /v1/node/drain").headers()).containsEntry("Allow", "POST");
    assertThat(callAdmin("POST /other").status()).isEqualTo(404);
    assertThat(node.state).isEqualTo("ready");
  }

  @Test
  void finalizesClusterVersionOnlyForPostWithTokenAndReportsRefusals() throws IOException {
    String request = "POST /v1/cluster-version/finalize";
    assertThat(fetchStatus(server.getAdminAddress(), request)).isEqualTo(401);
    assertThat(callAdmin("GET /v1/cluster-version/finalize").status()).isEqualTo(405);
    assertThat(callAdmin(request).body()).contains("\"version\":2,\"finalized\":true");

    node.clusterVersion = ClusterVersionStatus.newBuilder().addPreviousReleaseNodeIds("n2").build();
    assertThat(callAdmin(request).status()).isEqualTo(409);
    assertThat(callAdmin(request).body()).contains("previous_release_running", "[n2]");

    node.clusterVersion = ClusterVersionStatus.getDefaultInstance();
    assertThat(callAdmin(request).status()).isEqualTo(503);
  }

  @Test
  void refusesForeignOriginOnListenersWithoutToken() throws IOException {
    server.close();
    server =
        NodeServer.bind(
            createConfig(ANY_PORT, ANY_PORT), (eventLoop, _, _, _, _) -> hostNode(eventLoop));
    server.startNode().join();
    String origin = "Origin: http://unlisted.test";

    assertThat(fetchResponse(server.getCellAddress(), COMMAND, "", origin).status()).isEqualTo(403);
    assertThat(fetchResponse(server.getAdminAddress(), "POST /v1/node/drain", "", origin).status())
        .isEqualTo(403);
    assertThat(node.state).isEqualTo("ready");
  }

  @Test
  void isLiveButNotReadyWhileNodeIsCreated() throws IOException {
    InetSocketAddress adminAddress = server.getAdminAddress();
    server.close();
    server =
        NodeServer.bind(
            createConfig(ANY_PORT, adminAddress),
            (eventLoop, _, _, _, _) -> {
              assertThat(fetchStatus(adminAddress, "GET /livez")).isEqualTo(200);
              assertThat(fetchStatus(adminAddress, "GET /readyz")).isEqualTo(503);
              return hostNode(eventLoop);
            });
  }

  @Test
  void returnsEntireReport() throws IOException {
    assertThat(callAdmin("GET /v1/node").body())
        .contains(
            "\"nodeId\":\"n1\"",
            "\"state\":\"ready\"",
            "\"appVersion\":\"v2\"",
            "\"incarnation\":\"i1\"",
            "\"ownedShardCount\":2",
            "\"ownedShards\":[\"s0\",\"s10\"]",
            "\"residentCellCount\":5",
            "\"residentBytes\":600",
            "\"memoryLimitBytes\":7000",
            "\"gauges\":{\"peers\":4}");
  }

  @Test
  void returnsReasonsOfClosedGate() throws IOException {
    assertThat(callAdmin("GET /v1/fleet/rollout-gate").status()).isEqualTo(200);
    node.gateReasons = List.of("n2 is draining");

    Response response = callAdmin("GET /v1/fleet/rollout-gate");

    assertThat(response.status()).isEqualTo(503);
    assertThat(response.parseJson().get("reasons").toString()).isEqualTo("[\"n2 is draining\"]");
  }

  @Test
  void passesMaxUnavailableToGateAndRefusesOtherQueries() throws IOException {
    callAdmin("GET /v1/fleet/rollout-gate");
    assertThat(node.latestMaxUnavailable).isEqualTo(1);
    callAdmin("GET /v1/fleet/rollout-gate?maxUnavailable=12");
    assertThat(node.latestMaxUnavailable).isEqualTo(12);

    for (String query : List.of("maxUnavailable=0", "maxUnavailable=two", "max-unavailable=2")) {
      assertThat(callAdmin("GET /v1/fleet/rollout-gate?" + query).status()).isEqualTo(400);
    }
  }

  @Test
  void describesFleetOnlyWithTokenAndAfterJoining() throws IOException {
    assertThat(callAdmin("GET /v1/fleet").status()).isEqualTo(503);
    node.fleet =
        List.of(NodeDescription.newBuilder().setNodeId("n1").putGauges("peers", 4).build());

    Response response =
        fetchResponse(
            server.getAdminAddress(),
            "GET /v1/fleet",
            "",
            "Authorization: Bearer admin",
            "Origin: http://unlisted.test");

    assertThat(response.parseJson().at("/nodes/0/gauges/peers").asInt()).isEqualTo(4);
    assertThat(response.headers()).doesNotContainKey("Access-Control-Allow-Origin");
    assertThat(fetchStatus(server.getAdminAddress(), "GET /v1/fleet")).isEqualTo(401);
  }

  @Test
  void countsNoPingAndCreatesNoLabelForUnknownMethod() throws IOException {
    assertThat(fetchStatus(server.getCellAddress(), "GET /v1/ping")).isEqualTo(200);
    assertThat(fetchStatus(server.getCellAddress(), "GET /v1/cells/cart/c1/invented"))
        .isEqualTo(404);

    assertThat(callAdmin("GET /metrics").body().lines())
        .filteredOn(line ->
            line.startsWith("cellfleet_request_duration_seconds_count") && !line.endsWith(" 0"))
        .containsExactly(
            "cellfleet_request_duration_seconds_count{kind=\"query\",method=\"\",status=\"404\",type=\"\"} 1");
  }

  @Test
  void exportsMetersThatAppearLater() throws IOException {
    assertThat(callAdmin("GET /metrics").body()).doesNotContain("cellfleet_handoffs");
    fetchStatus(server.getCellAddress(), COMMAND);
    node.counters = Map.of("handoffs", 3L);
    node.state = "draining";

    assertThat(callAdmin("GET /metrics").body())
        .contains(
            "cellfleet_handoffs_total 3",
            "cellfleet_peers 4",
            "cellfleet_owned_shards 2",
            "cellfleet_request_duration_seconds_count{kind=\"command\",method=\"add\",status=\"200\",type=\"cart\"} 1",
            "cellfleet_request_stage_duration_seconds_count{kind=\"command\",stage=\"entry\"} 1",
            "cellfleet_event_loop_lag_seconds_bucket",
            "state=\"draining\"",
            "jvm_memory_used_bytes",
            "jvm_gc_memory_allocated_bytes_total",
            "process_cpu_usage")
        .doesNotContain("state=\"ready\"");
  }

  @Test
  void servesDuringDrainAndAnswersAcceptedRequestBeforeStoppingNode() throws Exception {
    InetSocketAddress address = server.getCellAddress();
    try (var idle = new RawHttpClient(address);
        var busy = new RawHttpClient(address)) {
      Thread shutdown = Thread.ofPlatform().start(server::stopGracefully);
      await().until(() -> node.state.equals("draining"));
      assertThat(fetchResponse(address, COMMAND, "").headers())
          .containsEntry("Cell-Version", "7")
          .containsEntry("Connection", "close");
      var reply = new CompletableFuture<CellResponse>();
      node.clientHandler = _ -> reply;
      busy.sendRequest(COMMAND, "");
      await().until(() -> node.clientRequests.size() == 2);

      loop.execute(() -> node.drained.complete(null));
      assertThat(idle.readResponse().status()).isEqualTo(503);
      assertThat(idle.isClosedByServer()).isTrue();
      assertThatThrownBy(() -> fetchStatus(address, COMMAND)).isInstanceOf(ConnectException.class);
      assertThat(node.state).isEqualTo("draining");

      loop.execute(() -> reply.complete(FakeNode.createReply(ByteString.EMPTY)));
      assertThat(busy.readResponse().status()).isEqualTo(200);
      shutdown.join();
      assertThat(node.state).isEqualTo("stopped");
    }
  }

  @Test
  void waitsForShutdownDelayWhenAlreadyDrained() throws IOException {
    node.drained.complete(null);
    assertThat(callAdmin("POST /v1/node/drain").status()).isEqualTo(200);
    long startNanos = System.nanoTime();

    server.stopGracefully();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(SHUTDOWN_DELAY);
  }

  /**
   * Node's http.Agent can lose a request to any input on an idle connection. Python's http.client
   * writes the body separately, which fails if the headers have caused a reset.
   */
  @Test
  void servesNextRequestOfRecentlyUsedConnectionAfterShutdownDelay() throws Exception {
    node.drained.complete(null);
    CompletableFuture<Void> stopped;
    try (var client = new RawHttpClient(server.getCellAddress())) {
      assertThat(client.sendRequest(COMMAND, "").readResponse().status()).isEqualTo(200);

      stopped = CompletableFuture.runAsync(server::stopGracefully);
      Thread.sleep(SHUTDOWN_DELAY.multipliedBy(3));

      assertThat(client.hasUnreadInput()).isFalse();
      String body = " ".repeat(256 << 10);
      client.sendText(
          "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
              .formatted(COMMAND, body.length()));
      Response response = client.sendText(body).readResponse();
      assertThat(response.status()).isEqualTo(200);
      assertThat(response.headers()).containsEntry("Connection", "close");
    }
    stopped.join();
  }

  @Test
  void acceptsConnectionsUntilTrafficCeasesIfReadinessIsPolled() throws Exception {
    CompletableFuture<Void> stopped = startStopAfterChecks(2);

    for (int index = 0; index < 10; index++) {
      assertThat(fetchStatus(server.getCellAddress(), COMMAND)).isEqualTo(200);
      assertThat(fetchStatus(server.getCellAddress(), "GET /")).isEqualTo(503);
      Thread.sleep(SHUTDOWN_DELAY.dividedBy(3));
    }

    assertThat(stopped).isNotDone();
    stopped.get(NodeServer.DRAIN_DEADLINE.toSeconds() - 2, TimeUnit.SECONDS);
  }

  @Test
  void servesUntilLoadBalancerHasNoticedStopOfIdleNode() throws Exception {
    for (int index = 0; index < 2; index++) {
      assertThat(fetchStatus(server.getCellAddress(), "OPTIONS /")).isEqualTo(200);
    }
    node.drained.complete(null);
    long startNanos = System.nanoTime();

    server.stopGracefully();

    // Three of HAProxy's default checks.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(6));
  }

  @Test
  void servesForDetectionTimeThatHealthCheckDeclares() throws Exception {
    assertThat(callAdmin("GET /readyz?detectionMs=1s").status()).isEqualTo(400);
    assertThat(callAdmin("GET /readyz?a=%zz&detectionMs=1500").status()).isEqualTo(200);
    node.drained.complete(null);
    long startNanos = System.nanoTime();

    server.stopGracefully();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(1_500));
  }

  /** After a suspension that stopped the node's clocks, only the store's date shows its length. */
  @Test
  void runsNoRequestFromConnectionThatPredatesJumpOfStoreDate() throws IOException {
    try (var client = new RawHttpClient(server.getCellAddress())) {
      assertThat(client.sendRequest(COMMAND, "").readResponse().status()).isEqualTo(200);

      node.dateSeconds = FakeNode.DATE_SECONDS + 200;

      assertThat(client.sendRequest(COMMAND, "").readResponse().body()).contains("clock_step");
      assertThat(node.clientRequests).hasSize(1);
    }
    await().until(() -> fetchStatus(server.getCellAddress(), COMMAND) == 200);
  }

  @Test
  void refusesConnectionsDespiteTrafficIfReadinessIsNotPolled() throws Exception {
    sendCommandsUntilRefused(startStopAfterChecks(1));
  }

  @Test
  void doesNotWaitForTrafficThatItCannotServe() throws Exception {
    var unavailable = CellError.newBuilder().setKind(ErrorKind.UNAVAILABLE).setCode("no_owner");
    node.clientHandler =
        _ -> completedFuture(CellResponse.newBuilder().setError(unavailable).build());

    sendCommandsUntilRefused(startStopAfterChecks(2));
  }

  @Test
  void answersDefaultChecksOfLoadBalancersOnCellListener() throws IOException {
    for (String check : List.of("GET /", "OPTIONS /", "GET /readyz")) {
      node.state = "ready";
      assertThat(fetchStatus(server.getCellAddress(), check)).isEqualTo(200);
      node.state = "draining";
      assertThat(fetchStatus(server.getCellAddress(), check)).isEqualTo(503);
    }
    assertThat(callAdmin("GET /metrics").body()).doesNotContain("status=\"503\"");
  }

  @Test
  void refusesConnectionsUntilNodeHasStarted() throws Exception {
    CompletableFuture<Void> started = startServerWithIncompleteJoin();

    assertCellPortRefuses();
    assertThat(fetchStatus(server.getAdminAddress(), "GET /livez")).isEqualTo(200);

    loop.submit(
            () -> {
              node.started.complete(null);
              // In the same task, because the next one can report that the node is ready.
              assertThatCode(() -> new RawHttpClient(server.getCellAddress()).close())
                  .doesNotThrowAnyException();
              return started;
            })
        .join();
    assertThat(fetchStatus(server.getCellAddress(), COMMAND)).isEqualTo(200);
  }

  @Test
  void doesNotListenIfNodeStartsDuringStop() throws Exception {
    CompletableFuture<Void> started = startServerWithIncompleteJoin();
    var stopped = CompletableFuture.runAsync(server::stopGracefully);
    await().until(() -> node.state.equals("draining"));

    loop.execute(() -> node.started.complete(null));
    started.join();

    assertCellPortRefuses();
    loop.execute(() -> node.drained.complete(null));
    stopped.join();
    assertThat(node.state).isEqualTo("stopped");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void leavesFleetIfCellPortIsTakenDuringStart() throws Exception {
    CompletableFuture<Void> started = startServerWithIncompleteJoin();
    try (var other = new ServerSocket()) {
      other.bind(server.getCellAddress());

      loop.execute(() -> node.started.complete(null));

      assertThatThrownBy(started::join)
          .hasMessageContaining("Cannot listen on")
          .hasMessageContaining(":" + other.getLocalPort());
      assertThat(node.state).isEqualTo("stopped");
    }
  }

  @Test
  void requiresTokenForListenerOffLoopback() {
    var wildcard = new InetSocketAddress(0);

    assertThatThrownBy(() -> createConfig(wildcard, ANY_PORT))
        .hasMessageContaining("CELLFLEET_API_TOKEN");
    assertThatThrownBy(() -> createConfig(ANY_PORT, wildcard))
        .hasMessageContaining("CELLFLEET_ADMIN_TOKEN");
  }

  @Test
  void namesAddressThatIsInUse() {
    ServerConfig config = createConfig(server.getCellAddress(), ANY_PORT);

    assertThatThrownBy(
            () -> NodeServer.bind(config, (eventLoop, _, _, _, _) -> hostNode(eventLoop)))
        .hasMessageContaining("Cannot listen on")
        .hasMessageContaining(":" + server.getCellAddress().getPort());
  }

  private CompletableFuture<Void> startServerWithIncompleteJoin() throws IOException {
    server.close();
    node.started = new CompletableFuture<>();
    server =
        NodeServer.bind(
            createConfig(ANY_PORT, ANY_PORT), (eventLoop, _, _, _, _) -> hostNode(eventLoop));
    return server.startNode();
  }

  private void assertCellPortRefuses() {
    assertThatThrownBy(() -> fetchStatus(server.getCellAddress(), COMMAND))
        .isInstanceOf(ConnectException.class);
  }

  private CompletableFuture<Void> startStopAfterChecks(int checkCount) throws IOException {
    for (int index = 0; index < checkCount; index++) {
      assertThat(fetchStatus(server.getAdminAddress(), "GET /readyz")).isEqualTo(200);
    }
    assertThat(fetchStatus(server.getCellAddress(), COMMAND)).isIn(200, 503);
    node.drained.complete(null);
    var stopped = CompletableFuture.runAsync(server::stopGracefully);
    await().pollDelay(Duration.ZERO).until(() -> !node.isReady());
    return stopped;
  }

  /** Fails if only the drain's deadline closes the listener. */
  private void sendCommandsUntilRefused(CompletableFuture<Void> stopped) {
    await()
        .atMost(NodeServer.DRAIN_DEADLINE.minusSeconds(2))
        .untilAsserted(() ->
            assertThatThrownBy(() -> fetchStatus(server.getCellAddress(), COMMAND))
                .isInstanceOf(ConnectException.class));
    stopped.join();
  }

  private NodeServer.HostedNode hostNode(NodeEventLoop eventLoop) {
    loop = eventLoop;
    return new NodeServer.HostedNode(node, FakeNode.APPLICATION, () -> {});
  }

  private static ServerConfig createConfig(InetSocketAddress cell, InetSocketAddress admin) {
    return new ServerConfig(
        cell,
        ANY_PORT,
        admin,
        BearerToken.NONE,
        new BearerToken(" "),
        SHUTDOWN_DELAY,
        PauseDetector.DEFAULT_THRESHOLD,
        /* shedsLoad= */ false);
  }

  private Response callAdmin(String request) throws IOException {
    return fetchResponse(server.getAdminAddress(), request, "", "Authorization: Bearer admin");
  }

  private static int fetchStatus(InetSocketAddress address, String request) throws IOException {
    return fetchResponse(address, request, "").status();
  }
}
