package io.cellfleet.server.http;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.List;
import java.util.Queue;

/**
 * The latest successful health checks on one listener.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class HealthCheckHistory {
  /** Holds two checks at 30 s, the longest default interval of the usual load balancers. */
  private static final Duration POLL_WINDOW = Duration.ofSeconds(65);

  /** HAProxy's default. The checks of several load balancers make the observed one shorter. */
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(2);

  /** The highest default among the usual load balancers. */
  private static final int FAILURE_THRESHOLD = 3;

  private static final Duration MARGIN = Duration.ofMillis(500);

  private final Queue<Long> successNanos = EvictingQueue.create(8);

  /** The longest detection time that a recent check has declared, and when one last did. */
  private Duration declaredTime = Duration.ZERO;

  private long declarationNanos;

  void recordSuccess(long nowNanos) {
    successNanos.add(nowNanos);
  }

  /** Records a check whose sender needs at most {@code detectionTime} to stop using the node. */
  void recordDeclaration(long nowNanos, Duration detectionTime) {
    if (detectionTime.compareTo(getDeclaredTime(nowNanos)) >= 0) {
      declaredTime = detectionTime;
      declarationNanos = nowNanos;
    }
  }

  /** Returns zero if no recent check has declared its detection time. */
  Duration getDeclaredTime(long nowNanos) {
    return nowNanos - declarationNanos < POLL_WINDOW.toNanos() ? declaredTime : Duration.ZERO;
  }

  /** One success is not enough, because a script that waits for a node's start also gets one. */
  boolean isPolled(long nowNanos) {
    return listRecentNanos(nowNanos).size() >= 2 || getDeclaredTime(nowNanos).isPositive();
  }

  /**
   * Returns how long the checks that declare no detection time must fail until their sender stops
   * using the node, or zero.
   */
  Duration estimateDetectionTime(long nowNanos) {
    List<Long> recentNanos = listRecentNanos(nowNanos);
    if (recentNanos.size() < 2) {
      return Duration.ZERO;
    }
    Duration interval = MIN_INTERVAL;
    for (int index = 1; index < recentNanos.size(); index++) {
      interval =
          Comparators.max(
              interval, Duration.ofNanos(recentNanos.get(index) - recentNanos.get(index - 1)));
    }
    return interval.multipliedBy(FAILURE_THRESHOLD).plus(MARGIN);
  }

  private List<Long> listRecentNanos(long nowNanos) {
    return successNanos.stream().filter(nanos -> nowNanos - nanos < POLL_WINDOW.toNanos()).toList();
  }
}
