package io.cellfleet.core.operations.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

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
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    assertThat(
            RegressionDetector.findRegressions(
                List.of(buildFailures(count, size)),
                List.of(buildFailures(baselineCount, baselineSize))))
        .hasSize(failuresRegress ? 1 : 0)
        .allMatch(text -> text.startsWith("cart.addItem fails"));
    assertThat(
            RegressionDetector.findRegressions(
                List.of(buildRejections(count, size)),
                List.of(buildRejections(baselineCount, baselineSize))))
        .hasSize(rejectionsRegress ? 1 : 0)
        .allMatch(text -> text.startsWith("cart.addItem is rejected"));
  }

  @ParameterizedTest(name = "baseline has the method: {0}, rejects: {1}, {2} ms")
  @CsvSource({"false, true, 1", "false, false, 600", "true, true, 1", "true, false, 600"})
  void comparesRejectionsAndLatencyOnlyIfBaselineHasMethod(
      boolean baselineHasMethod, boolean rejects, long durationMillis) {
    CellResponse.Builder baselineResponse = CellResponse.newBuilder();
    if (baselineHasMethod) {
      baselineResponse.getReplyBuilder();
    } else {
      baselineResponse
          .getErrorBuilder()
          .setKind(ErrorKind.UNAVAILABLE)
          .setCode("method_unavailable");
    }

    assertThat(
            RegressionDetector.findRegressions(
                List.of(
                    sampleWarmNode(CellRequest.newBuilder(), buildReply(rejects), durationMillis)),
                List.of(sampleWarmNode(CellRequest.newBuilder(), baselineResponse.build(), 1))))
        .hasSize(baselineHasMethod ? 1 : 0);
  }

  @ParameterizedTest(name = "message: {0}, rejects: {1}, {2} ms")
  @CsvSource({"true, true, 1", "true, false, 600", "false, false, 600"})
  void omitsInvalidArgumentsFromBaseline(boolean isMessage, boolean rejects, long durationMillis) {
    CellRequest.Builder request = CellRequest.newBuilder();
    if (isMessage) {
      request.setDelivery(Delivery.getDefaultInstance());
    }
    CellResponse.Builder error = CellResponse.newBuilder();
    error.getErrorBuilder().setKind(ErrorKind.INVALID_ARGUMENT);
    MethodSample invalidArguments = sampleWarmNode(request, error.build(), 1);
    MethodSample successes = sampleWarmNode(request, buildReply(false), 1);
    List<MethodSample> candidate =
        new ArrayList<>(List.of(sampleWarmNode(request, buildReply(rejects), durationMillis)));
    if (rejects) {
      // One success distinguishes it from a handler that rejects every message.
      candidate.add(buildFailures(0, 1));
    }

    assertThat(RegressionDetector.findRegressions(candidate, List.of(invalidArguments))).isEmpty();
    assertThat(RegressionDetector.findRegressions(candidate, List.of(invalidArguments, successes)))
        .singleElement()
        .asString()
        .endsWith("against 0 of 200");
    assertThat(RegressionDetector.findRegressions(List.of(invalidArguments), List.of(successes)))
        .singleElement()
        .asString()
        .startsWith("cart.addItem is rejected for 200 of 200");
  }

  @ParameterizedTest(name = "baseline has {0} successes, {1} rejections and {2} failures")
  @CsvSource({
    "0, 0, 0, 1",
    "1, 0, 0, 1",
    "0, 1, 0, 0",
    "0, 0, 1, 0",
    "3, 1, 0, 1",
    "3, 0, 1, 1",
    "1, 1, 0, 1",
    "1, 1, 1, 0"
  })
  void reportsHandlerThatRejectsEveryMessageWithNewField(
      int successCount, int rejectionCount, int failureCount, int expectedCount) {
    CellRequest.Builder message =
        CellRequest.newBuilder().setDelivery(Delivery.getDefaultInstance());
    CellResponse.Builder error = CellResponse.newBuilder();
    error.getErrorBuilder().setKind(ErrorKind.INVALID_ARGUMENT);
    MethodSample withoutField =
        buildFailures(failureCount, successCount + rejectionCount + failureCount).toBuilder()
            .setHandlerRejectionCount(rejectionCount)
            .build();

    assertThat(
            RegressionDetector.findRegressions(
                List.of(sampleWarmNode(message, buildReply(true), 1)),
                List.of(sampleWarmNode(message, error.build(), 1), withoutField)))
        .hasSize(expectedCount)
        .allMatch(reason -> reason.contains("rejects an alarm or message for 200 of 200"));
  }

  /** Only cell 0, which the old handler rejects, has received no message with the new field. */
  @ParameterizedTest(name = "the old handler has rejected {0} of 200 cells")
  @CsvSource({"10, 1", "100, 1", "101, 0", "200, 0"})
  void judgesOldHandlerByResponsesBeforeInvalidArguments(int rejectionCount, int expectedCount) {
    CellRequest.Builder message =
        CellRequest.newBuilder().setDelivery(Delivery.getDefaultInstance());
    MethodSample candidate = sampleWarmNode(message, buildReply(true), 1);
    CellResponse.Builder error = CellResponse.newBuilder();
    error.getErrorBuilder().setKind(ErrorKind.INVALID_ARGUMENT);
    var baseline = new MethodStatistics(() -> 0);
    for (int index = 0; index < 200; index++) {
      baseline.recordResponse(message.build(), index, buildReply(index < rejectionCount), 0);
      if (index > 0) {
        baseline.recordResponse(message.build(), index, error.build(), 0);
      }
    }

    assertThat(
            RegressionDetector.findRegressions(
                List.of(candidate), baseline.buildSamples(Duration.ofMinutes(1)).getMethodsList()))
        .hasSize(expectedCount);
  }

  @Test
  @ExpectedToFail(
      value =
          "KI-15: A cell with an invalid argument counts as one for which the method did not fail",
      withExceptions = AssertionError.class)
  void acceptsUnchangedFailureRateWhileClientsSendNewField() {
    CellResponse.Builder error = CellResponse.newBuilder();
    error.getErrorBuilder().setKind(ErrorKind.INVALID_ARGUMENT);
    MethodSample invalidArguments = sampleWarmNode(CellRequest.newBuilder(), error.build(), 1);

    assertThat(
            RegressionDetector.findRegressions(
                List.of(buildFailures(100, 300)), List.of(invalidArguments, buildFailures(3, 9))))
        .isEmpty();
  }

  @Test
  void reportsRejectedAlarmsUnlessBaselineRejectsThemOrFails() {
    CellRequest.Builder alarm = CellRequest.newBuilder().setAlarmName("expiry");
    List<MethodSample> rejections = List.of(sampleWarmNode(alarm, buildReply(true), 1));
    MethodSample successes = sampleWarmNode(alarm, buildReply(false), 1);

    assertThat(RegressionDetector.findRegressions(rejections, List.of(successes)))
        .singleElement()
        .asString()
        .startsWith("cart.addItem rejects an alarm or message for 200 of 200");
    for (MethodSample baseline :
        List.of(rejections.getFirst(), successes.toBuilder().setFailureCount(200).build())) {
      assertThat(RegressionDetector.findRegressions(rejections, List.of(baseline))).isEmpty();
    }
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
      List<Integer> counts =
          IntStream.range(0, 6)
              .mapToObj(_ -> (int) random.doubles(size).filter(value -> value < rate).count())
              .toList();

      for (List<MethodSample> nodes :
          List.of(
              counts.stream().map(count -> buildFailures(count, size)).toList(),
              counts.stream().map(count -> buildRejections(count, size)).toList())) {
        assertThat(RegressionDetector.findRegressions(nodes.subList(0, 1), nodes.subList(1, 6)))
            .isEmpty();
      }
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

  /** Returns the sample of 200 cells that each gave {@code response} after the node's warm-up. */
  private static MethodSample sampleWarmNode(
      CellRequest.Builder request, CellResponse response, long durationMillis) {
    var nowNanos = new AtomicLong();
    var statistics = new MethodStatistics(nowNanos::get);
    request.setType("cart").setMethod("addItem");
    for (int index = 0; index <= 200; index++) {
      statistics.recordResponse(
          request.build(), index % 200, response, Duration.ofMillis(durationMillis).toNanos());
      nowNanos.set(Duration.ofSeconds(30).toNanos());
    }
    return statistics.buildSamples(Duration.ofMinutes(1)).getMethods(0);
  }

  private static CellResponse buildReply(boolean rejected) {
    return CellResponse.newBuilder().setReply(CellReply.newBuilder().setRejected(rejected)).build();
  }

  private static MethodSample buildFailures(int failureCount, int cellCount) {
    return MethodSample.newBuilder()
        .setName("cart.addItem")
        .setCellCount(cellCount)
        .setFailureCount(failureCount)
        .build();
  }

  private static MethodSample buildRejections(int rejectionCount, int cellCount) {
    return buildFailures(0, cellCount).toBuilder().setRejectionCount(rejectionCount).build();
  }

  private static MethodSample buildLatencies(int bucket, int cellCount) {
    return buildFailures(0, cellCount).toBuilder()
        .addAllLatencyCounts(Collections.nCopies(bucket, 0))
        .addLatencyCounts(cellCount)
        .build();
  }
}
