package io.cellfleet.core.storage.keyfile;

import io.cellfleet.core.proto.LayerRun;

/**
 * Decides which key entries have expired.
 *
 * @param seconds how long an entry lasts
 * @param pastDateSeconds a date that has certainly passed, or 0
 */
public record KeyRetention(long seconds, long pastDateSeconds) {
  /**
   * The dates in a merged run span at most {@code seconds / SPAN_DIVISOR}. A run expires as a
   * whole, so this also bounds the fraction of filter memory that expired keys occupy.
   */
  private static final int SPAN_DIVISOR = 8;

  public boolean hasExpired(long entryDateSeconds) {
    return entryDateSeconds + seconds < pastDateSeconds;
  }

  public boolean hasExpired(LayerRun run) {
    return getExpirySeconds(run) < pastDateSeconds;
  }

  /** A run keeps the expiry date with which it was written, even if the retention has grown. */
  public long getExpirySeconds(LayerRun run) {
    return Math.min(run.getExpiryDateSeconds(), run.getNewestDateSeconds() + seconds);
  }

  /** Returns the greatest difference between the dates of entries that are merged into one run. */
  public long getMaxSpanSeconds() {
    return seconds / SPAN_DIVISOR;
  }
}
