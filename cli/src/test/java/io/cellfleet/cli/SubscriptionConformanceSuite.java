package io.cellfleet.cli;

import static io.cellfleet.cli.ProxyFaults.formatProblemEvent;
import static io.cellfleet.cli.ProxyFaults.sendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.cli.ClientDriver.Invocation;
import io.cellfleet.cli.ClientDriver.Kind;
import io.cellfleet.cli.ClientDriver.Outcome;
import io.cellfleet.cli.FaultyProxy.Fault;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * What every client library must do with a subscription behind a faulty proxy: reconnect, deliver
 * no partial or repeated result, and report what it cannot recover from. A client may skip results.
 */
abstract class SubscriptionConformanceSuite {
  private static final String FIRST_EVENT = "id: 1\ndata: {\"count\":1}\n\n";
  private static final String LAST_EVENT = "id: 9\ndata: {\"count\":9}\n\n";

  private final ClientDriver driver;
  private final URI nodeUrl;

  @AutoClose private FaultyProxy proxy;
  private Invocation invocation;

  SubscriptionConformanceSuite(ClientDriver driver, URI nodeUrl) {
    this.driver = driver;
    this.nodeUrl = nodeUrl;
  }

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new FaultyProxy(nodeUrl.getPort());
    proxy.defaultFault = sendEvents(LAST_EVENT);
    invocation = new Invocation(proxy.getUrl());
    invocation.method = "getCount";
    invocation.lastEventVersion = 9;
  }

  static Stream<Named<Fault>> listRetryableFaults() {
    return Stream.of(
        Named.of("reset", ProxyFaults.RESET),
        Named.of("page 200", ProxyFaults.sendPage(200, "")),
        Named.of("page 502", ProxyFaults.sendPage(502, "")),
        Named.of("empty stream", sendEvents(":\n\n")),
        Named.of("repeated result", sendEvents(FIRST_EVENT.replace("id: 1", "id: 2"))),
        Named.of("truncated data", sendEvents("id: 9\ndata: {\"count\":1")),
        Named.of("truncated event", sendEvents("id: 9\ndata: {\"count\":5}\n")),
        Named.of("problem", sendEvents(formatProblemEvent(503, "node_stopping", 10))));
  }

  @Test
  void followsNodeAcrossLostConnection() throws IOException {
    invocation.lastEventVersion = 3;
    proxy.nextFaults.add(exchange ->
        exchange.forwardEvents(_ -> {
          exchange.resetConnection();
          incrementCount();
        }));
    proxy.defaultFault = exchange -> exchange.forwardEvents(_ -> incrementCount());

    List<JsonNode> events = listEvents(expectOutcome(Kind.SUCCESS));

    assertThat(events)
        .allMatch(event -> event.at("/value/count").asLong() == event.path("version").asLong())
        .extracting(event -> event.path("version").asLong())
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(proxy.attempts).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @MethodSource("listRetryableFaults")
  void reconnectsWithoutPartialOrRepeatedResult(Fault fault) throws IOException {
    proxy.nextFaults.addAll(List.of(sendEvents(FIRST_EVENT), fault));

    assertThat(listEvents(expectOutcome(Kind.SUCCESS)))
        .extracting(event -> event.at("/value/count").asInt())
        .isIn(List.of(1, 9), List.of(9));
  }

  @Test
  void waitsForRetryDelayOfProblem() throws IOException {
    proxy.nextFaults.add(sendEvents(formatProblemEvent(429, "too_many_subscriptions", 700)));

    expectOutcome(Kind.SUCCESS);

    assertThat(
            Duration.ofNanos(
                proxy.attempts.get(1).arrivalNanos - proxy.attempts.get(0).arrivalNanos))
        .isGreaterThan(Duration.ofMillis(650));
  }

  @Test
  void deliversRejectionAsEvent() throws IOException {
    proxy.nextFaults.add(
        sendEvents(
            "id: 9\nevent: rejection\ndata: {\"status\":409,\"code\":\"no_order\",\"retryable\":false}\n\n"));
    proxy.defaultFault = ProxyFaults.HOLD;

    assertThat(listEvents(expectOutcome(Kind.SUCCESS)))
        .extracting(event -> event.path("code").asString())
        .containsExactly("no_order");
  }

  @ParameterizedTest
  @CsvSource({"500, cell_exception, FAILED", "401, token_expired, INVALID"})
  void reportsPermanentProblemAfterEarlierEvents(int status, String code, Kind expectedKind)
      throws IOException {
    proxy.nextFaults.add(sendEvents(FIRST_EVENT + formatProblemEvent(status, code, 10)));

    Outcome outcome = expectOutcome(expectedKind);

    assertThat(outcome.getText("code")).isEqualTo(code);
    assertThat(listEvents(outcome)).hasSize(1);
    assertThat(proxy.attempts).hasSize(1);
  }

  @Test
  void reportsInvalidArgument() throws IOException {
    proxy.defaultFault = Fault.NONE;
    invocation.argument = Map.of("limit", 1);

    assertThat(expectOutcome(Kind.INVALID).getText("code")).isEqualTo("invalid_argument");
  }

  @Test
  void failsOnceNoConnectionHasDeliveredResultForRetryTimeout() throws IOException {
    proxy.defaultFault = sendEvents(formatProblemEvent(503, "owner_unavailable", 50));
    invocation.retryTimeoutMs = 500;

    Outcome outcome = expectOutcome(Kind.UNAVAILABLE);

    // On a stalled machine, the Java client's request for the routes can use up the timeout.
    assertThat(outcome.getText("code"))
        .isEqualTo(proxy.attempts.isEmpty() ? "" : "owner_unavailable");
  }

  @Test
  void keepsValuesOfNodeExact() throws IOException {
    String text = "é\u2028😀\n\ndata: x\r";
    proxy.defaultFault = exchange -> exchange.forwardEvents(_ -> {});
    invocation.method = "echoScalars";
    invocation.argument =
        Map.of(
            "integer", Long.MAX_VALUE, "decimal", "19.90", "real", 0.5, "flag", true, "text", text);
    invocation.lastEventVersion = 0;

    JsonNode value = expectOutcome(Kind.SUCCESS).json().at("/events/0/value");

    assertThat(value.path("integer").asLong()).isEqualTo(Long.MAX_VALUE);
    assertThat(value.path("decimal").asString()).isEqualTo("19.90");
    assertThat(value.path("text").asString()).isEqualTo(text);
  }

  private Outcome expectOutcome(Kind expectedKind) throws IOException {
    Outcome outcome = driver.invokeMethod(invocation);
    assertThat(outcome.getKind()).as("%s", outcome).isEqualTo(expectedKind);
    return outcome;
  }

  private static List<JsonNode> listEvents(Outcome outcome) {
    return outcome.json().path("events").valueStream().toList();
  }

  private void incrementCount() {
    var command = new Invocation(nodeUrl.toString());
    command.cellId = invocation.cellId;
    assertThat(new JavaClientDriver().invokeMethod(command).getKind()).isEqualTo(Kind.SUCCESS);
  }
}
