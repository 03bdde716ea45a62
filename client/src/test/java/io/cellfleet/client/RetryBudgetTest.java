package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.Response.createProblem;
import static io.cellfleet.client.RetryBudget.FREE_RETRY_INTERVAL_NANOS;
import static io.cellfleet.client.RetryBudget.MAX_BURST_RETRIES;
import static io.cellfleet.client.RetryBudget.REQUESTS_PER_RETRY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RetryBudgetTest {
  private static final int CALL_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private final FakeNode node = new FakeNode();
  private final AtomicLong clockNanos = new AtomicLong();
  private final RetryBudget budget = new RetryBudget(clockNanos::get);

  RetryBudgetTest() throws IOException {}

  @Test
  void refillsFromRequestsAnswersAndTimeUpToBurst() {
    assertThat(acquireAllRetries()).isEqualTo(MAX_BURST_RETRIES);

    IntStream.range(0, 3 * REQUESTS_PER_RETRY).forEach(_ -> budget.recordRequest());
    assertThat(acquireAllRetries()).isEqualTo(3);

    clockNanos.addAndGet(5 * FREE_RETRY_INTERVAL_NANOS);
    assertThat(acquireAllRetries()).isEqualTo(1);

    IntStream.range(0, 2 * MAX_BURST_RETRIES).forEach(_ -> budget.recordAnsweredRetry());
    assertThat(acquireAllRetries()).isEqualTo(MAX_BURST_RETRIES);
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 504})
  void limitsRetriesDuringOverload(int status) {
    node.setResponses(createProblem(status, "overloaded"));
    long startNanos = System.nanoTime();

    try (FleetClient client = createBuilder().retryTimeout(Duration.ofSeconds(3)).build()) {
      for (var reply : sendQueries(client)) {
        assertThat(reply)
            .failsWithin(TIMEOUT)
            .withThrowableOfType(ExecutionException.class)
            .withCauseInstanceOf(FleetUnavailableException.class);
      }
    }

    long freeRetryCount = (System.nanoTime() - startNanos) / FREE_RETRY_INTERVAL_NANOS;
    assertThat(node.requests.size() - (long) CALL_COUNT)
        .isPositive()
        .isLessThanOrEqualTo(MAX_BURST_RETRIES + CALL_COUNT / REQUESTS_PER_RETRY + freeRetryCount);
  }

  @Test
  void delaysCallsWithoutFailingThemWhileBudgetIsEmpty() {
    node.setResponses(createProblem(429, "overloaded"));
    try (FleetClient client = createBuilder().build()) {
      var replies = sendQueries(client);
      await()
          .atMost(TIMEOUT)
          .until(() -> node.requests.size() > CALL_COUNT + MAX_BURST_RETRIES + 5);
      node.setResponses(FakeNode.Response.OK);

      assertThat(replies).allSatisfy(reply -> assertThat(reply).succeedsWithin(TIMEOUT));
    }
  }

  @Test
  void chargesNeitherAnsweredRetriesNorFailover() {
    node.setResponses(
        createProblem(503, "owner_unavailable"),
        createProblem(429, "overloaded"),
        FakeNode.Response.OK);
    var options = new ClientOptions("", 1, 1, TIMEOUT, TIMEOUT, TIMEOUT, /* tlsContext= */ null);
    acquireAllRetries();
    budget.recordAnsweredRetry();

    try (var transport = new CellClient(options, InstantSource.system(), budget)) {
      var request = CellRequest.createQuery("cart", "a", "listItems", Map.of());
      var address = BaseUrl.parse(node.getUrl()).address();

      assertThat(transport.sendRequest(request, _ -> address, _ -> {})).succeedsWithin(TIMEOUT);
    }

    assertThat(node.requests).hasSize(3);
    assertThat(acquireAllRetries()).isEqualTo(1);
  }

  @Test
  void callThatFoundNoFreeConnectionIsMarkedAsRetry() {
    var response = new CompletableFuture<Void>();
    node.beforeResponse = response::join;
    var options = new ClientOptions("", 1, 1, TIMEOUT, TIMEOUT, TIMEOUT, /* tlsContext= */ null);
    var address = BaseUrl.parse(node.getUrl()).address();
    List<Attempt> attempts = new CopyOnWriteArrayList<>();

    try (var transport = new CellClient(options, InstantSource.system(), budget)) {
      var _ = transport.sendRequest(createQuery("first"), _ -> address, _ -> {});
      await().atMost(TIMEOUT).until(() -> node.requests.size() == 1);
      var delayed = transport.sendRequest(createQuery("delayed"), _ -> address, attempts::add);
      await().atMost(TIMEOUT).until(() -> !attempts.isEmpty());
      response.complete(null);

      assertThat(delayed).succeedsWithin(TIMEOUT);
    } finally {
      response.complete(null);
    }
    assertThat(attempts.getFirst().outcome()).isEqualTo(ConnectionPools.NO_FREE_CONNECTION);
    assertThat(node.requests)
        .extracting(request -> request.headers().containsKey("Cell-Retry"))
        .containsExactly(false, true);
  }

  private static CellRequest createQuery(String id) {
    return CellRequest.createQuery("cart", id, "listItems", Map.of());
  }

  private FleetClient.Builder createBuilder() {
    return FleetClient.builder(node.getUrl()).attemptTimeout(TIMEOUT).hedgeDelay(TIMEOUT);
  }

  private static List<CompletableFuture<Reply<Void>>> sendQueries(FleetClient client) {
    return Stream.generate(
            () -> client.getCell("cart", "a").sendQueryAsync("listItems", Void.class))
        .limit(CALL_COUNT)
        .toList();
  }

  private int acquireAllRetries() {
    int retryCount = 0;
    while (budget.tryAcquireRetry()) {
      retryCount++;
    }
    return retryCount;
  }
}
