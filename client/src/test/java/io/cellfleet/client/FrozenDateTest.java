package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node without a live lease reports the last date that it has seen, however old it is. */
class FrozenDateTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long FROZEN_DATE_SECONDS = 1_000;
  private static final long CURRENT_DATE_SECONDS = 2_000;

  @AutoClose private final FakeNode fenced = new FakeNode();
  @AutoClose private final FakeNode healthy = new FakeNode();

  FrozenDateTest() throws IOException {}

  @BeforeEach
  void startFleet() {
    fenced.fleetId = "fleet";
    fenced.previousFleetIds = Set.of();
    fenced.hasLiveLease = false;
    fenced.dateSeconds = FROZEN_DATE_SECONDS;
    fenced.setResponses(FakeNode.Response.createProblem(503, "node_unavailable"));
    healthy.fleetId = "fleet";
    healthy.previousFleetIds = Set.of();
    healthy.dateSeconds = CURRENT_DATE_SECONDS;
  }

  /** The order of the samples is random. */
  @RepeatedTest(10)
  void takesFirstDateFromSeedWithLiveLease() {
    try (FleetClient client = FleetClient.builder(fenced.getUrl(), healthy.getUrl()).build()) {
      assertThat(sendCommand(client)).succeedsWithin(TIMEOUT);
    }

    assertDeadlinesAreCurrent(healthy);
  }

  /** A node that has never joined has no fleet id. */
  @ParameterizedTest
  @ValueSource(strings = {"fleet", ""})
  void delaysFirstCommandUntilStoreOutageEnds(String fleetId) {
    fenced.fleetId = fleetId;
    try (FleetClient client = FleetClient.builder(fenced.getUrl()).build()) {
      var reply = sendCommand(client);
      await()
          .atMost(TIMEOUT)
          .until(() -> fenced.routeRequestCount.get() > SeedSampler.SAMPLE_COUNT);

      fenced.fleetId = "fleet";
      fenced.dateSeconds = CURRENT_DATE_SECONDS;
      fenced.setResponses(FakeNode.Response.OK);
      fenced.hasLiveLease = true;

      assertThat(reply).succeedsWithin(TIMEOUT);
    }
    assertDeadlinesAreCurrent(fenced);
  }

  /**
   * The estimate accepts a higher date at once, but a lower one only after 30 s. So a higher one
   * shows sooner whether the table's date is used.
   */
  @Test
  void ignoresDateOfRefreshWithoutLiveLease() {
    try (FleetClient client = FleetClient.builder(healthy.getUrl()).build()) {
      assertThat(sendCommand(client)).succeedsWithin(TIMEOUT);
      healthy.hasLiveLease = false;
      healthy.dateSeconds = 9_000;
      int requestCount = healthy.routeRequestCount.get();

      // A second refresh starts only after the table of the first has been adopted.
      FakeNode.sendQueriesUntil(client, () -> healthy.routeRequestCount.get() >= requestCount + 2);
      healthy.requests.clear();
      assertThat(sendCommand(client)).succeedsWithin(TIMEOUT);
    }
    assertDeadlinesAreCurrent(healthy);
  }

  private static CompletableFuture<Reply<Void>> sendCommand(FleetClient client) {
    return client
        .getCell("cart", "alice")
        .sendCommandAsync("addItem", Map.of(), Void.class, "order-17");
  }

  private static void assertDeadlinesAreCurrent(FakeNode node) {
    assertThat(node.requests)
        .filteredOn(request -> request.headers().containsKey("Idempotency-Key"))
        .extracting(request -> request.headers().getFirst("Cell-Deadline"))
        .isNotEmpty()
        .doesNotContainNull()
        .allSatisfy(header ->
            assertThat(Long.parseLong(header))
                .isBetween(CURRENT_DATE_SECONDS, CURRENT_DATE_SECONDS + 200));
  }
}
