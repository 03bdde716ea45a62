package io.cellfleet.core.shard.ownership;

import java.util.Arrays;

/**
 * A shard's requests in each of the last ten seconds, and how many of them were for its busiest
 * cell.
 *
 * <p>Boyer and Moore's majority vote finds that cell. Its requests are never overestimated, and are
 * counted almost exactly if it has a clear majority.
 */
public final class RequestRate {
  private static final int SAMPLE_COUNT = 10;

  private final long[] samples = new long[SAMPLE_COUNT];
  private final long[] busiestCellSamples = new long[SAMPLE_COUNT];
  private int latestIndex;
  private long count;
  private long candidateHash;
  private long candidateVotes;

  /** The requests for {@code candidateHash} since it became the candidate. */
  private long candidateCount;

  public void countRequest(long cellHash) {
    count++;
    if (cellHash == candidateHash) {
      candidateVotes++;
      candidateCount++;
    } else if (--candidateVotes < 0) {
      candidateHash = cellHash;
      candidateVotes = 1;
      candidateCount = 1;
    }
  }

  /** Called once a second. */
  public void takeSample() {
    latestIndex = (latestIndex + 1) % SAMPLE_COUNT;
    samples[latestIndex] = count;
    busiestCellSamples[latestIndex] = candidateCount;
    count = 0;
    candidateVotes = 0;
    candidateCount = 0;
  }

  /** Includes the current second, so that a burst shows at once. */
  public long getLatestRate() {
    return Math.max(count, samples[latestIndex]);
  }

  /** Returns the part of {@link #getLatestRate} that is for the busiest cell. */
  public long getLatestRateOfBusiestCell() {
    return count > samples[latestIndex] ? candidateCount : busiestCellSamples[latestIndex];
  }

  /**
   * Returns the lowest rate of the ten seconds. It omits the busiest cell, which no split divides.
   */
  public long getSustainedRateOfOtherCells() {
    long minRate = Long.MAX_VALUE;
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      minRate = Math.min(minRate, samples[index] - busiestCellSamples[index]);
    }
    return minRate;
  }

  public long getSustainedRate() {
    return Arrays.stream(samples).min().orElseThrow();
  }
}
