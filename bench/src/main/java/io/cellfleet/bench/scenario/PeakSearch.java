package io.cellfleet.bench.scenario;

/**
 * Searches the highest sustained rate: it doubles or halves the rate until the verdict changes, and
 * then bisects to within 10%. Owned by one thread.
 */
final class PeakSearch {
  private static final double PRECISION = 1.1;
  private static final int MAX_STAGE_COUNT = 16;

  private double highestSustained;
  private double lowestFailed = Double.POSITIVE_INFINITY;
  private double multiplier;
  private int stageCount;

  PeakSearch(double initialMultiplier) {
    multiplier = initialMultiplier;
  }

  boolean isFinished() {
    return lowestFailed <= PRECISION * highestSustained
        || stageCount == (highestSustained == 0 ? MAX_STAGE_COUNT / 4 : MAX_STAGE_COUNT);
  }

  /** Returns the rate of the next stage, as a multiple of the workload's. */
  double getMultiplier() {
    return multiplier;
  }

  void recordResult(boolean isSustained) {
    stageCount++;
    if (isSustained) {
      highestSustained = multiplier;
    } else {
      lowestFailed = multiplier;
    }
    multiplier =
        highestSustained == 0
            ? multiplier / 2
            : Math.min(2 * highestSustained, Math.sqrt(highestSustained * lowestFailed));
  }
}
