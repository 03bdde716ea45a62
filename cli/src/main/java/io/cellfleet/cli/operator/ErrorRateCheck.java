package io.cellfleet.cli.operator;

import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Compares the error rate of each node that runs the target version with the highest one of the
 * other nodes before the rollout. Immutable.
 *
 * <p>Errors count at the cell's owner, whose code produced them. A restarted node receives shards
 * only when the next one drains, so every check covers all nodes with the target version.
 */
final class ErrorRateCheck {
  /** Fewer errors than this in one period do not establish a rate. */
  private static final int MIN_ERROR_COUNT = 5;

  private record Sample(FleetView.Node node, long responseCount, long errorCount) {
    double getErrorPercent() {
      return 100.0 * errorCount / Math.max(responseCount, errorCount);
    }
  }

  private final String version;
  private final double baselinePercent;
  private final double maxIncreasePercent;

  /** Takes the baseline from the period between {@code start} and {@code end}. */
  ErrorRateCheck(String version, double maxIncreasePercent, FleetView start, FleetView end) {
    this.version = version;
    this.maxIncreasePercent = maxIncreasePercent;
    boolean hasOldNode =
        end.nodes().stream()
            .anyMatch(
                node -> !node.appVersion().equals(version) && !node.state().equals("drained"));
    this.baselinePercent =
        findWorstSample(start, end, node -> !node.appVersion().equals(version))
            .map(Sample::getErrorPercent)
            .orElse(hasOldNode ? 0 : Double.POSITIVE_INFINITY);
  }

  /** Describes the worst node if its rate between {@code start} and {@code end} is too high. */
  Optional<String> findViolation(FleetView start, FleetView end) {
    return findWorstSample(start, end, node -> node.appVersion().equals(version))
        .filter(sample -> sample.getErrorPercent() > baselinePercent + maxIncreasePercent)
        .map(sample ->
            String.format(
                Locale.ROOT,
                "%s has an error rate of %.1f%% (%d of %d responses), expected at most the old version's %.1f%% plus --max-error-increase=%s",
                sample.node().nodeId(),
                sample.getErrorPercent(),
                sample.errorCount(),
                sample.responseCount(),
                baselinePercent,
                maxIncreasePercent));
  }

  private static Optional<Sample> findWorstSample(
      FleetView start, FleetView end, Predicate<FleetView.Node> filter) {
    return end.nodes().stream()
        .filter(filter)
        .map(node ->
            new Sample(
                node,
                computeIncrease(start, node, "owner_responses"),
                computeIncrease(start, node, "owner_failures")
                    + computeIncrease(start, node, "owner_refusals")))
        .filter(sample -> sample.errorCount() >= MIN_ERROR_COUNT)
        .max(Comparator.comparingDouble(Sample::getErrorPercent));
  }

  /**
   * The counters of an incarnation that joined after {@code start} count from its process's start.
   */
  private static long computeIncrease(FleetView start, FleetView.Node node, String counter) {
    return node.getCounter(counter)
        - start
            .findNode(node.nodeId())
            .filter(earlier -> earlier.incarnation().equals(node.incarnation()))
            .map(earlier -> earlier.getCounter(counter))
            .orElse(0L);
  }
}
