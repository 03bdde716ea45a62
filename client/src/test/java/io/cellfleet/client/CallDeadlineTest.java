package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.Response.createProblem;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A step of the wall clock stands for an outage, or for a pause of the client's process. */
@Timeout(60)
class CallDeadlineTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final AtomicLong wallSeconds = new AtomicLong();
  private final InstantSource wallClock = () -> Instant.ofEpochSecond(wallSeconds.get());

  @AutoClose private final FakeNode node = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(node.getUrl())
          .retryTimeout(ClientOptions.MAX_RETRY_TIMEOUT)
          .hedgeDelay(TIMEOUT)
          .wallClock(wallClock)
          .build();

  private final CellReference cell = client.getCell("cart", "alice");

  CallDeadlineTest() throws IOException {}

  @Test
  void retriesOnlyCommandWithNewKeyAfter30Seconds() {
    node.beforeResponse = () -> wallSeconds.addAndGet(31);
    var refusal = createProblem(503, "unavailable");
    node.setResponses(refusal, FakeNode.Response.OK, refusal, FakeNode.Response.OK);

    cell.sendCommand("addItem", Map.of(), Void.class);

    assertThatThrownBy(() -> cell.sendCommand("addItem", Map.of(), Void.class, "order-17"))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(node.requests).hasSize(3);
  }

  @Test
  void sendsDeadlineInStoreDateThatPrecedesExpiryOfRecord() {
    node.fleetId = "fleet";
    node.previousFleetIds = Set.of();
    node.dateSeconds = 1_000;
    long startNanos = System.nanoTime();

    cell.sendCommand("addItem", Map.of(), Void.class);
    cell.sendCommand("addItem", Map.of(), Void.class, "order-17");

    long marginSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + 1;
    assertThat(getDeadline(0)).isBetween(1_105 - marginSeconds, 1_105 + marginSeconds);
    assertThat(getDeadline(1)).isBetween(1_045 - marginSeconds, 1_045 + marginSeconds);
  }

  /** The store's date advances while both clocks of the client stand still. */
  @ParameterizedTest
  @CsvSource({
    "504,outcome_unknown,false,false",
    "503,request_expired,true,false",
    "503,request_expired,false,true"
  })
  void extendsDeadlineAfterSuspensionOnlyIfNoAttemptCanHaveRun(
      int status, String code, boolean hasOwnKey, boolean expectsExtension) {
    node.fleetId = "fleet";
    node.previousFleetIds = Set.of();
    node.dateSeconds = 1_000;
    node.beforeResponse = () -> node.dateSeconds = 2_000;
    node.setResponses(createProblem(status, code));

    var _ =
        hasOwnKey
            ? cell.sendCommandAsync("addItem", Map.of(), Void.class, "order-17")
            : cell.sendCommandAsync("addItem", Map.of(), Void.class);
    // A second refresh starts only after the table of the first has been adopted.
    await()
        .atMost(TIMEOUT)
        .until(() -> node.routeRequestCount.get() >= SeedSampler.SAMPLE_COUNT + 2);
    int requestIndex = node.requests.size() + 1;
    await().atMost(TIMEOUT).until(() -> node.requests.size() > requestIndex);

    assertThat(getDeadline(requestIndex) > getDeadline(0)).isEqualTo(expectsExtension);
  }

  /** The client's wall clock lags 1,000 s behind the store's date. */
  @Test
  void takesDeadlineOfRepeatFromFirstDateAfterWaitingForIt() {
    wallSeconds.set(1_000);
    node.hasLiveLease = false;
    node.dateSeconds = 2_000;
    var reply = cell.sendCommandAsync("addItem", Map.of(), Void.class, "order-17");
    await().atMost(TIMEOUT).until(() -> node.routeRequestCount.get() > SeedSampler.SAMPLE_COUNT);

    node.hasLiveLease = true;
    reply.join();

    assertThat(getDeadline(0)).isBetween(2_000L, 2_100L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawsAttemptThatWaitsForConnectionAfterPauseOrCancellation(boolean isCancelled) {
    InetSocketAddress address = BaseUrl.parse(node.getUrl()).address();
    var query = CellRequest.createQuery("cart", "a", "listItems", Map.of());
    var command = CellRequest.createCommand("cart", "a", "addItem", "{}");
    try (var transport =
        new CellClient(
            new ClientOptions("", 1, 1, TIMEOUT, TIMEOUT), wallClock, /* retryBudget= */ null)) {
      var responseRelease = new CompletableFuture<Void>();
      node.beforeResponse = responseRelease::join;
      var _ = transport.sendRequest(query, _ -> address, _ -> {});
      await().atMost(TIMEOUT).until(() -> !node.requests.isEmpty());
      var started = new CompletableFuture<Void>();
      var attempt = new CompletableFuture<Attempt>();
      var result =
          transport.sendRequest(
              command,
              _ -> {
                started.complete(null);
                return address;
              },
              attempt::complete);
      started.join();

      if (isCancelled) {
        result.cancel(false);
      } else {
        wallSeconds.addAndGet(190);
      }
      responseRelease.complete(null);

      assertThat(attempt.join().outcome()).isInstanceOf(Outcome.Failure.class);
      assertThat(node.requests).hasSize(1);
    }
  }

  private long getDeadline(int requestIndex) {
    String header = node.requests.get(requestIndex).headers().getFirst("Cell-Deadline");
    return Long.parseLong(requireNonNull(header, "The command has no Cell-Deadline header"));
  }
}
