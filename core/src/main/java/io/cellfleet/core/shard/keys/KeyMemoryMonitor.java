package io.cellfleet.core.shard.keys;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.shard.ownership.OwnedShards;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns hours before the key filters outgrow their budget. The forecast leaves room for this node's
 * part of one peer's shards, which it gets in each deploy. The node's event loop owns each
 * instance.
 */
final class KeyMemoryMonitor {
  /** A shortage that is forecast within this time is reported. */
  private static final Duration WARNING_PERIOD = Duration.ofHours(12);

  private static final Logger logger = LoggerFactory.getLogger(KeyMemoryMonitor.class);
  private static final Duration FORECAST_INTERVAL = Duration.ofSeconds(20);
  private static final Duration LOG_INTERVAL = Duration.ofMinutes(10);

  private final TaskScope scope;
  private final OwnedShards shards;
  private final Membership membership;
  private final KeyIndex index;
  private final RetentionClock clock;
  private Optional<Duration> timeUntilFull = Optional.empty();
  private long logNanos;

  KeyMemoryMonitor(
      TaskScope scope,
      OwnedShards shards,
      Membership membership,
      KeyIndex index,
      RetentionClock clock) {
    this.scope = scope;
    this.shards = shards;
    this.membership = membership;
    this.index = index;
    this.clock = clock;
  }

  void startTimers() {
    scope.repeat(FORECAST_INTERVAL, this::updateForecast);
  }

  /** Returns the time until new keys may be refused, if that is within {@link #WARNING_PERIOD}. */
  Optional<Duration> findTimeUntilFull() {
    return timeUntilFull;
  }

  private void updateForecast() {
    if (!clock.isRetentionKnown()) {
      return;
    }
    List<LayerRun> runs =
        shards.listShards().stream().flatMap(shard -> index.listRuns(shard).stream()).toList();
    var forecast = new MemoryForecast(runs, clock.getRetention(), clock.getStampSeconds());
    int peerCount = membership.getMembers().size();
    long limitBytes =
        peerCount == 0
            ? index.getBudgetBytes()
            : index.getBudgetBytes() * peerCount / (peerCount + 1);
    timeUntilFull =
        runs.isEmpty()
            ? Optional.empty()
            : forecast
                .findTimeUntil(limitBytes)
                .filter(time -> time.compareTo(WARNING_PERIOD) <= 0);
    if (timeUntilFull.isPresent() && scope.hasElapsed(logNanos, LOG_INTERVAL)) {
      logNanos = scope.readNanos();
      logger
          .atWarn()
          .addKeyValue("event", "key_memory_low")
          .log(
              "At {} new idempotency keys per second, this node may refuse further keys in {}"
                  + " minutes: their filters use {} of {} MiB. Raise --memory-limit, add nodes,"
                  + " or lower the retention with `cellfleet settings --key-retention`",
              Math.round(forecast.computeKeysPerSecond()),
              timeUntilFull.get().toMinutes(),
              index.getFilterBytes() >> 20,
              index.getBudgetBytes() >> 20);
    }
  }
}
