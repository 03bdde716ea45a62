package io.cellfleet.core.shard.keys;

import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.RunIndex;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Predicts the size of a node's key filters if the last hour's rate of new keys continues. It needs
 * only the runs in the ownership records, so it survives handoffs and restarts.
 *
 * @param runs the unexpired runs of all owned shards
 */
record MemoryForecast(List<LayerRun> runs, KeyRetention retention, long nowSeconds) {
  private static final long MAX_RATE_WINDOW_SECONDS = 3_600;

  /** A new fleet's first burst is not taken for its lasting rate. */
  private static final long MIN_RATE_WINDOW_SECONDS = 600;

  private static final int STEP_COUNT = 200;

  /** Returns the time until the filters exceed {@code limitBytes}, or nothing if they never do. */
  Optional<Duration> findTimeUntil(long limitBytes) {
    double bytesPerSecond = computeKeysPerSecond() * RunIndex.HEAP_BYTES_PER_ENTRY;
    long lifetimeSeconds = retention.seconds() + retention.getMaxSpanSeconds();
    for (int step = 0; step <= STEP_COUNT; step++) {
      long delaySeconds = lifetimeSeconds * step / STEP_COUNT;
      long remainingBytes =
          RunIndex.estimateHeapBytes(
              runs.stream()
                  .filter(run -> retention.getExpirySeconds(run) >= nowSeconds + delaySeconds)
                  .toList());
      if (remainingBytes + bytesPerSecond * delaySeconds > limitBytes) {
        return Optional.of(Duration.ofSeconds(delaySeconds));
      }
    }
    return Optional.empty();
  }

  /** Assumes that the entries of a run are evenly spread over its dates. */
  double computeKeysPerSecond() {
    long oldestSeconds =
        runs.stream().mapToLong(LayerRun::getOldestDateSeconds).min().orElse(nowSeconds);
    long windowSeconds =
        Math.clamp(nowSeconds - oldestSeconds, MIN_RATE_WINDOW_SECONDS, MAX_RATE_WINDOW_SECONDS);
    double keyCount = 0;
    for (LayerRun run : runs) {
      double spanSeconds = run.getNewestDateSeconds() - run.getOldestDateSeconds() + 1.0;
      double recentSeconds = run.getNewestDateSeconds() - (nowSeconds - windowSeconds) + 1.0;
      keyCount += run.getEntryCount() * Math.clamp(recentSeconds / spanSeconds, 0, 1);
    }
    return keyCount / windowSeconds;
  }
}
