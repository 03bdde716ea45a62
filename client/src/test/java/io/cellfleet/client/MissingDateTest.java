package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A command lacks a deadline only while a proxy withholds the date. */
@Timeout(90)
class MissingDateTest {
  private static final FakeNode.Response PROXY_PAGE = new FakeNode.Response(404, "<html></html>");

  @AutoClose private final FakeNode node = new FakeNode();
  @AutoClose private final FakeNode other = new FakeNode();

  MissingDateTest() throws IOException {}

  @Test
  void sendsNoFirstCommandBesideFencedSeedIfProxyHidesRoutesOfOtherSeed() {
    try (FleetClient client = createClientWithFencedSeed()) {
      assertThatThrownBy(() -> sendCommand(client)).isInstanceOf(FleetUnavailableException.class);
    }
    assertThat(node.requests).isEmpty();
    assertThat(other.requests).isEmpty();
  }

  @Test
  void sendsCommandWithoutDeadlineIfProxyHidesRoutes() {
    node.routesRefusal = PROXY_PAGE;
    node.fleetRefusal = PROXY_PAGE;
    try (FleetClient client = createClient(node.getUrl())) {
      sendCommand(client);
    }
    assertThat(node.requests)
        .singleElement()
        .matches(request -> !request.headers().containsKey("Cell-Deadline"));
  }

  private FleetClient createClientWithFencedSeed() {
    node.fleetId = "fleet";
    node.previousFleetIds = Set.of();
    node.hasLiveLease = false;
    other.routesRefusal = PROXY_PAGE;
    other.fleetRefusal = PROXY_PAGE;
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
