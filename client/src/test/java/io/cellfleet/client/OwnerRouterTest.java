package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.sendQueriesUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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
  void limitsRefreshRateWhileEveryResponseContradictsInvalidTable() {
    seed.setRoutes("{\"url\":\"not a URL\"}");
    long startNanos = System.nanoTime();

    sendQueriesUntil(client, () -> seed.routeRequestCount.get() >= 3);

    int refreshCount = seed.routeRequestCount.get();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(FleetDirectory.MIN_REFRESH_INTERVAL.multipliedBy(refreshCount - 1));
  }

  private void setOwner(String nodeId, FakeNode owner) {
    Stream.of(seed, nodeA, nodeB)
        .forEach(node -> {
          node.owner = nodeId;
          node.setRoutes(owner.formatRoute(nodeId, "s"));
        });
  }
}
