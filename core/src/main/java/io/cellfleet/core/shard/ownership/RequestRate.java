package io.cellfleet.core.shard.ownership;

import java.util.Arrays;

/** A shard's requests in each of the last ten seconds. */
public final class RequestRate {
  private final long[] samples = new long[10];
  private int latestIndex;
  private long count;

  public void countRequest() {
    count++;
  }

  /** Called once a second. */
  public void takeSample() {
    latestIndex = (latestIndex + 1) % samples.length;
    samples[latestIndex] = count;
    count = 0;
  }

  /** Includes the current second, so that a burst shows at once. */
  public long getLatestRate() {
    return Math.max(count, samples[latestIndex]);
  }

  public long getSustainedRate() {
    return Arrays.stream(samples).min().orElseThrow();
  }
}
