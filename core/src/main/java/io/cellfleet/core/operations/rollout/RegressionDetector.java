package io.cellfleet.core.operations.rollout;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cellfleet.core.proto.MethodSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Finds the methods that fail, reject, are refused, are overloaded or are slow for more cells in
 * one version than in another.
 *
 * <p>All use {@link Proportion#computePValue}. Its hypothesis tolerates an odds ratio, since large
 * samples would otherwise make any small difference between two sets of cells significant. See
 * {@code journal/version-comparison.md}.
 */
final class RegressionDetector {
  /**
   * The maximum p-value of a regression. It is low because a deploy runs the test for each method
   * and node, several thousand times in all.
   */
  private static final double SIGNIFICANCE_LEVEL = 1e-5;

  private static final double FAILURE_ODDS_RATIO = 2;

  /** Rejections and latency also depend on how many of a sample's cells are hot. */
  private static final double LOAD_DEPENDENT_ODDS_RATIO = 5;

  /** A slow response takes 4 times the upper bound of the baseline's median, and 128 ms or more. */
  private static final int SLOW_BUCKET_OFFSET = 3;

  private static final int MIN_SLOW_BUCKET = 8;

  private RegressionDetector() {}

  /** Each argument holds the samples of all nodes of one version. */
  static List<String> findRegressions(List<MethodSample> candidate, List<MethodSample> baseline) {
    ListMultimap<String, MethodSample> candidates =
        Multimaps.index(candidate, MethodSample::getName);
    ListMultimap<String, MethodSample> baselines = Multimaps.index(baseline, MethodSample::getName);
    List<String> regressions = new ArrayList<>();
    for (String name : candidates.keySet()) {
      var comparison = new MethodComparison(name, candidates.get(name), baselines.get(name));
      comparison.compareFailures().ifPresent(regressions::add);
      comparison
          .compareRejections("is rejected", MethodSample::getRejectionCount)
          .ifPresent(regressions::add);
      comparison.compareHandlerRejections().ifPresent(regressions::add);
      comparison.compareLatency().ifPresent(regressions::add);
      comparison.compareOverload().ifPresent(regressions::add);
      comparison.compareRefusals().ifPresent(regressions::add);
    }
    return regressions;
  }

  private record MethodComparison(
      String name, List<MethodSample> candidate, List<MethodSample> baseline) {
    Optional<String> compareFailures() {
      return compareProportions(
          "fails",
          samples -> countCells(samples, MethodSample::getFailureCount),
          FAILURE_ODDS_RATIO);
    }

    /**
     * Compares the candidate's {@code counter} with the baseline's {@code counter} plus its
     * failures, because a rejection is no worse than a failure. A baseline that lacks the method
     * has only failures.
     */
    Optional<String> compareRejections(String symptom, ToIntFunction<MethodSample> counter) {
      return describeRegression(
          symptom,
          countCells(candidate, counter),
          countCells(baseline, sample -> counter.applyAsInt(sample) + sample.getFailureCount()),
          LOAD_DEPENDENT_ODDS_RATIO);
    }

    /**
     * Compares the rejections of alarms and messages by their handlers. A version that lacks a
     * field of a message rejects it without running the handler, so such cells are omitted, which
     * can leave the baseline empty. All cells are therefore compared too if the candidate's handler
     * never succeeds, and the baseline's handler rejects or fails for at most half of the cells on
     * which it has run.
     */
    Optional<String> compareHandlerRejections() {
      String symptom = "rejects an alarm or message";
      ToIntFunction<MethodSample> counter = MethodSample::getHandlerRejectionCount;
      boolean rejectsAllOnlyInCandidate =
          candidate.stream().allMatch(sample -> countSuccesses(sample) == 0)
              && !isMajority(countHandlerErrors(baseline));
      return new MethodComparison(name, omitRejectedCells(candidate), omitRejectedCells(baseline))
          .compareRejections(symptom, counter)
          .or(() ->
              rejectsAllOnlyInCandidate ? compareRejections(symptom, counter) : Optional.empty());
    }

    /**
     * Only the median counts, because handoffs lengthen the tail of the nodes that receive them.
     */
    Optional<String> compareLatency() {
      int medianBucket = 0;
      while (isMajority(countFromBucket(baseline, medianBucket + 1))) {
        medianBucket++;
      }
      int slowBucket = Math.max(MIN_SLOW_BUCKET, medianBucket + SLOW_BUCKET_OFFSET);
      return isMajority(countFromBucket(candidate, slowBucket))
          ? compareProportions(
              "takes %d ms or more".formatted(1L << (slowBucket - 1)),
              samples -> countFromBucket(samples, slowBucket),
              LOAD_DEPENDENT_ODDS_RATIO)
          : Optional.empty();
    }

    /** Only a majority counts, because a few busy cells or one busy node also cause 429. */
    Optional<String> compareOverload() {
      return isMajority(countOverloads(candidate))
          ? compareProportions(
              "gets status 429", RegressionDetector::countOverloads, LOAD_DEPENDENT_ODDS_RATIO)
          : Optional.empty();
    }

    /** If the candidate serves the method to any client, its refusals are the clients' mistakes. */
    Optional<String> compareRefusals() {
      return candidate.stream().noneMatch(MethodSample::getServedClient)
          ? compareProportions(
              "is missing or has another kind",
              RegressionDetector::countRefusals,
              LOAD_DEPENDENT_ODDS_RATIO)
          : Optional.empty();
    }

    private Optional<String> compareProportions(
        String symptom, Function<List<MethodSample>, Proportion> counter, double oddsRatio) {
      return describeRegression(
          symptom, counter.apply(candidate), counter.apply(baseline), oddsRatio);
    }

    private Optional<String> describeRegression(
        String symptom, Proportion actual, Proportion expected, double oddsRatio) {
      return actual.computePValue(expected, oddsRatio) < SIGNIFICANCE_LEVEL
          ? Optional.of(
              "%s %s for %s sampled cells, against %s".formatted(name, symptom, actual, expected))
          : Optional.empty();
    }
  }

  private static Proportion countCells(
      List<MethodSample> samples, ToIntFunction<MethodSample> counter) {
    return new Proportion(
        samples.stream().mapToInt(counter).sum(),
        samples.stream().mapToInt(MethodSample::getCellCount).sum());
  }

  private static int countSuccesses(MethodSample sample) {
    return sample.getCellCount()
        - sample.getRejectionCount()
        - sample.getHandlerRejectionCount()
        - sample.getFailureCount();
  }

  /** A cell with an invalid argument counts by the handler's latest execution for it, if any. */
  private static Proportion countHandlerErrors(List<MethodSample> samples) {
    int errorCount = 0;
    int successCount = 0;
    for (MethodSample sample : samples) {
      errorCount +=
          sample.getHandlerRejectionCount()
              + sample.getFailureCount()
              + sample.getPriorErrorCount();
      successCount += countSuccesses(sample) + sample.getPriorSuccessCount();
    }
    return new Proportion(errorCount, errorCount + successCount);
  }

  private static List<MethodSample> omitRejectedCells(List<MethodSample> samples) {
    return samples.stream()
        .map(sample ->
            sample.toBuilder()
                .setCellCount(sample.getCellCount() - sample.getRejectionCount())
                .clearRejectionCount()
                .build())
        .toList();
  }

  private static boolean isMajority(Proportion proportion) {
    return 2 * proportion.eventCount() > proportion.sampleSize();
  }

  /** The latencies cover the successes and rejections of the same period. */
  private static Proportion countOverloads(List<MethodSample> samples) {
    int overloadCount = samples.stream().mapToInt(MethodSample::getOverloadCount).sum();
    return new Proportion(overloadCount, overloadCount + countFromBucket(samples, 0).sampleSize());
  }

  private static Proportion countRefusals(List<MethodSample> samples) {
    int refusalCount = samples.stream().mapToInt(MethodSample::getRefusalCount).sum();
    return new Proportion(
        refusalCount, refusalCount + samples.stream().mapToInt(MethodSample::getCellCount).sum());
  }

  private static Proportion countFromBucket(List<MethodSample> samples, int firstBucket) {
    int eventCount = 0;
    int sampleSize = 0;
    for (MethodSample sample : samples) {
      for (int bucket = 0; bucket < sample.getLatencyCountsCount(); bucket++) {
        sampleSize += sample.getLatencyCounts(bucket);
        eventCount += bucket >= firstBucket ? sample.getLatencyCounts(bucket) : 0;
      }
    }
    return new Proportion(eventCount, sampleSize);
  }
}
