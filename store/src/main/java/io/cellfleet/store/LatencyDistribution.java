package io.cellfleet.store;

/** The distribution of injected latency over the configured range. */
public enum LatencyDistribution {
  /** Independent and uniform. */
  UNIFORM,
  /** Independent, with the median at a fifth of the range, p99 at its top, and a tail beyond. */
  LOGNORMAL,
  /** Uniform over time, and similar for requests that arrive within about a second. */
  CORRELATED,

  /**
   * Independent, and growing with size. With the range 20..150 ms, it has the p50 / p99 that were
   * published for S3's PUTs: about 30 / 90 ms at 128 KiB, and 70 / 130 ms at 500 KiB.
   */
  S3;

  private static final double SMALL_BODY_BYTES = 128 << 10;
  private static final double MEDIUM_BODY_BYTES = 500 << 10;
  private static final double MEDIUM_BODY_EXTRA_MILLIS = 40;
  private static final double BYTES_PER_MILLISECOND = (90 << 20) / 1e3;

  /** Returns the latency that a body of {@code byteCount} bytes adds. */
  double computeTransferMillis(int byteCount) {
    if (this != S3) {
      return 0;
    }
    return MEDIUM_BODY_EXTRA_MILLIS
            * Math.clamp(
                (byteCount - SMALL_BODY_BYTES) / (MEDIUM_BODY_BYTES - SMALL_BODY_BYTES), 0, 1)
        + Math.max(0, byteCount - MEDIUM_BODY_BYTES) / BYTES_PER_MILLISECOND;
  }
}
