package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.Response.createProblem;
import static io.cellfleet.client.FakeNode.sendQueriesUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import io.cellfleet.client.FakeNode.Response;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The attempt timeout exceeds that of the tests, so only a hedge gets past a paused node. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HedgingTest {
  @AutoClose private final FakeNode seed = new FakeNode();
  @AutoClose private final FakeNode owner = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(seed.getUrl()).attemptTimeout(Duration.ofMinutes(5)).build();

  HedgingTest() throws IOException {}

  @Test
  void hedgesWithSameKeyAndAvoidsSilentNodeUntilItAnswers() {
    pauseOwner();

    sendCommand("hedged").join();
    sendCommand("later").join();

    owner.resumeRequests();
    await().until(() -> countCommands(owner, "hedged") > 0);
    int requestCount = owner.requests.size();
    sendQueriesUntil(client, () -> owner.requests.size() > requestCount + 8);
    assertThat(countCommands(seed, "hedged")).isPositive();
    assertThat(countCommands(owner, "later")).isZero();
  }

  @Test
  void hedgesAgainAfterRefusedHedge() {
    pauseOwner();
    seed.setResponses(createProblem(503, "unavailable"));
    var reply = sendCommand("key");
    await().until(() -> countCommands(seed, "key") > 0);

    seed.setResponses(Response.OK);

    assertThat(reply.join().version()).isEqualTo(7);
  }

  @Test
  void completesWithRecordedRejectionOfHedge() {
    pauseOwner();
    seed.setResponses(createProblem(409, "slot_taken"));
    seed.extraHeaders = Headers.of("Cell-Rejection-Recorded", "true");

    assertThatThrownBy(sendCommand("key")::join).hasCauseInstanceOf(CellRejectedException.class);
  }

  @Test
  void awaitsFirstAttemptAfterUnrecordedFailureOfHedge() {
    pauseOwner();
    seed.setResponses(createProblem(500, "cell_exception"));
    var reply = sendCommand("key");
    await().during(Duration.ofMillis(500)).until(() -> countCommands(seed, "key") > 0);

    owner.resumeRequests();

    assertThat(reply.join().version()).isEqualTo(7);
  }

  @Test
  void completesWithRecordedFailureOfHedge() {
    pauseOwner();
    seed.setResponses(createProblem(500, "cell_exception"));
    seed.extraHeaders = Headers.of("Cell-Outcome-Recorded", "true");

    assertThatThrownBy(sendCommand("key")::join).hasCauseInstanceOf(CellFailedException.class);
  }

  /** The hedge's timer starts before the attempt's, which excludes the time to connect. */
  @Test
  void sendsNoHedgeIfDelayEqualsAttemptTimeout() {
    Duration timeout = Duration.ofMillis(200);
    var options = new ClientOptions("", 1, 8, timeout, Duration.ofSeconds(30), timeout, null);
    var selectionCount = new AtomicInteger();
    var selector =
        new EndpointSelector() {
          @Override
          public InetSocketAddress selectEndpoint(int attemptIndex) {
            selectionCount.incrementAndGet();
            return BaseUrl.parse(owner.getUrl()).address();
          }

          @Override
          public boolean permitsHedging() {
            return true;
          }

          @Override
          public boolean shouldRetry(Attempt attempt) {
            return false;
          }
        };
    owner.pauseRequests();

    try (var transport = new CellClient(options)) {
      transport.sendRequest(CellRequest.PING, selector, _ -> {}).join();
    }

    assertThat(selectionCount).hasValue(1);
  }

  @Test
  void limitsHedgesToBurstAndShareOfRequests() {
    var budget = new HedgeBudget();
    IntStream.range(0, 1_000).forEach(_ -> budget.recordRequest());
    assertThat(exhaustBudget(budget, 0)).isEqualTo(HedgeBudget.MAX_BURST_HEDGES);

    IntStream.range(0, 1_000).forEach(_ -> budget.recordRequest());
    assertThat(exhaustBudget(budget, 0)).isEqualTo(100);
    assertThat(exhaustBudget(new HedgeBudget(), 2 << 20)).isEqualTo(3);
  }

  private void pauseOwner() {
    for (FakeNode node : new FakeNode[] {seed, owner}) {

      node.setRoutes(owner.formatRoute("a", "s"));
    }
    // On a slow machine even this owner may seem silent, and then the query reaches the seed.
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> {
          int requestCount = seed.requests.size();
          long startNanos = System.nanoTime();
          client.getCell("cart", "alice").sendQuery("listItems", Void.class);
          return seed.requests.size() == requestCount
              && System.nanoTime() - startNanos < ClientOptions.DEFAULT_HEDGE_DELAY.toNanos();
        });
    owner.pauseRequests();
  }

  private CompletableFuture<Reply<Void>> sendCommand(String key) {
    return client.getCell("cart", "alice").sendCommandAsync("addItem", Map.of(), Void.class, key);
  }

  private static long countCommands(FakeNode node, String key) {
    return node.requests.stream()
        .filter(request -> key.equals(request.headers().getFirst("Idempotency-Key")))
        .count();
  }

  private static long exhaustBudget(HedgeBudget budget, int bodyBytes) {
    return Stream.generate(() -> bodyBytes).takeWhile(budget::tryAcquireHedge).count();
  }
}
