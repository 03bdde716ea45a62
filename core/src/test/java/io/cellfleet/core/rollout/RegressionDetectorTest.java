package io.cellfleet.core.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cellfleet.core.activity.MethodStatistics;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.MethodSample;
import io.cellfleet.core.proto.MethodSamples;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegressionDetectorTest {
  /** The expected fractions are sums of C(n1, x) * C(n0, k - x) * oddsRatio^x. */
  @ParameterizedTest
  @CsvSource({
    "4, 4, 0, 4, 1, 1, 70",
    "3, 4, 1, 4, 1, 17, 70",
    "4, 4, 0, 4, 2, 16, 321",
    "0, 4, 4, 4, 2, 1, 1",
    "0, 0, 3, 9, 2, 1, 1",
    "9, 9, 0, 0, 2, 1, 1"
  })
  void computesExactPValue(
      int count,
      int size,
      int baselineCount,
      int baselineSize,
      double oddsRatio,
      double numerator,
      double denominator) {
    assertThat(
            new Proportion(count, size)
                .computePValue(new Proportion(baselineCount, baselineSize), oddsRatio))
        .isCloseTo(numerator / denominator, withinPercentage(1e-6));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "rare method always fails, 12, 12, 0, 700, true, true",
    "rare method in a small fleet, 12, 12, 0, 60, true, true",
    "2% of cells, 20, 1000, 0, 59000, true, true",
    "every cell against a tenth, 900, 900, 500, 5000, true, true",
    "four times the rate, 200, 1000, 2950, 59000, true, false",
    "one cell, 1, 1000, 0, 59000, false, false",
    "the only sampled cell, 1, 1, 0, 59000, false, false",
    "small difference in large samples, 3600, 30000, 3000, 30000, false, false",
    "both versions always fail, 1000, 1000, 5000, 5000, false, false",
    "improvement, 0, 1000, 5000, 5000, false, false",
    "no baseline, 50, 50, 0, 0, false, false"
  })
  void comparesOutcomes(
      String description,
      int count,
      int size,
      int baselineCount,
      int baselineSize,
      boolean failuresRegress,
      boolean rejectionsRegress) {
    List<String> regressions =
        RegressionDetector.findRegressions(
            List.of(buildSample(count, size)), List.of(buildSample(baselineCount, baselineSize)));

    assertThat(regressions)
        .filteredOn(text -> text.startsWith("cart.addItem fails"))
        .hasSize(failuresRegress ? 1 : 0);
    assertThat(regressions)
        .filteredOn(text -> text.startsWith("cart.addItem is rejected"))
        .hasSize(rejectionsRegress ? 1 : 0);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "50 ms becomes 300 ms, 6, 9, 100, 0, true",
    "50 ms becomes 200 ms, 6, 8, 100, 0, false",
    "1 ms becomes 100 ms, 1, 7, 100, 0, false",
    "only the tail is slow, 6, 11, 40, 60, false",
    "one cell is slow, 6, 11, 1, 0, false",
    "both versions are slow, 11, 11, 100, 0, false"
  })
  void comparesMedianLatency(
      String description,
      int baselineBucket,
      int slowBucket,
      int slowCount,
      int fastCount,
      boolean regresses) {
    assertThat(
            RegressionDetector.findRegressions(
                List.of(
                    buildLatencies(slowBucket, slowCount),
                    buildLatencies(baselineBucket, fastCount)),
                List.of(buildLatencies(baselineBucket, 5_000))))
        .hasSize(regresses ? 1 : 0);
  }

  @Test
  void acceptsRandomSamplesWithEqualRates() {
    var random = new Random(1);
    for (int trial = 0; trial < 5_000; trial++) {
      double rate = Math.pow(10, -3 * random.nextDouble());
      int size = 1 << random.nextInt(11);
      List<MethodSample> nodes =
          IntStream.range(0, 6)
              .mapToObj(_ ->
                  buildSample(
                      (int) random.doubles(size).filter(value -> value < rate).count(), size))
              .toList();

      assertThat(RegressionDetector.findRegressions(nodes.subList(0, 1), nodes.subList(1, 6)))
          .isEmpty();
    }
  }

  @ParameterizedTest(name = "success of {0}")
  @CsvSource({"message, 1", "alarm, 1", "client, 0"})
  void reportsRefusalsUnlessCandidateServesMethodToClients(String caller, int expectedCount) {
    var candidate = new MethodStatistics(() -> 0);
    var baseline = new MethodStatistics(() -> 0);
    CellResponse success =
        CellResponse.newBuilder().setReply(CellReply.getDefaultInstance()).build();
    for (int index = 0; index < 200; index++) {
      CellRequest.Builder request =
          CellRequest.newBuilder().setType("cart").setId("c" + index).setMethod("addItem");
      baseline.recordResponse(request.build(), index, success, 0);
      candidate.recordRefusal(request.build());
      switch (caller) {
        case "message" -> request.setDelivery(Delivery.getDefaultInstance());
        case "alarm" -> request.setAlarmName("expiry");
        default -> {}
      }
      candidate.recordResponse(request.build(), index, success, 0);
    }
    MethodSamples samples = candidate.buildSamples(Duration.ofMinutes(1));

    assertThat(
            RegressionDetector.findRegressions(
                List.of(samples.getMethods(0), samples.getRefusals(0)),
                baseline.buildSamples(Duration.ofMinutes(1)).getMethodsList()))
        .hasSize(expectedCount);
  }

  private static MethodSample buildSample(int eventCount, int cellCount) {
    return MethodSample.newBuilder()
        .setName("cart.addItem")
        .setCellCount(cellCount)
        .setFailureCount(eventCount)
        .setRejectionCount(eventCount)
        .build();
  }

  private static MethodSample buildLatencies(int bucket, int cellCount) {
    return buildSample(0, cellCount).toBuilder()
        .addAllLatencyCounts(Collections.nCopies(bucket, 0))
        .addLatencyCounts(cellCount)
        .build();
  }
}
