package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.sendQueriesUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FleetDirectoryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final FakeNode seedA = new FakeNode();
  @AutoClose private final FakeNode seedB = new FakeNode();
  @AutoClose private final FakeNode owner = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(seedA.getUrl(), seedB.getUrl()).hedgeDelay(TIMEOUT).build();

  FleetDirectoryTest() throws IOException {}

  @BeforeEach
  void pinFleet() {
    Stream.of(seedA, seedB, owner).forEach(node -> node.setRoutes(owner.formatRoute("a", "s")));
    // An unexpected Cell-Owner makes the client refresh its table at the highest rate.
    Stream.of(seedA, seedB, owner).forEach(node -> node.owner = "b");
    moveToFleet("first", seedA, seedB, owner);
    sendQueriesUntil(client, () -> !owner.requests.isEmpty());
  }

  @Test
  void staysWithLastSeedOfItsFleet() {
    moveToFleet("foreign", seedA, owner);
    int routeRequestCount = seedB.routeRequestCount.get();

    sendQueriesUntil(client, () -> seedB.routeRequestCount.get() >= routeRequestCount + 3);

    assertThat(seedA.requests).isEmpty();
    assertThat(owner.requests).isEmpty();
  }

  @Test
  void staysWithKnownNodeAfterAnotherFleetHasTakenAllSeedAddresses() {
    moveToFleet("foreign", seedA, seedB);
    owner.setResponses(FakeNode.Response.createProblem(503, "unavailable"));

    assertCommandIsRefusedThroughout(seedA, seedB);
  }

  @Test
  void adoptsNoFleetThatConfirmsNoSuccession() {
    moveToFleet("restarted", seedA);
    moveToFleet("foreign", seedB, owner);

    assertCommandIsRefusedThroughout(seedA, seedB, owner);
  }

  @Test
  void adoptsNoFleetFromNodeThatIsNoSeed() {
    // These seeds cause one verification after another, and offer no id in any.
    moveToFleet("", seedA, seedB);
    for (FakeNode seed : List.of(seedA, seedB)) {
      seed.setRoutes();
      seed.setResponses(FakeNode.Response.createProblem(421, "wrong_fleet"));
    }
    moveToFleet("foreign", owner);

    int routeRequestCount = seedA.unpinnedRouteRequestCount.get();

    var reply = client.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class);

    await()
        .atMost(TIMEOUT)
        .until(
            () -> reply.isDone() || seedA.unpinnedRouteRequestCount.get() >= routeRequestCount + 2);
    assertThat(reply).isNotDone();
    assertThat(owner.requests).isEmpty();
  }

  @Test
  void followsRestartOfWholeFleet() {
    moveToFleet("restarted", seedA, seedB, owner);
    Stream.of(seedA, seedB).forEach(seed -> seed.previousFleetIds = Set.of("first"));

    sendQueriesUntil(client, () -> !owner.requests.isEmpty());

    assertThat(owner.requests.getLast().headers().getFirst("Cell-Fleet")).isEqualTo("restarted");
  }

  /**
   * Lets a command retry until the client has asked the first of {@code nodes} for several tables.
   */
  private void assertCommandIsRefusedThroughout(FakeNode... nodes) {
    int routeRequestCount = nodes[0].unpinnedRouteRequestCount.get();
    var reply = client.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class);

    await()
        .atMost(TIMEOUT)
        .until(() ->
            reply.isDone() || nodes[0].unpinnedRouteRequestCount.get() >= routeRequestCount + 2);

    assertThat(reply).isNotDone();
    assertThat(nodes).allSatisfy(node -> assertThat(node.requests).isEmpty());
  }

  private static void moveToFleet(String fleetId, FakeNode... nodes) {
    for (FakeNode node : nodes) {
      node.fleetId = fleetId;
      node.requests.clear();
    }
  }
}
