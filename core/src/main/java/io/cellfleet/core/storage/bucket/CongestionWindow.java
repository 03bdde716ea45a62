package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.base.async.TaskScope;
import java.time.Duration;

/**
 * Bounds the bytes that this node has in flight to the store, or from it.
 *
 * <p>A store that is short of bandwidth does not throttle; it gets slow. Requests then time out and
 * are repeated, leases expire, and recoveries add more bytes still. So a slow request halves the
 * window, well before a lease is at risk, and the window grows back while none is slow.
 */
final class CongestionWindow {
  private static final double MAX_BYTES = 64 << 20;
  private static final double MIN_BYTES = 256 << 10;
  private static final double DOUBLING_SECONDS = 2;

  /** A request is slow if it takes longer than this plus its transfer time. */
  private static final Duration SLOW_LATENCY = Duration.ofMillis(400);

  private static final long EXPECTED_BYTES_PER_MILLISECOND = 10_000;
  private static final Duration EPISODE = Duration.ofMillis(300);
  private static final Duration CONGESTION_TTL = Duration.ofSeconds(3);

  private final TaskScope scope;
  private long decreaseNanos;
  private double decreasedBytes = MAX_BYTES;
  private long inFlightBytes;

  CongestionWindow(TaskScope scope) {
    this.scope = scope;
  }

  /**
   * Returns whether several requests were slow recently. A single one is the store's normal tail.
   */
  boolean isCongested() {
    return decreasedBytes <= MAX_BYTES / 8 && !scope.hasElapsed(decreaseNanos, CONGESTION_TTL);
  }

  boolean hasCapacityFor(long bytes) {
    return bytes == 0 || inFlightBytes + bytes <= getLimitBytes();
  }

  void startTransfer(long bytes) {
    inFlightBytes += bytes;
  }

  void finishTransfer(long bytes, long startNanos) {
    if (scope.hasElapsed(
            startNanos, SLOW_LATENCY.plusMillis(bytes / EXPECTED_BYTES_PER_MILLISECOND))
        && scope.hasElapsed(decreaseNanos, EPISODE)) {
      // If the window is already reduced, halve inFlightBytes instead, which may be far below the
      // limit, so that the decrease has an effect.
      double currentBytes =
          getLimitBytes() < MAX_BYTES
              ? Math.min(getLimitBytes(), (double) inFlightBytes)
              : MAX_BYTES;
      decreasedBytes = Math.max(MIN_BYTES, currentBytes / 2);
      decreaseNanos = scope.readNanos();
    }
    inFlightBytes -= bytes;
  }

  private double getLimitBytes() {
    return Math.min(
        MAX_BYTES,
        decreasedBytes
            * StrictMath.pow(2, (scope.readNanos() - decreaseNanos) / 1e9 / DOUBLING_SECONDS));
  }
}
