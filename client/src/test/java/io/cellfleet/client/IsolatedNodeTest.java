package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.sendQueriesUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's only seed is cut off from its peer, and its last table has listed only itself. */
class IsolatedNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final FakeNode isolated = new FakeNode();
  @AutoClose private final FakeNode healthy = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(isolated.getUrl()).apiToken("secret").hedgeDelay(TIMEOUT).build();

  IsolatedNodeTest() throws IOException {}

  @BeforeEach
  void adoptIsolatedTable() {
    for (FakeNode node : List.of(isolated, healthy)) {
      node.fleetId = "first";
      node.previousFleetIds = Set.of();
      // An unexpected Cell-Owner makes the client refresh its table at the highest rate.
      node.owner = "unexpected";
      node.setRoutes(healthy.formatRoute("healthy", "s"));
    }
    sendQueriesUntil(client, () -> !healthy.requests.isEmpty());

    isolated.setRoutes(isolated.formatRoute("isolated", "s"));
    healthy.setRoutes(isolated.formatRoute("isolated", "s"));
    // Refreshes are sequential, and only the node's first probe can run beside them.
    int routeRequestCount = isolated.routeRequestCount.get();
    sendQueriesUntil(client, () -> isolated.routeRequestCount.get() >= routeRequestCount + 3);
    healthy.setRoutes(healthy.formatRoute("healthy", "s"));
    healthy.requests.clear();
  }

  @Test
  void returnsToOmittedNodeAfterIsolatedOneHasEnded() {
    isolated.close();

    assertThat(sendCommand()).succeedsWithin(TIMEOUT);
    assertThat(healthy.requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returnsToOmittedNodeWhileIsolatedOneListsNoNodes(boolean hasLiveLease) {
    isolated.hasLiveLease = hasLiveLease;
    stopServingCells();

    assertThat(sendCommand()).succeedsWithin(TIMEOUT);
    assertThat(healthy.requests).hasSize(1);
  }

  /** A client without a token sends no ping, and so can get such a table. */
  @Test
  void ignoresTableWithoutFleetIdAtOmittedAddress() {
    // Pings still succeed, so that this client gets the table too.
    healthy.backendFleetId = _ -> "";
    stopServingCells();
    int routeRequestCount = healthy.routeRequestCount.get();

    var _ = sendCommand();

    await().atMost(TIMEOUT).until(() -> healthy.routeRequestCount.get() >= routeRequestCount + 2);
    assertThat(healthy.unpinnedRouteRequestCount).hasValue(0);
    assertThat(healthy.requests).isEmpty();
  }

  @Test
  void sendsNoTokenToWebServerAtOmittedAddress() {
    assertOmittedAddressGetsNoToken(FakeNode.Response.OK);
  }

  @Test
  void sendsNoTokenToOmittedAddressThatAsksForIt() {
    assertOmittedAddressGetsNoToken(FakeNode.Response.createProblem(401, "unauthorized"));
  }

  private void assertOmittedAddressGetsNoToken(FakeNode.Response response) {
    healthy.replaceWithWebServer(response);
    stopServingCells();

    var _ = sendCommand();

    await().atMost(TIMEOUT).until(() -> healthy.webServerRequests.size() >= 2);
    assertThat(healthy.webServerRequests)
        .noneMatch(headers -> headers.containsKey("Authorization"));
  }

  private void stopServingCells() {
    isolated.setRoutes();
    isolated.setResponses(FakeNode.Response.createProblem(503, "unavailable"));
  }

  private CompletableFuture<Reply<Void>> sendCommand() {
    return client.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class);
  }
}
