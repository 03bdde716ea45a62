package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.sendQueriesUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnerRouterTest {
  @AutoClose private final FakeNode seed = new FakeNode();
  @AutoClose private final FakeNode nodeA = new FakeNode();
  @AutoClose private final FakeNode nodeB = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(seed.getUrl()).hedgeDelay(Duration.ofSeconds(30)).build();

  OwnerRouterTest() throws IOException {}

  @Test
  void followsCellToNewOwnerAfterSeedHasStopped() {
    setOwner("a", nodeA);
    sendQueriesUntil(client, () -> !nodeA.requests.isEmpty());
    seed.close();

    setOwner("b", nodeB);

    sendQueriesUntil(client, () -> !nodeB.requests.isEmpty());
  }

  @Test
  void sendsRequestsOfUnlistedShardToListedNode() {
    Stream.of(seed, nodeA).forEach(node -> node.setRoutes(nodeA.formatRoute("a", "s0000000000")));

    sendQueriesUntil(client, () -> !nodeA.requests.isEmpty());
  }

  @Test
  void returnsToSeedWhenOwnerStops() {
    setOwner("a", nodeA);
    sendQueriesUntil(client, () -> !nodeA.requests.isEmpty());
    seed.requests.clear();

    nodeA.close();

    sendQueriesUntil(client, () -> !seed.requests.isEmpty());
  }

  @Test
  void sendsNoRequestToAdvertisedAddressOfAnotherFleet() {
    seed.setRoutes(nodeA.formatRoute("a", "s"));
    nodeA.setRoutes(nodeA.formatRoute("other", "s"));

    sendQueriesUntil(client, () -> nodeA.routeRequestCount.get() >= 2);

    assertThat(nodeA.requests).isEmpty();
  }

  @Test
  void sendsEightRouteRequestsBeforeFirstQuery() {
    // Without an owner in the responses or a node in the table, the query causes no refresh.
    seed.owner = "";

    client.getCell("cart", "alice").sendQuery("listItems", Void.class);

    assertThat(seed.routeRequestCount).hasValue(8);
  }

  @Test
  void limitsRefreshRateWhileEveryResponseContradictsInvalidTable() {
    seed.setRoutes("{\"url\":\"not a URL\"}");
    long startNanos = System.nanoTime();

    sendQueriesUntil(client, () -> seed.routeRequestCount.get() >= SeedSampler.SAMPLE_COUNT + 2);

    // The first refresh consists of all samples.
    int refreshCount = seed.routeRequestCount.get() - SeedSampler.SAMPLE_COUNT + 1;
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(FleetDirectory.MIN_REFRESH_INTERVAL.multipliedBy(refreshCount - 1));
  }

  @Test
  void usesTableWithInvalidUrlOfAnotherNode() {
    String invalidEntry = "{\"nodeId\":\"b\",\"url\":\"http://shop node\",\"shards\":[]}";
    Stream.of(seed, nodeA)
        .forEach(node -> node.setRoutes(invalidEntry, nodeA.formatRoute("a", "s")));

    sendQueriesUntil(client, () -> !nodeA.requests.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({
    "http://shop_node_2:8080, shop_node_2, 8080",
    "https://shop_node_2/, shop_node_2, 443",
    "http://[::1]:81, ::1, 81"
  })
  void parsesHostAndPort(String url, String host, int port) {
    assertThat(BaseUrl.parse(url).address())
        .isEqualTo(InetSocketAddress.createUnresolved(host, port));
  }

  @ParameterizedTest
  @CsvSource({"secret, 404", "secret, 401", "secret, 200", "'', 404"})
  void retriesThroughSeedAndKeepsTokenFromWebServerAtAddressOfNode(String token, int status) {
    setOwner("a", nodeA);
    Stream.of(seed, nodeA).forEach(node -> node.fleetId = "fleet");
    try (FleetClient sender =
        FleetClient.builder(seed.getUrl())
            .apiToken(token)
            .hedgeDelay(Duration.ofSeconds(30))
            .build()) {
      CellReference cell = sender.getCell("cart", "alice");
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> {
            cell.sendCommand("addItem", Map.of(), Void.class);
            return !nodeA.requests.isEmpty();
          });

      nodeA.replaceWithWebServer(new FakeNode.Response(status, "{}"));

      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> {
            cell.sendCommand("addItem", Map.of(), Void.class);
            return nodeA.webServerRequests.size() >= 2;
          });
    }
    assertThat(nodeA.webServerRequests).noneMatch(headers -> headers.containsKey("Authorization"));
  }

  @Test
  void sendsNoTokenToListedAddressThatAsksForIt() {
    setOwner("a", nodeA);
    for (FakeNode node : List.of(seed, nodeA)) {
      node.fleetId = "fleet";
      node.previousFleetIds = Set.of();
    }
    try (FleetClient sender = FleetClient.builder(seed.getUrl()).apiToken("secret").build()) {
      sendQueriesUntil(sender, () -> !nodeA.requests.isEmpty());

      nodeA.replaceWithWebServer(FakeNode.Response.createProblem(401, "unauthorized"));

      CellReference cell = sender.getCell("cart", "alice");
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> {
            cell.sendQueryAsync("listItems", Void.class).exceptionally(_ -> null).join();
            return nodeA.webServerRequests.size() >= 4;
          });
    }
    assertThat(nodeA.webServerRequests).noneMatch(headers -> headers.containsKey("Authorization"));
  }

  @Test
  void avoidsStoppingNodeWithoutRetry() {
    setOwner("a", nodeA);
    Stream.of(seed, nodeA).forEach(node -> node.fleetId = "fleet");
    try (FleetClient sender =
        FleetClient.builder(seed.getUrl()).apiToken("secret").retryTimeout(Duration.ZERO).build()) {
      CellReference cell = sender.getCell("cart", "alice");
      await()
          .atMost(Duration.ofSeconds(30))
          .until(
              () -> cell.sendQuery("listItems", Void.class) != null && !nodeA.requests.isEmpty());
      nodeA.closesAfterPing = true;
      nodeA.extraHeaders = Headers.of("Connection", "close");
      seed.requests.clear();

      await()
          .atMost(Duration.ofSeconds(30))
          .until(() ->
              cell.sendCommand("addItem", Map.of(), Void.class) != null
                  && !seed.requests.isEmpty());
    }
  }

  @Test
  void staysWithOwnerOnlyIfAttemptFoundNoFreeConnection() {
    setOwner("a", nodeA);
    InetSocketAddress owner = BaseUrl.parse(nodeA.getUrl()).address();
    var options = new ClientOptions("", 1, 1, Duration.ofMinutes(1), Duration.ofMinutes(1));
    var seeds = List.of(BaseUrl.parse(seed.getUrl()).address());
    var refusal =
        new Outcome.Response(429, -1, -1, "", false, false, false, false, false, "", "{}");

    try (var router = new OwnerRouter(options, seeds, /* discoversNodes= */ true)) {
      // An owner that has been silent for two seconds is avoided until its next probe.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> selectTwice(router, refusal).getFirst().equals(owner));
      assertThat(selectTwice(router, refusal).getLast()).isNotEqualTo(owner);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            var _ = selectTwice(router, refusal);
            return selectTwice(router, ConnectionPools.NO_FREE_CONNECTION)
                .equals(List.of(owner, owner));
          });
    }
  }

  /** Returns the endpoints of an attempt that ends with {@code outcome}, and of its retry. */
  private static List<InetSocketAddress> selectTwice(OwnerRouter router, Outcome outcome) {
    EndpointSelector selector = router.createSelector("cart", "a");
    InetSocketAddress first = selector.selectEndpoint(0);
    selector.recordAttempt(Attempt.createUnsent(first, outcome));
    return List.of(first, selector.selectEndpoint(1));
  }

  private void setOwner(String nodeId, FakeNode owner) {
    Stream.of(seed, nodeA, nodeB)
        .forEach(node -> {
          node.owner = nodeId;
          node.setRoutes(owner.formatRoute(nodeId, "s"));
        });
  }
}
