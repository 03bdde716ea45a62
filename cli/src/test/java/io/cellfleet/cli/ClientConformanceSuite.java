package io.cellfleet.cli;

import static io.cellfleet.cli.ProxyFaults.HOLD;
import static io.cellfleet.cli.ProxyFaults.REPEAT;
import static io.cellfleet.cli.ProxyFaults.RESET;
import static io.cellfleet.cli.ProxyFaults.editRoutes;
import static io.cellfleet.cli.ProxyFaults.forwardFirst;
import static io.cellfleet.cli.ProxyFaults.sendPage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellfleet.cli.ClientDriver.Invocation;
import io.cellfleet.cli.ClientDriver.Kind;
import io.cellfleet.cli.ClientDriver.Outcome;
import io.cellfleet.cli.FaultyProxy.Exchange;
import io.cellfleet.cli.FaultyProxy.Fault;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What every client library must do behind a faulty proxy: apply a command at most once, claim no
 * outcome that it cannot know, and change no value.
 */
abstract class ClientConformanceSuite {
  enum Language {
    JAVA,
    TYPESCRIPT,
    PYTHON
  }

  private final Language language;
  private final ClientDriver driver;
  private final URI nodeUrl;

  @AutoClose private FaultyProxy proxy;
  private Invocation invocation;

