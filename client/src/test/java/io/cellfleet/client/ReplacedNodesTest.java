package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.sendQueriesUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A deploy replaces every node while the client is idle, and only its seed remains. */
class ReplacedNodesTest {
  /** More than the attempts and refreshes of one call. */
  private static final int NODE_COUNT = 48;

  /** The test's cell is in no shard, so that its requests reach every node. */
  private static final String UNUSED_SHARD = "s" + "0".repeat(40);

  @AutoClose private final FakeNode seed = new FakeNode();
  private final List<FakeNode> nodes = new ArrayList<>();

  @AutoClose private final FleetClient client = FleetClient.builder(seed.getUrl()).build();

  ReplacedNodesTest() throws IOException {}

  @AfterEach
  void closeNodes() {
    nodes.forEach(FakeNode::close);
  }

  @Test
  void asksSeedBeforeItHasTriedEveryReplacedNode() throws IOException {
    for (int index = 0; index < NODE_COUNT; index++) {
      nodes.add(new FakeNode());
    }
    String[] routes =
        nodes.stream()
            .map(node -> node.formatRoute(node.getUrl(), UNUSED_SHARD))
            .toArray(String[]::new);
    joinFleet(seed, routes);
    nodes.forEach(node -> joinFleet(node, routes));
    sendQueriesUntil(
        client,
        () -> nodes.stream().filter(node -> node.requests.isEmpty()).count() < NODE_COUNT / 4);

    seed.setRoutes(seed.formatRoute("successor", "s"));
    nodes.forEach(node -> node.replaceWithWebServer(new FakeNode.Response(404, "")));

    assertThat(client.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class))
        .succeedsWithin(Duration.ofSeconds(60));
  }

  private static void joinFleet(FakeNode node, String[] routes) {
    node.fleetId = "first";
    node.previousFleetIds = Set.of();
    node.dateSeconds = 1_000;
    node.setRoutes(routes);
  }
}
