package io.cellfleet.core.log;

import com.google.common.collect.Comparators;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.membership.CapacityWeight;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.membership.StatusExchange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Computes which nodes write the shared logs, and how often.
 *
 * <p>Commit latency falls with a log's PUT rate and cost rises with the fleet's, so there are only
 * as many logs as the fleet's byte rate needs. Every node computes the same writers from its view
 * of the fleet. Nodes whose views differ merely keep an extra log busy for a moment, so no
 * agreement is needed.
 */
public final class WriterElection {

  /** With more logs than this, each slows down, so that the fleet's PUT rate stops growing. */
  private static final int FULL_RATE_LOG_COUNT = 2;

  /**
   * A large fleet may spend up to twice as many PUTs, which leaves a third of S3's limit per
   * prefix.
   */
  private static final int MAX_FULL_RATE_LOG_COUNT = 4;

  private static final double NODES_PER_FULL_RATE_LOG = 150;

  /** A large fleet learns of new load slowly, so its size alone sets a minimum number of logs. */
  private static final int MAX_CLIENTS_PER_LOG = 32;

  /** A log is dropped only after it has been unnecessary this long, so the count does not flap. */
  private static final long SHRINK_DELAY_SECONDS = 10;

  private static final double MAX_LOW_LOAD_FACTOR = 4;

  private final Duration commitInterval;
  private final long bytesPerSecondPerLog;
  private final StoreClock clock;
  private final Membership membership;
  private final StatusExchange statuses;
  private double requiredLogs;
  private int logCount = 1;
  private long logCountDateSeconds;

  public WriterElection(
      NodeConfig config, StoreClock clock, Membership membership, StatusExchange statuses) {
    this.statuses = statuses;
    this.commitInterval = config.commitInterval();
    this.bytesPerSecondPerLog = config.tuning().sharedLogBytesPerSecond();
    this.clock = clock;
    this.membership = membership;
  }

  /** Returns the minimum time between the PUTs of one shared log. */
  public Duration getSegmentInterval() {
    // A PUT costs the same however few records share it, so a log below half its capacity slows
    // down too.
    double lowLoadFactor = Math.clamp(Math.sqrt(0.5 / requiredLogs), 1, MAX_LOW_LOAD_FACTOR);
    double fullRateLogs =
        Math.clamp(
            membership.getMembers().size() / NODES_PER_FULL_RATE_LOG,
            FULL_RATE_LOG_COUNT,
            MAX_FULL_RATE_LOG_COUNT);
    double factor = Math.max(lowLoadFactor, logCount / fullRateLogs);
    return Duration.ofNanos((long) (factor * commitInterval.toNanos()));
  }

  /** Returns the writer that this node should use, among the incarnations of {@code candidates}. */
  Optional<String> electWriter(List<Lease> candidates, long ownBytesPerSecond) {
    requiredLogs =
        (double)
                (ownBytesPerSecond
                    + membership.getMembers().stream()
                        .mapToLong(member -> member.getStatus().getLogBytesPerSecond())
                        .sum())
            / bytesPerSecondPerLog;
    int requiredCount =
        1 + Math.max((int) requiredLogs, membership.getMembers().size() / MAX_CLIENTS_PER_LOG);
    if (requiredCount >= logCount
        || Math.abs(clock.getDateSeconds() - logCountDateSeconds) > SHRINK_DELAY_SECONDS) {
      logCount = requiredCount;
      logCountDateSeconds = clock.getDateSeconds();
    }
    return candidates.stream()
        .collect(
            Comparators.least(
                logCount,
                CapacityWeight.compareForRoles(this::computeWeight)
                    .thenComparing(Lease::getIncarnation)))
        .stream()
        .map(Lease::getIncarnation)
        .max(
            Comparator.comparingLong(writer ->
                Membership.computeScore(membership.getOwnIncarnation().hashCode(), writer)));
  }

  private double computeWeight(Lease candidate) {
    Member member = membership.findMember(candidate.getIncarnation());
    return member == null
        ? CapacityWeight.computeWeight(candidate, statuses.isSlow(), clock)
        : member.computeWeight(clock);
  }
}
