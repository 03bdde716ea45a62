package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.Response.createProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import io.cellfleet.client.FakeNode.Response;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FleetClientTest {
  record Argument(String sku, BigDecimal price, Instant time, Duration ttl, Optional<String> note) {
    public boolean isFree() {
      return price.signum() == 0;
    }
  }

  record Line(String sku, long quantity, Optional<String> note) {}

  private static final Argument ARGUMENT =
      new Argument(
          "a&b", new BigDecimal("1.50"), Instant.EPOCH, Duration.ofMinutes(1), Optional.empty());

  @AutoClose private final FakeNode node = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(node.getUrl() + "/").apiToken("secret\n").build();

  private final CellReference cart = client.getCell("cart", "a/b");

  FleetClientTest() throws IOException {}

  @Test
  void encodesCommandAndDecodesResultOfAnotherApplicationVersion() {
    node.setResponses(new Response(200, "{\"sku\":\"tea\",\"quantity\":2,\"addedMember\":1}"));

    assertThat(cart.sendCommand("addItem", ARGUMENT, Line.class, "order-17"))
        .isEqualTo(new Reply<>(new Line("tea", 2, Optional.empty()), 7, 3, "a", false));
    FakeNode.Request request = node.requests.getFirst();
    assertThat(request.body())
        .isEqualTo(
            "{\"sku\":\"a&b\",\"price\":1.50,\"time\":\"1970-01-01T00:00:00Z\",\"ttl\":\"PT1M\"}");
    assertThat(request.headers().getFirst("Authorization")).isEqualTo("Bearer secret");
    assertThat(request.headers().getFirst("Idempotency-Key")).isEqualTo("order-17");
  }

  @Test
  void encodesQueryArgumentAsParameters() {
    cart.sendQuery("getItem", ARGUMENT, Void.class);

    assertThat(node.requests.getFirst().target())
        .isEqualTo(
            "/v1/cells/cart/a%2Fb/getItem?sku=a%26b&price=1.50&time=1970-01-01T00%3A00%3A00Z&ttl=PT1M");
    assertThatThrownBy(
            () -> cart.sendQuery("getItem", Map.of("sku", List.of(List.of())), Void.class))
        .hasMessage(
            "Query parameter 'sku' has type ARRAY, expected a scalar, or a list or set of scalars");
  }

  @ParameterizedTest
  @CsvSource({
    "401, true, io.cellfleet.client.InvalidRequestException",
    "401, false, io.cellfleet.client.OutcomeUnknownException",
    "409, true, io.cellfleet.client.CellRejectedException",
    "409, false, io.cellfleet.client.OutcomeUnknownException",
    "412, true, io.cellfleet.client.PreconditionFailedException",
    "500, true, io.cellfleet.client.CellFailedException",
    "500, false, io.cellfleet.client.OutcomeUnknownException",
    "503, true, io.cellfleet.client.FleetUnavailableException",
    "503, false, io.cellfleet.client.OutcomeUnknownException",
    "504, true, io.cellfleet.client.OutcomeUnknownException",
    "504, false, io.cellfleet.client.OutcomeUnknownException"
  })
  void mapsUnrecordedStatusToException(
      int status, boolean isSeedListed, Class<? extends CellException> expectedType) {
    if (isSeedListed) {
      node.setRoutes(node.formatRoute("a", "s"));
    }
    node.setResponses(createProblem(status, "some_code"));

    assertThatThrownBy(this::sendCommandWithoutRetry)
        .hasMessageContaining("the detail")
        .isInstanceOfSatisfying(
            expectedType,
            e -> {
              assertThat(e.getStatus()).isEqualTo(status);
              assertThat(e.getCode()).isEqualTo("some_code");
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 409, 422, 429, 500, 503})
  void keepsOutcomeUnknownWhenRepeatIsRefused(int status) {
    node.setRoutes(node.formatRoute("a", "s"));
    node.setResponses(createProblem(status, "some_code"));

    try (FleetClient sender =
        FleetClient.builder(node.getUrl()).retryTimeout(Duration.ZERO).build()) {
      assertThatThrownBy(() ->
              sender.getCell("cart", "a").sendCommand("addItem", Map.of(), Void.class, "order-17"))
          .isInstanceOfSatisfying(
              OutcomeUnknownException.class,
              e -> {
                assertThat(e.getStatus()).isEqualTo(status);
                assertThat(e.mayBeAppliedByThisCall()).isFalse();
              });
    }
  }

  @Test
  void reportsUnknownOutcomeForFailureAfterAttemptThatMayStillApply() {
    node.setResponses(createProblem(504, "outcome_unknown"), createProblem(500, "cell_exception"));

    assertThatThrownBy(() -> cart.sendCommand("addItem", Map.of(), Void.class))
        .hasCauseInstanceOf(CellFailedException.class)
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class, e -> assertThat(e.mayBeAppliedByThisCall()).isTrue());
  }

  @ParameterizedTest
  @ValueSource(ints = {421, 429, 503})
  void reportsUnknownOutcomeForRefusalThroughSeedThatMayRepeatRequests(int status) {
    node.setResponses(createProblem(status, "some_code"));

    assertThatThrownBy(this::sendCommandWithoutRetry).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void reportsRejectionWithEmptyCode() {
    node.setRoutes(node.formatRoute("a", "s"));
    node.setResponses(createProblem(409, ""));

    assertThatThrownBy(this::sendCommandWithoutRetry).isInstanceOf(CellRejectedException.class);
  }

  @Test
  void refusesUnpairedSurrogateButSendsPair() {
    String pair = Character.toString(0x1F375);
    String half = pair.substring(0, 1);
    List<ThrowingCallable> calls =
        List.of(
            () -> client.getCell("cart", half).sendQuery("listItems", Void.class),
            () -> cart.sendQuery("getItem", Map.of("sku", pair.substring(1)), Void.class),
            () -> cart.sendCommand("addItem", Map.of("sku", half), Void.class),
            () -> cart.sendCommand("addItem", Map.of(half, 1), Void.class));

    assertThat(calls)
        .allSatisfy(call ->
            assertThatThrownBy(call)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("unpaired surrogate"));
    cart.sendCommand("addItem", Map.of("sku", pair), Void.class);
    assertThat(node.requests.getFirst().body()).contains(pair);
  }

  @Test
  void acceptsAttemptTimeoutThatOverflowsInNanoseconds() {
    try (FleetClient sender =
        FleetClient.builder(node.getUrl())
            .attemptTimeout(Duration.ofMillis(Long.MAX_VALUE))
            .build()) {
      assertThat(sender.getCell("cart", "a").sendQueryAsync("listItems", Void.class))
          .succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {202, 408, 503})
  void reportsUnknownOutcomeForStatusOfProxy(int status) {
    node.setRoutes(node.formatRoute("a", "s"));
    node.setResponses(new Response(status, "upstream reset"));

    assertThatThrownBy(this::sendCommandWithoutRetry).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void reportsRecordedRejectionAfterAttemptWithoutAnswer() {
    node.setResponses(new Response(502, "<html>"), createProblem(409, "slot_taken"));
    node.extraHeaders = Headers.of("Cell-Rejection-Recorded", "true");

    assertThatThrownBy(() -> cart.sendCommand("addItem", Map.of(), Void.class))
        .isInstanceOf(CellRejectedException.class);
  }

  @Test
  void marksReplayedReply() {
    node.extraHeaders = Headers.of("Idempotent-Replayed", "true");

    assertThat(cart.sendCommand("addItem", Map.of(), Void.class).replayed()).isTrue();
  }

  @Test
  void reportsUnknownOutcomeForUnrecordedRejectionAfterAttemptThatMayStillApply() {
    node.setResponses(new Response(502, "<html>"), createProblem(409, "slot_taken"));

    assertThatThrownBy(() -> cart.sendCommand("addItem", Map.of(), Void.class, "order-17"))
        .hasCauseInstanceOf(CellRejectedException.class)
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            e -> assertThat(e.getIdempotencyKey()).isEqualTo("order-17"));
  }

  @Test
  void reportsThatCommandSucceededWhenResultTypeIsWrong() {
    node.setResponses(new Response(200, "{\"quantity\":\"many\"}"));

    assertThatThrownBy(() -> cart.sendCommand("addItem", Map.of(), Line.class))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("succeeded at version=7");
  }

  /** "Ab" and "BA" have the same hash in Jackson's table of member names. */
  @Test
  void decodesMapWithCollidingKeys() {
    Map<String, Integer> expected = new HashMap<>();
    for (int index = 1_024; index < 2_048; index++) {
      expected.put(Integer.toBinaryString(index).replace("0", "Ab").replace("1", "BA"), index);
    }
    node.setResponses(new Response(200, Json.encodeBody(expected)));

    assertThat(cart.sendQuery("listItems", Object.class).value()).isEqualTo(expected);
  }

  @Test
  void permitsBlockingCallInCallback() {
    try (FleetClient singleThreaded = FleetClient.builder(node.getUrl()).threadCount(1).build()) {
      CellReference cell = singleThreaded.getCell("cart", "a");
      assertThat(
              cell.sendQueryAsync("listItems", Void.class)
                  .thenApply(_ -> cell.sendQuery("listItems", Void.class)))
          .succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void stopsRetryingAfterCancellation() {
    node.setResponses(createProblem(503, "unavailable"));
    var reply = cart.sendCommandAsync("addItem", Map.of(), Void.class);
    await().until(() -> !node.requests.isEmpty());

    reply.cancel(false);

    int maxRequestCount = node.requests.size() + 1;
    await().during(Duration.ofSeconds(2)).until(() -> node.requests.size() <= maxRequestCount);
  }

  @Test
  void failsPendingAndLaterCommandsWhenClosed() {
    node.setResponses(createProblem(503, "unavailable"));
    var reply = cart.sendCommandAsync("addItem", Map.of(), Void.class);

    client.close();

    assertThatThrownBy(reply::join).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> cart.sendQuery("listItems", Void.class))
        .isInstanceOf(IllegalStateException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost:8080", "ftp://localhost", "http://localhost/path", ""})
  void rejectsInvalidSeedUrl(String url) {
    assertThatThrownBy(() -> FleetClient.builder(url)).hasMessageContaining("expected http://HOST");
  }

  @Test
  void rejectsRetryTimeoutBeyondDeduplicationWindow() {
    assertThatThrownBy(
            FleetClient.builder(node.getUrl()).retryTimeout(Duration.ofMinutes(2))::build)
        .hasMessageContaining("could outlive its idempotency key");
  }

  private void sendCommandWithoutRetry() {
    try (FleetClient sender =
        FleetClient.builder(node.getUrl()).retryTimeout(Duration.ZERO).build()) {
      sender.getCell("cart", "a").sendCommand("addItem", Map.of(), Void.class);
    }
  }
}
