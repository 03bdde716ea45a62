package io.cellfleet.core.log;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.CapacityWeight;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Computes which nodes write the shared logs, and how often they may be called and may write.
 *
 * <p>Commit latency falls with a log's PUT rate and cost rises with the fleet's, so there are only
 * as many busy logs as their writers need to carry the load. Every node computes the same writers
 * from its view of the fleet. Nodes whose views differ merely keep an extra log busy for a moment,
 * so no agreement is needed.
 */
final class WriterElection {

  /**
   * All shared logs together write at most as often as this many at the commit interval. The
   * fleet's segments, marks and deletes then stay below half of S3's write limit per prefix.
   */
  private static final double MAX_FULL_RATE_LOG_COUNT = 1.5;

  /**
   * Above this many nodes the logs get less, because each further node needs one write per second
   * for its lease and roll-ups. {@code journal/store-budget.md} has the budget.
   */
  private static final int FULL_BUDGET_NODE_COUNT = 400;

  private static final double NODES_PER_FULL_RATE_LOG = 1_000;
  private static final double MIN_FULL_RATE_LOG_COUNT = 0.6;

  /** A large fleet learns of new load slowly, so its size alone sets a minimum number of logs. */
  private static final int MAX_CLIENTS_PER_LOG = 110;

  private static final Duration MIN_BATCH_INTERVAL = Duration.ofMillis(1);

  /**
   * Limits a writer to 12,500 append calls per second. At a higher rate, calls would queue at the
   * writer for longer than the batch interval delays them.
   */
  private static final Duration BATCH_INTERVAL_PER_CLIENT = Duration.ofNanos(80_000);

  /** A log is dropped only after it has been unnecessary this long, so the count does not flap. */
  private static final long SHRINK_DELAY_SECONDS = 10;

  private final Duration commitInterval;
  private final long bytesPerSecondPerLog;
  private final StoreClock clock;
  private final Membership membership;
  private final StatusExchange statuses;
  private int logCount = 1;
  private long logCountDateSeconds;

  WriterElection(
      NodeConfig config, StoreClock clock, Membership membership, StatusExchange statuses) {
    this.statuses = statuses;
    this.commitInterval = config.commitInterval();
    this.bytesPerSecondPerLog = config.tuning().sharedLogBytesPerSecond();
    this.clock = clock;
    this.membership = membership;
  }

  /** Returns the minimum time between the segments of one shared log. */
  Duration getMinSegmentInterval() {
    double factor = computeIntervalFactor(logCount, 1 + membership.getMembers().size());
    return Duration.ofNanos((long) (factor * commitInterval.toNanos()));
  }

  /** Returns the segment interval of each log as a multiple of the commit interval. */
  static double computeIntervalFactor(int logCount, int nodeCount) {
    double fullRateLogCount =
        Math.clamp(
            MAX_FULL_RATE_LOG_COUNT
                - (nodeCount - FULL_BUDGET_NODE_COUNT) / NODES_PER_FULL_RATE_LOG,
            MIN_FULL_RATE_LOG_COUNT,
            MAX_FULL_RATE_LOG_COUNT);
    return Math.max(1, logCount / fullRateLogCount);
  }

  /**
   * Each log after the third takes twice as many bytes. Segments are then at least twice as far
   * apart, so a writer uploads each byte half as often.
   *
   * @param load the fleet's rate of record bytes, as a multiple of {@code bytesPerSecondPerLog}
   */
  static int computeLogCount(double load, int peerCount) {
    return 1 + Math.max((int) Math.min(load, 1 + load / 2), peerCount / MAX_CLIENTS_PER_LOG);
  }

  /** Returns the minimum time between one client's batches. */
  Duration getBatchInterval() {
    return Duration.ofNanos(
        Math.max(
            MIN_BATCH_INTERVAL.toNanos(),
            BATCH_INTERVAL_PER_CLIENT.toNanos() * membership.getMembers().size() / logCount));
  }

  /**
   * Returns the writer that this node should use and then its standby, as far as {@code candidates}
   * suffice. The standby of a single log is idle; otherwise it is one of the other busy logs.
   */
  List<String> electWriters(List<Lease> candidates, long ownBytesPerSecond) {
    updateLogCount(ownBytesPerSecond);
    Comparator<Lease> byWeight = CapacityWeight.compareForRoles(this::computeWeight);
    List<Lease> writers =
        selectAcrossZones(
            candidates,
            Math.max(2, logCount),
            byWeight,
            Comparator.comparing(Lease::getIncarnation));
    if (logCount > 1) {
      int clientHash = membership.getOwnIncarnation().hashCode();
      Comparator<Lease> byScore =
          Comparator.comparingLong(
              writer -> Membership.computeScore(clientHash, writer.getIncarnation()));
      writers = selectAcrossZones(writers, 2, (_, _) -> 0, byScore.reversed());
    }
    return writers.stream().map(Lease::getIncarnation).toList();
  }

  /**
   * Selects up to {@code count} of {@code candidates}, best first. Among those that are equal by
   * {@code quality}, each comes from a zone with the fewest so far, so that the loss of a zone
   * leaves a standby. {@code tieBreaker} decides the rest.
   */
  static List<Lease> selectAcrossZones(
      List<Lease> candidates, int count, Comparator<Lease> quality, Comparator<Lease> tieBreaker) {
    // No zone can supply more than its best count candidates.
    List<Lease> remaining =
        candidates.stream()
            .collect(
                Collectors.groupingBy(
                    Lease::getZone, Comparators.least(count, quality.thenComparing(tieBreaker))))
            .values()
            .stream()
            .flatMap(List::stream)
            .collect(Collectors.toCollection(ArrayList::new));
    Multiset<String> zones = HashMultiset.create();
    Comparator<Lease> order =
        quality
            .thenComparingInt(candidate -> zones.count(candidate.getZone()))
            .thenComparing(tieBreaker);
    List<Lease> selected = new ArrayList<>();
    while (selected.size() < count && !remaining.isEmpty()) {
      Lease best = Collections.min(remaining, order);
      remaining.remove(best);
      zones.add(best.getZone());
      selected.add(best);
    }
    return selected;
  }

  private void updateLogCount(long ownBytesPerSecond) {
    long bytesPerSecond =
        ownBytesPerSecond
            + membership.getMembers().stream()
                .mapToLong(member -> member.getStatus().getLogBytesPerSecond())
                .sum();
    int requiredCount =
        computeLogCount(
            (double) bytesPerSecond / bytesPerSecondPerLog, membership.getMembers().size());
    if (requiredCount >= logCount
        || Math.abs(clock.getDateSeconds() - logCountDateSeconds) > SHRINK_DELAY_SECONDS) {
      logCount = requiredCount;
      logCountDateSeconds = clock.getDateSeconds();
    }
  }

  private double computeWeight(Lease candidate) {
    Member member = membership.findMember(candidate.getIncarnation());
    return member == null
        ? CapacityWeight.computeWeight(candidate, statuses.isSlow(), clock)
        : member.computeWeight(clock);
  }
}
