package io.cellfleet.core.cluster.membership;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import io.cellfleet.core.base.async.TaskScope;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this node's round trips are much longer than those of its peers, because its machine
 * is slow, busy or often paused. That reduces its {@link CapacityWeight}.
 *
 * <p>The statistic is the lower quartile of the round trips, which neither a slow peer nor the
 * traffic of a log's writer raises, plus a trimmed mean of timer lag, which ignores an isolated
 * pause and reacts the sooner the longer the lag is. Losing load and roles may be what makes the
 * node fast again, so the result holds for minutes, and twice as long each time.
 *
 * <p>A log's writer can be slow only because of its uploads. A lower weight takes that role from
 * it, so the slowness is <em>confirmed</em> only by samples that were all taken afterwards, or by
 * the timer lag alone.
 */
final class SlownessDetector {
  private static final Logger logger = LoggerFactory.getLogger(SlownessDetector.class);

  /** About 15 s of heartbeats, which outlasts the bursts of noise on a shared host. */
  private static final int ROUND_TRIP_COUNT = 60;

  /** Slowness of the whole fleet must show in the peers' statistic as soon as in this node's. */
  private static final int RECENT_PEER_COUNT = 5;

  /** A majority of the recent peers has reported since the first of this many own statistics. */
  private static final int RECENT_STATISTIC_COUNT = RECENT_PEER_COUNT / 2 + 2;

  private static final int LAG_COUNT = 20;
  private static final int OUTLIER_COUNT = 3;

  /** Healthy virtual machines differ by a factor of two; see {@code journal/slow-machines.md}. */
  private static final double MAX_RATIO = 2.5;

  private static final Duration MIN_DIFFERENCE = Duration.ofMillis(4);
  private static final Duration MIN_SLOW_PERIOD = Duration.ofMinutes(3);
  private static final Duration MAX_SLOW_PERIOD = Duration.ofHours(1);

  /** The time for the writer's role to move, and then for {@code ROUND_TRIP_COUNT} samples. */
  private static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(20);

  /** Every node is slow while it compiles its code, which the slow start already accounts for. */
  private static final Duration MIN_AGE = Duration.ofSeconds(CapacityWeight.ROLE_AGE_SECONDS);

  private final TaskScope scope;
  private final Runnable changeListener;
  private final long startNanos;
  private final Queue<Long> ownSamples = EvictingQueue.create(ROUND_TRIP_COUNT);
  private final Queue<Long> peerRoundTrips = EvictingQueue.create(ROUND_TRIP_COUNT);
  private final Queue<Long> recentPeerRoundTrips = EvictingQueue.create(RECENT_PEER_COUNT);
  private final Queue<Long> recentStatistics = EvictingQueue.create(RECENT_STATISTIC_COUNT);
  private final Queue<Long> timerLags = EvictingQueue.create(LAG_COUNT);
  private Duration slowPeriod = MIN_SLOW_PERIOD;
  private long roundTripNanos;
  private boolean slow;
  private boolean confirmed;
  private long slowStartNanos;

  SlownessDetector(TaskScope scope, Runnable changeListener) {
    this.scope = scope;
    this.changeListener = changeListener;
    this.startNanos = scope.readNanos();
  }

  boolean isSlow() {
    return slow;
  }

  boolean isConfirmed() {
    return confirmed;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /**
   * Measures how long a request would wait that arrives at a random time within {@code interval}. A
   * heartbeat starts only while the process runs, so its round trip omits that wait.
   */
  void sampleTimerLag(Duration interval) {
    long delayNanos = scope.getRandom().nextLong(interval.toNanos());
    long dueNanos = scope.readNanos() + delayNanos;
    scope.schedule(
        Duration.ofNanos(delayNanos), () -> recordTimerLag(scope.readNanos() - dueNanos));
  }

  void recordTimerLag(long lagNanos) {
    timerLags.add(Math.max(0, lagNanos));
  }

  /** Records a heartbeat's round trip, and the statistic that its target reported for its own. */
  void recordHeartbeat(long elapsedNanos, long peerRoundTripNanos) {
    ownSamples.add(Math.max(0, elapsedNanos));
    peerRoundTrips.add(peerRoundTripNanos);
    recentPeerRoundTrips.add(peerRoundTripNanos);
    roundTripNanos =
        (long) Quantiles.quartiles().index(1).compute(ownSamples) + computeMeanLagNanos();
    recentStatistics.add(roundTripNanos);
    long typicalNanos =
        (long)
            Math.max(
                Quantiles.median().compute(peerRoundTrips),
                Quantiles.median().compute(recentPeerRoundTrips));
    if (!scope.hasElapsed(startNanos, MIN_AGE)
        || !exceedsTypical(Collections.min(recentStatistics), typicalNanos)) {
      return;
    }
    if (!slow) {
      logger.info(
          "Reducing the capacity weight: round trips take {} us, and those of peers {} us",
          roundTripNanos / 1_000,
          typicalNanos / 1_000);
      setSlow(true);
      scope.schedule(scope.addJitter(slowPeriod), () -> setSlow(false));
      slowPeriod = Comparators.min(slowPeriod.multipliedBy(2), MAX_SLOW_PERIOD);
    }
    if (!confirmed
        && (scope.hasElapsed(slowStartNanos, CONFIRMATION_DELAY)
            || exceedsTypical(typicalNanos + computeMeanLagNanos(), typicalNanos))) {
      logger.info("The slowness is not that of a log's writer, so the shards may move");
      confirmed = true;
      changeListener.run();
    }
  }

  private static boolean exceedsTypical(long nanos, long typicalNanos) {
    return typicalNanos > 0
        && nanos > MAX_RATIO * typicalNanos
        && nanos - typicalNanos > MIN_DIFFERENCE.toNanos();
  }

  private long computeMeanLagNanos() {
    return (long)
        timerLags.stream()
            .mapToLong(Long::longValue)
            .sorted()
            .limit(Math.max(1, timerLags.size() - OUTLIER_COUNT))
            .average()
            .orElse(0);
  }

  private void setSlow(boolean value) {
    slow = value;
    confirmed = false;
    slowStartNanos = scope.readNanos();
    changeListener.run();
  }
}
