package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A command lacks a deadline only while an earlier release or a proxy withholds the date. */
@Timeout(90)
class MissingDateTest {
  private static final FakeNode.Response PROXY_PAGE = new FakeNode.Response(404, "<html></html>");

  @AutoClose private final FakeNode node = new FakeNode();
  @AutoClose private final FakeNode other = new FakeNode();

  MissingDateTest() throws IOException {}

  @Test
  void sendsNoFirstCommandBesideFencedSeedIfNoNodeSentTheRefusal() {
    try (FleetClient client = createClientWithFencedSeed(PROXY_PAGE)) {
      assertThatThrownBy(() -> sendCommand(client)).isInstanceOf(FleetUnavailableException.class);
    }
    assertThat(node.requests).isEmpty();
    assertThat(other.requests).isEmpty();
  }

  @Test
  void startsBesideFencedSeedIfNodeOfEarlierReleaseSentTheRefusal() {
    try (FleetClient client =
        createClientWithFencedSeed(FakeNode.Response.createProblem(404, "unknown_route"))) {
      sendCommand(client);
    }
    assertThat(node.requests.size() + other.requests.size()).isEqualTo(1);
  }

  /** The clients share one idle time. */
  @Test
  void fetchesTableAfterIdleTimeWithoutDate() throws InterruptedException {
    node.fleetId = "fleet";
    other.routesRefusal = PROXY_PAGE;
    other.fleetRefusal = PROXY_PAGE;
    try (FleetClient client = createClient(node.getUrl());
        FleetClient clientWithoutRoutes = createClient(other.getUrl())) {
      sendCommand(client);
      sendCommand(clientWithoutRoutes);
      node.previousFleetIds = Set.of();
      node.dateSeconds = 1_000;
      node.hasLiveLease = false;
      node.requests.clear();
      Thread.sleep(FleetDirectory.MAX_DATELESS_ANSWER_AGE);

      assertThatThrownBy(() -> sendCommand(client)).isInstanceOf(FleetUnavailableException.class);
      node.hasLiveLease = true;
      sendCommand(client);
      sendCommand(clientWithoutRoutes);
    }

    assertThat(node.requests)
        .singleElement()
        .matches(request -> request.headers().containsKey("Cell-Deadline"));
    assertThat(other.requests).hasSize(2);
  }

  /** Without retries, the command fails if its refresh asks only one of the silent nodes. */
  @Test
  void reachesSeedAfterIdleTimeAlthoughKnownNodesAreSilent() throws Exception {
    try (var third = new FakeNode();
        FleetClient client = createClient(node.getUrl())) {
      for (FakeNode member : List.of(node, other, third)) {
        member.fleetId = "fleet";
        member.setRoutes(other.formatRoute("a", "s0"), third.formatRoute("b", "s1"));
      }
      FakeNode.sendQueriesUntil(
          client,
          () -> {
            for (int index = 0; index < 16; index++) {
              client.getCell("cart", "id" + index).sendQuery("listItems", Void.class);
            }
            return !other.requests.isEmpty() && !third.requests.isEmpty();
          });
      // A refresh that is still in flight ends before the idle time starts.
      Thread.sleep(RouteFetcher.FETCH_TIMEOUT);
      other.pauseRequests();
      third.pauseRequests();
      node.setRoutes(node.formatRoute("c", "s"));
      node.previousFleetIds = Set.of();
      node.dateSeconds = 1_000;
      node.requests.clear();
      Thread.sleep(FleetDirectory.MAX_DATELESS_ANSWER_AGE);

      sendCommand(client);
    }

    assertThat(node.requests)
        .singleElement()
        .matches(request -> request.headers().containsKey("Cell-Deadline"));
  }

  private FleetClient createClientWithFencedSeed(FakeNode.Response refusalOfOtherSeed) {
    node.fleetId = "fleet";
    node.previousFleetIds = Set.of();
    node.hasLiveLease = false;
    other.routesRefusal = PROXY_PAGE;
    other.fleetRefusal = refusalOfOtherSeed;
    return createClient(node.getUrl(), other.getUrl());
  }

  /** The hedge delay keeps the first fetch from ending without the slower seed's answer. */
  private static FleetClient createClient(String... seedUrls) {
    return FleetClient.builder(seedUrls)
        .retryTimeout(Duration.ZERO)
        .hedgeDelay(Duration.ofSeconds(30))
        .build();
  }

  private static void sendCommand(FleetClient client) {
    client.getCell("cart", "alice").sendCommand("addItem", Map.of(), Void.class);
  }
}
