package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One seed has lost the store and keeps the earlier fleet id, while the other has restarted. */
class FencedSeedTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final FakeNode fenced = new FakeNode();
  @AutoClose private final FakeNode healthy = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(fenced.getUrl(), healthy.getUrl()).hedgeDelay(TIMEOUT).build();

  FencedSeedTest() throws IOException {}

  @BeforeEach
  void startFleet() {
    fenced.fleetId = "earlier";
    healthy.fleetId = "earlier";
    fenced.previousFleetIds = Set.of();
    healthy.previousFleetIds = Set.of("earlier");
  }

  @Test
  void startsWithConfirmedSuccessor() {
    fenceSeedAndRestartOther();

    assertThat(sendCommand()).succeedsWithin(TIMEOUT);
    assertThat(healthy.requests).hasSize(1);
  }

  @Test
  void followsConfirmedSuccessor() {
    sendCommand().join();
    fenceSeedAndRestartOther();

    assertThat(sendCommand()).succeedsWithin(TIMEOUT);
  }

  /** The other seed may belong to another fleet, or to a copy of the bucket. */
  @ParameterizedTest
  @CsvSource({"false,unrelated", "true,earlier"})
  void sendsNoFirstCommandUnlessLeaseHasLapsedAndSuccessorIsConfirmed(
      boolean hasLiveLease, String previousFleetId) {
    fenceSeedAndRestartOther();
    fenced.hasLiveLease = hasLiveLease;
    healthy.previousFleetIds = Set.of(previousFleetId);

    var reply = sendCommand();

    await()
        .atMost(TIMEOUT)
        .until(() -> reply.isDone() || fenced.routeRequestCount.get() > SeedSampler.SAMPLE_COUNT);
    assertThat(healthy.requests).isEmpty();
    assertThat(fenced.requests).isEmpty();
  }

  @Test
  void asksSeedsWhileAllKnownNodesAreFenced() throws IOException {
    try (var otherFenced = new FakeNode();
        FleetClient sender = FleetClient.builder(healthy.getUrl()).hedgeDelay(TIMEOUT).build()) {
      otherFenced.fleetId = "earlier";
      otherFenced.previousFleetIds = Set.of();
      for (FakeNode node : List.of(healthy, fenced, otherFenced)) {
        node.setRoutes(
            fenced.formatRoute("a", "s0000000000"), otherFenced.formatRoute("b", "s0000000001"));
      }
      FakeNode.sendQueriesUntil(
          sender, () -> !fenced.requests.isEmpty() && !otherFenced.requests.isEmpty());
      fenceSeedAndRestartOther();
      otherFenced.hasLiveLease = false;
      otherFenced.setResponses(FakeNode.Response.createProblem(503, "node_unavailable"));
      List.of(fenced, otherFenced).forEach(FakeNode::setRoutes);
      healthy.setRoutes(healthy.formatRoute("c", "s"));

      assertThat(sender.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class))
          .succeedsWithin(TIMEOUT);
    }
  }

  /** With the backoff of a discovered address, the seventh probe would start after 31.5 s. */
  @Test
  void keepsProbingUnreachableSeedAtShortIntervals() {
    var probeCount = new AtomicInteger();
    var seed =
        new Endpoint(
            BaseUrl.parse(healthy.getUrl()).address(),
            /* isDiscovered= */ false,
            () -> CompletableFuture.completedFuture(probeCount.incrementAndGet() == 7));
    seed.markUnreachable();

    await().atMost(TIMEOUT).until(seed::checkReachable);
  }

  private void fenceSeedAndRestartOther() {
    fenced.hasLiveLease = false;
    fenced.setResponses(FakeNode.Response.createProblem(503, "node_unavailable"));
    healthy.fleetId = "restarted";
  }

  private CompletableFuture<Reply<Void>> sendCommand() {
    return client.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class);
  }
}
