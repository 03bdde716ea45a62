package io.cellfleet.core.operations.rollout;

import java.util.Arrays;

/** The number of events among {@code sampleSize} independent observations. */
record Proportion(int eventCount, int sampleSize) {
  /**
   * Returns the p-value of Fisher's exact test, one-sided, of the hypothesis that the odds of an
   * event are at most {@code oddsRatio} times those of {@code baseline}. It is valid for samples of
   * any size, and 1 if either is empty.
   */
  double computePValue(Proportion baseline, double oddsRatio) {
    // Given the total, this sample's event count has a noncentral hypergeometric distribution.
    int totalCount = eventCount + baseline.eventCount;
    int minCount = Math.max(0, totalCount - baseline.sampleSize);
    int maxCount = Math.min(totalCount, sampleSize);
    double[] logWeights = new double[maxCount - minCount + 1];
    for (int count = minCount; count < maxCount; count++) {
      double numerator = oddsRatio * (sampleSize - count) * (totalCount - count);
      double denominator = (count + 1.0) * (baseline.sampleSize - totalCount + count + 1);
      logWeights[count - minCount + 1] =
          logWeights[count - minCount] + Math.log(numerator / denominator);
    }
    double maxLogWeight = Arrays.stream(logWeights).max().orElseThrow();
    double[] weights =
        Arrays.stream(logWeights).map(logWeight -> Math.exp(logWeight - maxLogWeight)).toArray();
    return Arrays.stream(weights, eventCount - minCount, weights.length).sum()
        / Arrays.stream(weights).sum();
  }

  @Override
  public String toString() {
    return eventCount + " of " + sampleSize;
  }
}
