package io.cellfleet.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ErrorRateCheckTest {
  private static final FleetView EMPTY = new FleetView("n", List.of());

  @Test
  void permitsOldVersionsRatePlusIncrease() {
    var check =
        new ErrorRateCheck("v2", 1, createFleet("v1", 5_000, 0), createFleet("v1", 6_000, 30));

    assertThat(check.findViolation(EMPTY, createFleet("v2", 1_000, 40))).isEmpty();
    assertThat(check.findViolation(EMPTY, createFleet("v2", 1_000, 41)))
        .get()
        .asString()
        .contains("4.1%", "3.0%");
  }

  @Test
  void ignoresErrorsBeforePeriodAndIsolatedErrors() {
    var check = new ErrorRateCheck("v2", 1, EMPTY, createFleet("v1", 1_000, 0));

    assertThat(check.findViolation(createFleet("v2", 500, 500), createFleet("v2", 510, 504)))
        .isEmpty();
    assertThat(check.findViolation(createFleet("v2", 500, 500), createFleet("v2", 510, 505)))
        .isPresent();
  }

  @Test
  void permitsAnyRateWithoutOldNode() {
    var check = new ErrorRateCheck("v2", 1, EMPTY, createFleet("v2", 1_000, 100));

    assertThat(check.findViolation(EMPTY, createFleet("v2", 1_000, 100))).isEmpty();
  }

  @Test
  void permitsAnyRateIfOldNodeIsDrained() {
    var check = new ErrorRateCheck("v2", 1, EMPTY, createFleet("v1", "drained", 0, 0));
    assertThat(check.findViolation(EMPTY, createFleet("v2", 1_000, 100))).isEmpty();
  }

  private static FleetView createFleet(String version, long responseCount, long failureCount) {
    return createFleet(version, "ready", responseCount, failureCount);
  }

  private static FleetView createFleet(
      String version, String state, long responseCount, long failureCount) {
    var counters = Map.of("owner_responses", responseCount, "owner_failures", failureCount);
    JsonNode emptyList = JsonMapper.shared().createArrayNode();
    return new FleetView(
        "n",
        List.of(
            new FleetView.Node(
                "n", version, state, version, "a", 1, 0, 0, 0, 0, Map.of(), counters, emptyList,
                emptyList)));
  }
}
