package io.cellfleet.core.operations.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.MethodSample;
import io.cellfleet.core.proto.MethodSamples;
import io.cellfleet.core.shard.activity.MethodStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class VersionPairTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "one version, v1 v1, , none",
    "deploy, v1 v1 v2, , v2 against v1",
    "old node restarts during deploy, v1 v2 v1, v2, v2 against v1",
    "rollback before its first node, v1 v1 v2, v1, none",
    "rollback after its first node, v1 v2 v1, , none",
    "fix before its first node, v1 v1 v2, v3, none",
    "fix after its first node, v1 v2 v3, , v3 against v1"
  })
  void selectsVersions(
      String description, String versionsOldestFirst, @Nullable String toVersion, String expected) {
    List<NodeVersion> nodes = new ArrayList<>();
    for (String version : versionsOldestFirst.split(" ", -1)) {
      nodes.addFirst(new NodeVersion("node", version, nodes.size(), nodes.size(), false));
    }

    assertThat(
            VersionPair.selectVersions(nodes, Optional.ofNullable(toVersion), 100).stream()
                .findFirst()
                .map(pair -> pair.candidate() + " against " + pair.baseline())
                .orElse("none"))
        .isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "baseline reports nothing, 1, 0, 0, 0, 0, 0, 0",
    "canary awaits shards, 3, 0, 0, 0, 500, 1, 0",
    "canary gets no request, 10, 0, 0, 0, 500, 0, 0",
    "canary has just got shards, 30, 1, 50, 0, 500, 1, 0",
    "healthy canary, 8, 5, 50, 0, 500, 0, 0",
    "failing canary, 3, 1, 50, 50, 500, 1, 1",
    "failing canary and restarted baseline, 30, 25, 50, 50, 0, 1, 0",
    "late failures, 300, 290, 50, 50, 500, 1, 1"
  })
  void evaluatesCanary(
      String description,
      int ageSeconds,
      int servingSeconds,
      int cellCount,
      int failureCount,
      int baselineCellCount,
      int expectedReasonCount,
      int expectedRegressionCount) {
    GateDecision decision =
        new VersionPair("v2", "v1", Duration.ofSeconds(ageSeconds))
            .evaluateSamples(
                buildSamples(servingSeconds, cellCount, failureCount),
                buildSamples(900, baselineCellCount, 0));

    assertThat(decision.reasons()).hasSize(expectedReasonCount);
    assertThat(decision.regressions()).hasSize(expectedRegressionCount);
  }

  @Test
  void reportsHandlerThatFailsOnlyInCandidate() {
    assertThat(findHandlerRegressions(/* failsInBaseline= */ false)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "KI-14: The gate does not know which version has sent a message",
      withExceptions = AssertionError.class)
  void reportsHandlerThatFailsInBothVersionsSinceCandidateStarted() {
    assertThat(findHandlerRegressions(/* failsInBaseline= */ true)).hasSize(1);
  }

  /** The baseline's handler succeeds until the candidate starts, whose handler always fails. */
  private static List<String> findHandlerRegressions(boolean failsInBaseline) {
    var nowNanos = new AtomicLong();
    var baseline = new MethodStatistics(nowNanos::get);
    var candidate = new MethodStatistics(nowNanos::get);
    CellRequest message =
        CellRequest.newBuilder()
            .setType("cart")
            .setMethod("recordSale")
            .setDelivery(Delivery.getDefaultInstance())
            .build();
    CellResponse success =
        CellResponse.newBuilder().setReply(CellReply.getDefaultInstance()).build();
    CellResponse.Builder failure = CellResponse.newBuilder();
    failure.getErrorBuilder().setKind(ErrorKind.CELL_FAILED);
    for (int index = 0; index < 200; index++) {
      baseline.recordResponse(message, index, success, 0);
    }
    nowNanos.set(Duration.ofMinutes(1).toNanos());
    for (int index = 0; index < 200; index++) {
      baseline.recordResponse(message, index, failsInBaseline ? failure.build() : success, 0);
      candidate.recordResponse(message, index, failure.build(), 0);
    }
    Duration age = Duration.ofSeconds(10);
    nowNanos.addAndGet(age.toNanos());
    return new VersionPair("v2", "v1", age)
        .evaluateSamples(List.of(candidate.buildSamples(age)), List.of(baseline.buildSamples(age)))
        .regressions();
  }

  @Test
  void opensForIdleCanaryWhoseStartDateIsHoursAhead() {
    List<NodeVersion> nodes =
        List.of(
            new NodeVersion("n1", "v1", 10, 10, false),
            new NodeVersion("n2", "v2", 20_000, 20_000, false));

    VersionPair pair = VersionPair.selectVersions(nodes, Optional.empty(), 100).getFirst();

    assertThat(pair.evaluateSamples(buildSamples(0, 0, 0), buildSamples(900, 500, 0)).reasons())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "9000, 1", "10000, 0"})
  void countsFirstRequestTimeoutFromEndOfJoin(long joinedMillis, int expectedReasonCount) {
    GateDecision decision =
        new VersionPair("v2", "v1", Duration.ofSeconds(60))
            .evaluateSamples(
                List.of(MethodSamples.newBuilder().setJoinedMillis(joinedMillis).build()),
                buildSamples(900, 500, 0));

    assertThat(decision.reasons()).hasSize(expectedReasonCount);
  }

  private static List<MethodSamples> buildSamples(
      int servingSeconds, int cellCount, int failureCount) {
    MethodSamples.Builder samples =
        MethodSamples.newBuilder().setServingMillis(1_000L * servingSeconds);
    if (cellCount > 0) {
      samples.addMethods(
          MethodSample.newBuilder().setCellCount(cellCount).setFailureCount(failureCount));
    }
    return List.of(samples.build());
  }
}
