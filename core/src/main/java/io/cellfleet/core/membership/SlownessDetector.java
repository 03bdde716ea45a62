package io.cellfleet.core.membership;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import io.cellfleet.core.async.TaskScope;
import java.time.Duration;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this node's round trips are much longer than those of its peers, because its machine
 * is slow or busy. As a log writer or witness it would add that delay to other nodes' requests.
 *
 * <p>Giving up those roles may be what makes it fast again, so the verdict lasts for minutes.
 *
 * <p>A node is also lagging while its latest round trips are slower still. That verdict starts and
 * ends within a second.
 */
final class SlownessDetector {
  private static final Logger logger = LoggerFactory.getLogger(SlownessDetector.class);
  private static final int SAMPLE_COUNT = 20;
  private static final double MAX_RATIO = 1.7;
  private static final Duration MIN_DIFFERENCE = Duration.ofMillis(2);
  private static final Duration VERDICT_LIFETIME = Duration.ofMinutes(3);
  private static final double LAGGING_RATIO = 3;
  private static final Duration LAGGING_DIFFERENCE = Duration.ofMillis(10);
  private static final int LAGGING_SAMPLE_COUNT = 3;

  /** Every node is slow while it compiles its code, and peers avoid it for that time anyway. */
  private static final Duration MIN_AGE = Duration.ofSeconds(Member.WARM_AGE_SECONDS);

  private final TaskScope scope;
  private final Runnable changeListener;
  private final long startNanos;
  private final Queue<Long> ownSamples = EvictingQueue.create(SAMPLE_COUNT);
  private final Queue<Long> peerMedians = EvictingQueue.create(SAMPLE_COUNT);
  private long roundTripNanos;
  private boolean slow;
  private int laggingSampleCount;

  SlownessDetector(TaskScope scope, Runnable changeListener) {
    this.scope = scope;
    this.changeListener = changeListener;
    this.startNanos = scope.readNanos();
  }

  boolean isSlow() {
    return slow;
  }

  boolean isLagging() {
    return laggingSampleCount >= LAGGING_SAMPLE_COUNT;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Records a heartbeat's round trip, and the median that its target reported for its own. */
  void recordHeartbeat(long elapsedNanos, long peerMedianNanos) {
    ownSamples.add(Math.max(0, elapsedNanos));
    peerMedians.add(peerMedianNanos);
    roundTripNanos = (long) Quantiles.median().compute(ownSamples);
    long typicalNanos = (long) Quantiles.median().compute(peerMedians);
    laggingSampleCount =
        exceedsTypical(elapsedNanos, typicalNanos, LAGGING_RATIO, LAGGING_DIFFERENCE)
            ? laggingSampleCount + 1
            : 0;
    if (!slow
        && scope.hasElapsed(startNanos, MIN_AGE)
        && exceedsTypical(roundTripNanos, typicalNanos, MAX_RATIO, MIN_DIFFERENCE)) {
      logger.info(
          "Declining to be a log writer or witness: round trips take {} us, and those of peers {} us",
          roundTripNanos / 1_000,
          typicalNanos / 1_000);
      setSlow(true);
      scope.schedule(scope.addJitter(VERDICT_LIFETIME), () -> setSlow(false));
    }
  }

  private static boolean exceedsTypical(
      long nanos, long typicalNanos, double ratio, Duration difference) {
    return typicalNanos > 0
        && nanos > ratio * typicalNanos
        && nanos - typicalNanos > difference.toNanos();
  }

  private void setSlow(boolean value) {
    slow = value;
    changeListener.run();
  }
}