  ClientConformanceSuite(Language language, ClientDriver driver, URI nodeUrl) {
    this.language = language;
    this.driver = driver;
    this.nodeUrl = nodeUrl;
  }

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new FaultyProxy(nodeUrl.getPort());
    invocation = new Invocation(proxy.getUrl() + "/");
  }

  static Stream<Named<Fault>> listRetryableFaults() {
    return nameFaults(ProxyFaults.listRetryableFaults());
  }

  static Stream<Named<Fault>> listAllFaults() {
    return Stream.concat(listRetryableFaults(), nameFaults(ProxyFaults.listFinalFaults()));
  }

  @ParameterizedTest
  @MethodSource("listRetryableFaults")
  void appliesCommandOnceIfResponseIsLost(Fault fault) throws IOException {
    proxy.nextFaults.addAll(List.of(fault, REPEAT));

    assertThat(expectOutcome(Kind.SUCCESS).getText("replayed")).isEqualTo("true");

    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void skipsInterimResponses() throws IOException {
    proxy.defaultFault =
        exchange -> {
          exchange.sendResponse(new FaultyProxy.Message("HTTP/1.1 102 Processing\r\n\r\n", ""));
          exchange.sendResponse(
              new FaultyProxy.Message("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n", ""));
          exchange.sendResponse(exchange.forwardRequest());
        };

    assertThat(expectOutcome(Kind.SUCCESS).json().at("/value/count").asInt()).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("listRetryableFaults")
  void retriesQuery(Fault fault) throws IOException {
    proxy.nextFaults.add(fault);
    selectQuery("getCount");

    assertThat(expectOutcome(Kind.SUCCESS).json().at("/value/count").asString()).isEqualTo("0");
  }

  @ParameterizedTest
  @MethodSource("listAllFaults")
  void reportsUnknownOutcomeThatRepeatWithItsKeyResolves(Fault fault) throws IOException {
    proxy.nextFaults.add(fault);
    invocation.retryTimeoutMs = 0;

    invocation.idempotencyKey = expectOutcome(Kind.UNKNOWN).getText("idempotencyKey");

    assertThat(expectOutcome(Kind.SUCCESS).getText("replayed")).isEqualTo("true");
    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void keepsOutcomeUnknownIfOnlyLastAttemptWasDefinitelyRefused() throws IOException {
    proxy.nextFaults.addAll(
        List.of(forwardFirst(RESET), ProxyFaults.sendProblem(413, "body_too_large")));

    expectOutcome(Kind.UNKNOWN);
  }

  @Test
  void appliesCommandOnceIfAttemptArrivesAfterItsTimeout() throws IOException {
    proxy.nextFaults.add(HOLD);
    invocation.attemptTimeoutMs = 500;

    expectOutcome(Kind.SUCCESS);
    deliverAttemptsAgain();

    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void reportsRecordedFailuresAsDefiniteAfterLostResponse() throws IOException {
    proxy.nextFaults.add(forwardFirst(RESET));
    invocation.method = "throwException";
    expectOutcome(Kind.FAILED);

    proxy.nextFaults.add(forwardFirst(RESET));
    invocation.method = "noSuchMethod";
    expectOutcome(Kind.INVALID);

    proxy.nextFaults.add(forwardFirst(RESET));
    invocation.method = "rejectCommand";
    expectOutcome(Kind.INVALID);

    assertThat(readCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"insufficient_stock", "", "request_expired", "outcome_expired"})
  void reportsRejectionWithAnyCodeOfTheCell(String code) throws IOException {
    proxy.nextFaults.add(forwardFirst(RESET));
    invocation.method = "rejectCommand";
    invocation.argument = Map.of("code", code);

    assertThat(expectOutcome(Kind.REJECTED).getText("code")).isEqualTo(code);
  }

  @Test
  void reportsDefiniteFailureIfNothingWasSentUnlessKeyMayBeInUse() throws IOException {
    proxy.stopListening();
    invocation.retryTimeoutMs = 100;
    expectOutcome(Kind.UNAVAILABLE);

    invocation.idempotencyKey = "order-17";
    expectOutcome(Kind.UNKNOWN);
  }

  @Test
  void reportsWrongTokenAndOversizedIdAsInvalid() throws IOException {
    invocation.apiToken = "wrong-token";
    expectOutcome(Kind.INVALID);

    invocation.apiToken = ClientDriver.API_TOKEN;
    invocation.cellId = "é".repeat(129);
    assertThat(expectOutcome(Kind.INVALID).getText("code")).isEqualTo("invalid_id");
  }

  @Test
  void neverReportsUnknownOutcomeOfQuery() throws IOException {
    proxy.defaultFault = sendPage(200, "");
    selectQuery("getCount");
    invocation.retryTimeoutMs = 100;

    expectOutcome(Kind.UNAVAILABLE);
  }

  @Test
  void distinguishesExpiredSuccessFromExpiredFailure() throws IOException {
    invocation.idempotencyKey = "order-17";
    proxy.nextFaults.add(ProxyFaults.sendExpiredOutcome(true));
    expectOutcome(Kind.APPLIED_WITHOUT_RESULT);

    proxy.nextFaults.add(ProxyFaults.sendExpiredOutcome(false));
    expectOutcome(Kind.INVALID);
  }

  @Test
  void keepsOutcomeUnknownIfKeyWasUsedWithAnotherMethod() throws IOException {
    invocation.idempotencyKey = "order-17";
    expectOutcome(Kind.SUCCESS);

    invocation.method = "throwException";
    expectOutcome(Kind.UNKNOWN);
  }

  @Test
  void appliesConditionalCommandOnceAlthoughItChangesTheVersion() throws IOException {
    invocation.expectsAbsence = true;
    invocation.expectedVersion = expectOutcome(Kind.SUCCESS).json().path("version").longValue();
    proxy.nextFaults.add(forwardFirst(RESET));
    expectOutcome(Kind.SUCCESS);

    expectOutcome(Kind.PRECONDITION_FAILED);
    invocation.expectedVersion = -1;
    expectOutcome(Kind.PRECONDITION_FAILED);
    assertThat(readCount()).isEqualTo(2);
  }

  @Test
  void keepsPreconditionFailureIfDelayedAttemptWouldNowSucceed() throws IOException {
    invocation.expectedVersion = 1;
    proxy.nextFaults.add(RESET);
    expectOutcome(Kind.PRECONDITION_FAILED);
    invocation.expectedVersion = -1;
    expectOutcome(Kind.SUCCESS);

    deliverAttemptsAgain();

    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void sendsNoPreconditionUntilFleetIsFinalized() throws IOException {
    proxy.routesFault = editRoutes(routes -> routes.put("isFinalized", false));
    invocation.expectedVersion = 0;
    invocation.retryTimeoutMs = 100;

    expectOutcome(Kind.UNAVAILABLE);

    assertThat(proxy.attempts).isEmpty();
  }

  @Test
  void sendsNoCommandWithDateOfNodeWithoutLease() throws IOException {
    proxy.routesFault = editRoutes(routes -> routes.put("hasLiveLease", false));
    invocation.retryTimeoutMs = 100;

    expectOutcome(Kind.UNAVAILABLE);

    assertThat(proxy.attempts).isEmpty();
  }

  /** The proxy reports an earlier date, so each attempt arrives as if it was delayed by an hour. */
  @Test
  void nodeRefusesAttemptThatArrivesAfterDeadlineInStoreDate() throws IOException {
    proxy.routesFault =
        editRoutes(routes -> routes.put("dateSeconds", routes.path("dateSeconds").asLong() - 3600));
    invocation.retryTimeoutMs = 0;

    assertThat(expectOutcome(Kind.UNKNOWN).getText("code")).isEqualTo("request_expired");

    assertThat(readCount()).isZero();
  }

  @Test
  void neverExtendsDeadlineOnceAnAttemptMayHaveRun() throws IOException {
    var dateSeconds = new AtomicLong(1_000_000);
    proxy.routesFault = editRoutes(routes -> routes.put("dateSeconds", dateSeconds.get()));
    Fault refusal = ProxyFaults.sendProblem(503, "request_expired");
    Fault refusalAfterDateJump =
        exchange -> {
          dateSeconds.addAndGet(3600);
          refusal.handleRequest(exchange);
        };
    proxy.nextFaults.addAll(List.of(RESET, refusalAfterDateJump, refusal, sendPage(403, "")));

    expectOutcome(Kind.UNKNOWN);

    assertThat(proxy.attempts)
        .hasSize(4)
        .allSatisfy(attempt ->
            assertThat(Long.parseLong(attempt.request.getHeader("Cell-Deadline")))
                .isBetween(1_000_000L, 1_000_120L));
  }

  @Test
  void marksOnlyAttemptAfter429AsRetry() throws IOException {
    proxy.nextFaults.add(sendPage(429, ""));
    proxy.nextFaults.add(sendPage(503, ""));

    expectOutcome(Kind.SUCCESS);

    assertThat(proxy.attempts.subList(0, 3))
        .extracting(
            attempt -> attempt.request.head().toLowerCase(Locale.ROOT).contains("cell-retry: true"))
        .containsExactly(false, true, false);
  }

  @Test
  void waitsForRetryAfter() throws IOException {
    assumeTrue(language != Language.JAVA, "The Java client tries another node sooner");
    proxy.nextFaults.add(sendPage(429, "Retry-After: 1\r\n"));

    expectOutcome(Kind.SUCCESS);

    long delayNanos = proxy.attempts.get(1).arrivalNanos - proxy.attempts.get(0).arrivalNanos;
    assertThat(Duration.ofNanos(delayNanos)).isGreaterThan(Duration.ofMillis(990));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/b", "a+b c", "%2F?x=1#y", "../a", "é\u0000\n😀", "'\"\\;*~", "..."})
  void addressesCellWithAnyId(String cellId) throws IOException {
    invocation.cellId = cellId;

    assertThat(expectOutcome(Kind.SUCCESS).json().at("/value/cellId").asString()).isEqualTo(cellId);
  }

  @ParameterizedTest
  @ValueSource(strings = {".", ".."})
  void addressesOrRefusesIdThatIsDotSegment(String cellId) throws IOException {
    if (language == Language.TYPESCRIPT) {
      invocation.cellId = cellId;
      expectOutcome(Kind.ILLEGAL_ARGUMENT);
    } else {
      addressesCellWithAnyId(cellId);
    }
  }

  @Test
  void refusesIdWithUnpairedSurrogateAndKeyWithLineBreak() throws IOException {
    invocation.cellId = "a\uD800";
    expectOutcome(Kind.ILLEGAL_ARGUMENT);

    invocation.cellId = "a";
    invocation.idempotencyKey = "key\n";
    expectOutcome(Kind.ILLEGAL_ARGUMENT);
    assertThat(proxy.attempts).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, (1L << 53) + 1, Long.MAX_VALUE})
  void keepsEveryDigitAndCharacterOfArgumentsAndResults(long integer) throws IOException {
    String decimal = "12345678901234567890.123456789012345678900";
    String text = "a+b &c=%2F\"\\\n\u2028😀";
    Map<String, ?> scalars =
        Map.of(
            "integer",
            integer,
            "decimal",
            decimal,
            "real",
            1.5e300,
            "flag",
            true,
            "text",
            text,
            "tags",
            List.of("", "a,b"));
    Map<String, ?> leaf = Map.of("@type", "Leaf", "scalars", scalars);
    invocation.method = "echoForest";
    invocation.argument =
        Map.of("trees", List.of(Map.of("@type", "Branch", "children", Map.of("__proto__", leaf))));
    JsonNode commandResult = expectOutcome(Kind.SUCCESS).json();
    selectQuery("echoScalars");
    invocation.argument = scalars;
    JsonNode queryResult = expectOutcome(Kind.SUCCESS).json();

    for (JsonNode echo :
        List.of(
            commandResult.at("/value/trees/0/children/__proto__/scalars"),
            queryResult.path("value"))) {
      assertThat(echo.path("integer").longValue()).isEqualTo(integer);
      assertThat(new BigDecimal(echo.path("decimal").asString())).isEqualTo(decimal);
      assertThat(echo.path("real").doubleValue()).isEqualTo(1.5e300);
      assertThat(echo.path("flag").booleanValue()).isTrue();
      assertThat(echo.path("text").stringValue()).isEqualTo(text);
      assertThat(echo.path("tags")).map(JsonNode::stringValue).containsExactly("", "a,b");
    }
  }

  @Test
  void claimsOnlyTrueOutcomesUnderSequencesOfFaults() throws IOException {
    var faults = new ArrayList<>(listAllFaults().map(Named::getPayload).toList());
    faults.addAll(List.of(RESET, RESET, REPEAT, sendPage(502, ""), sendPage(403, "")));
    var random = new Random(1);
    for (int index = 0; index < 30; index++) {
      invocation = new Invocation(proxy.getUrl());
      invocation.expectedVersion = random.nextInt(-1, 2);
      proxy.attempts.clear();
      random
          .ints(random.nextInt(4), 0, faults.size())
          .mapToObj(faults::get)
          .forEach(proxy.nextFaults::add);

      Outcome outcome = driver.invokeMethod(invocation);
      proxy.nextFaults.clear();
      deliverAttemptsAgain();

      boolean canApply = invocation.expectedVersion < 1;
      Kind expectedKind = canApply ? Kind.SUCCESS : Kind.PRECONDITION_FAILED;
      assertThat(outcome.getKind())
          .as("call %d: %s", index, outcome)
          .isIn(expectedKind, Kind.UNKNOWN);
      if (outcome.getKind() == Kind.UNKNOWN) {
        invocation.idempotencyKey = outcome.getText("idempotencyKey");
        expectOutcome(expectedKind);
      }
      assertThat(readCount()).as("call %d: %s", index, outcome).isEqualTo(canApply ? 1 : 0);
    }
  }

  private static Stream<Named<Fault>> nameFaults(Map<String, Fault> faults) {
    return faults.entrySet().stream().map(entry -> Named.of(entry.getKey(), entry.getValue()));
  }

  private void selectQuery(String method) {
    invocation.isCommand = false;
    invocation.method = method;
  }

  private Outcome expectOutcome(Kind expectedKind) throws IOException {
    Outcome outcome = driver.invokeMethod(invocation);
    assertThat(outcome.getKind()).as("%s client: %s", language, outcome).isEqualTo(expectedKind);
    return outcome;
  }

  private void deliverAttemptsAgain() throws IOException {
    for (Exchange attempt : proxy.attempts) {
      attempt.forwardRequest();
    }
  }

  /** Returns how many commands the cell of {@code invocation} has applied, without the proxy. */
  private long readCount() throws IOException {
    String path = "/v1/cells/conformance/%s/getCount".formatted(invocation.cellId);
    var connection = nodeUrl.resolve(path).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + ClientDriver.API_TOKEN);
    try (var body = connection.getInputStream()) {
      return ClientDriver.MAPPER.readTree(body).path("count").longValue();
    }
  }
}
