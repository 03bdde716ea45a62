package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OwnerRouterTest {
  @AutoClose private final FakeNode seed = new FakeNode();
  @AutoClose private final FakeNode nodeA = new FakeNode();
  @AutoClose private final FakeNode nodeB = new FakeNode();
  @AutoClose private final FleetClient client = FleetClient.builder(seed.getUrl()).build();

  OwnerRouterTest() throws IOException {}

  @Test
  void followsCellToNewOwnerAfterSeedHasStopped() {
    setOwner("a", nodeA);
    sendQueriesUntil(() -> !nodeA.requests.isEmpty());
    seed.close();

    setOwner("b", nodeB);

    sendQueriesUntil(() -> !nodeB.requests.isEmpty());
  }

  @Test
  void sendsRequestsOfUnlistedShardToListedNode() {
    Stream.of(seed, nodeA).forEach(node -> node.setRoutes(nodeA.formatRoute("a", "s0000000000")));

    sendQueriesUntil(() -> !nodeA.requests.isEmpty());
  }

  @Test
  void returnsToSeedWhenOwnerStops() {
    setOwner("a", nodeA);
    sendQueriesUntil(() -> !nodeA.requests.isEmpty());
    seed.requests.clear();

    nodeA.close();

    sendQueriesUntil(() -> !seed.requests.isEmpty());
  }

  @Test
  void sendsNoRequestToAdvertisedAddressOfAnotherFleet() {
    seed.setRoutes(nodeA.formatRoute("a", "s"));
    nodeA.setRoutes(nodeA.formatRoute("other", "s"));

    sendQueriesUntil(() -> nodeA.routeRequestCount.get() >= 2);

    assertThat(nodeA.requests).isEmpty();
  }

  @Test
  void limitsRefreshRateWhileEveryResponseContradictsInvalidTable() {
    seed.setRoutes("{\"url\":\"not a URL\"}");
    long startNanos = System.nanoTime();

    sendQueriesUntil(() -> seed.routeRequestCount.get() >= 3);

    int refreshCount = seed.routeRequestCount.get();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(OwnerRouter.MIN_REFRESH_INTERVAL.multipliedBy(refreshCount - 1));
  }

  private void setOwner(String nodeId, FakeNode owner) {
    Stream.of(seed, nodeA, nodeB)
        .forEach(node -> {
          node.owner = nodeId;
          node.setRoutes(owner.formatRoute(nodeId, "s"));
        });
  }

  /** Fails if any query fails. */
  private void sendQueriesUntil(BooleanSupplier condition) {
    CellReference cell = client.getCell("cart", "alice");
    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> {
          Stream.generate(() -> cell.sendQueryAsync("listItems", Void.class))
              .limit(8)
              .toList()
              .forEach(CompletableFuture::join);
          return condition.getAsBoolean();
        });
  }
}
