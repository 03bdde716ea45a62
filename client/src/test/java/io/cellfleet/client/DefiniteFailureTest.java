package io.cellfleet.client;

import static io.cellfleet.client.FakeNode.Response.createProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The client's only seed is not in the route table, and so may be a proxy that repeats requests.
 */
@Timeout(60)
class DefiniteFailureTest {
  @AutoClose private final FakeNode proxy = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(proxy.getUrl()).hedgeDelay(Duration.ofSeconds(30)).build();

  private final CellReference cart = client.getCell("cart", "alice");

  DefiniteFailureTest() throws IOException {}

  @ParameterizedTest
  @CsvSource({
    "400, io.cellfleet.client.InvalidRequestException",
    "404, io.cellfleet.client.InvalidRequestException",
    "409, io.cellfleet.client.CellRejectedException",
    "412, io.cellfleet.client.PreconditionFailedException",
    "413, io.cellfleet.client.InvalidRequestException",
    "500, io.cellfleet.client.CellFailedException"
  })
  void reportsRecordedFailureDespiteUncertainAttemptAndOwnKey(
      int status, Class<? extends CellException> expectedType) {
    proxy.setResponses(createProblem(504, "outcome_unknown"), createProblem(status, "some_code"));
    // The first response already has its headers when this runs.
    proxy.beforeResponse = () -> proxy.extraHeaders = Headers.of("Cell-Outcome-Recorded", "true");

    assertThatThrownBy(() -> cart.sendCommand("addItem", Map.of(), Void.class, "order-17"))
        .isExactlyInstanceOf(expectedType);
  }

  @ParameterizedTest
  @CsvSource({
    "400, invalid_argument",
    "401, unauthorized",
    "404, unknown_method",
    "409, invalid_id",
    "413, cell_too_large",
    "500, cell_quarantined",
    "500, data_corrupt"
  })
  void reportsUnknownOutcomeForUnrecordedFailure(int status, String code) {
    proxy.setResponses(createProblem(status, code));

    assertThatThrownBy(this::sendCommand)
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  @ParameterizedTest
  @CsvSource({"400, invalid_id", "413, body_too_large"})
  void reportsFailureThatDependsOnlyOnRequest(int status, String code) {
    proxy.setResponses(createProblem(status, code));

    assertThatThrownBy(this::sendCommand).isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void takesAdvertisedAddressForNodeOnlyIfNodeHasSeenPortOfClient() {
    proxy.setRoutes(proxy.formatRoute("a", "s"));
    proxy.setResponses(createProblem(500, "cell_quarantined"));
    assertThatThrownBy(this::sendCommand).isInstanceOf(CellFailedException.class);

    proxy.extraHeaders = Headers.of("Cell-Client-Port", "1");

    assertThatThrownBy(this::sendCommand).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void failsUnsentWhileRouteFetchGetsStatus401() {
    proxy.routesRefusal = createProblem(401, "unauthorized");

    assertThatThrownBy(this::sendCommand)
        .isInstanceOfSatisfying(
            InvalidRequestException.class, e -> assertThat(e.getStatus()).isEqualTo(401));
    assertThat(proxy.requests).isEmpty();

    proxy.routesRefusal = null;
    sendCommand();
    assertThat(proxy.requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "true, io.cellfleet.client.ResultExpiredException",
    "false, io.cellfleet.client.InvalidRequestException"
  })
  void reportsWhetherCommandWithExpiredOutcomeWasApplied(
      boolean isApplied, Class<? extends CellException> expectedType) {
    proxy.setResponses(
        new FakeNode.Response(
            410,
            "{\"code\":\"outcome_expired\",\"retryable\":false,\"applied\":%b}"
                .formatted(isApplied)));
    proxy.extraHeaders = Headers.of("Cell-Outcome-Recorded", "true");

    assertThatThrownBy(() -> cart.sendCommand("addItem", Map.of(), Void.class, "order-17"))
        .isExactlyInstanceOf(expectedType);
    assertThat(proxy.requests).hasSize(1);
  }

  private void sendCommand() {
    cart.sendCommand("addItem", Map.of(), Void.class);
  }
}
