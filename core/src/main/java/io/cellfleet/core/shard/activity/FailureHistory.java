package io.cellfleet.core.shard.activity;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.NodeFailure;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Remembers each peer's failures, because a recovery ends before an operator can see it. */
public final class FailureHistory {
  private static final int MAX_FAILURES = 64;
  private static final int MAX_EARLIER_FAILURES = 9;
  private static final long MAX_AGE_SECONDS = 3_600;
  private static final Comparator<NodeFailure> START_ORDER =
      Comparator.comparingLong(NodeFailure::getStartDateSeconds)
          .thenComparingLong(NodeFailure::getFailureDateSeconds);

  private final LongSupplier dateSeconds;
  private final SequencedMap<String, NodeFailure> failuresByNodeId = new LinkedHashMap<>();

  public FailureHistory(LongSupplier dateSeconds) {
    this.dateSeconds = dateSeconds;
  }

  /**
   * Records the end of {@code lease} as a failure. If the peer retired the lease itself, only sets
   * {@code rejoined} on that node's earlier failure.
   */
  public void recordDeparture(Lease lease, long versionDateSeconds) {
    if (lease.getState() == LeaseState.RETIRED && lease.getFencedBy().isEmpty()) {
      failuresByNodeId.computeIfPresent(
          lease.getNodeId(), (_, failure) -> failure.toBuilder().setRejoined(true).build());
      return;
    }
    addFailure(
        NodeFailure.newBuilder()
            .setNodeId(lease.getNodeId())
            .setIncarnation(lease.getIncarnation())
            .setAppVersion(lease.getAppVersion())
            .setZone(lease.getZone())
            .setStartDateSeconds(lease.getStartDateSeconds())
            .setVersionStartDateSeconds(versionDateSeconds)
            .setFailureDateSeconds(dateSeconds.getAsLong())
            .build());
  }

  /**
   * Combines two reports on one node id into the first report of the latest incarnation's failure,
   * with the failure dates of the other incarnations.
   */
  public static NodeFailure mergeReports(NodeFailure first, NodeFailure second) {
    NodeFailure latest = selectLatest(first, second);
    Map<String, Long> datesByIncarnation = new TreeMap<>();
    for (NodeFailure report : List.of(first, second)) {
      datesByIncarnation.merge(report.getIncarnation(), report.getFailureDateSeconds(), Math::min);
      report
          .getEarlierFailuresMap()
          .forEach((incarnation, date) -> datesByIncarnation.merge(incarnation, date, Math::min));
    }
    datesByIncarnation.remove(latest.getIncarnation());
    NodeFailure.Builder merged = latest.toBuilder().clearEarlierFailures();
    // An incarnation that fails before its first status has only the date of its own lease.
    if (first.getAppVersion().equals(second.getAppVersion())) {
      merged.setVersionStartDateSeconds(
          Math.min(getVersionDateSeconds(first), getVersionDateSeconds(second)));
    }
    datesByIncarnation.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_EARLIER_FAILURES)
        .forEach(entry -> merged.putEarlierFailures(entry.getKey(), entry.getValue()));
    return merged.build();
  }

  /** Returns since when the fleet had run the version of the failed node. */
  public static long getVersionDateSeconds(NodeFailure failure) {
    return failure.hasVersionStartDateSeconds()
        ? failure.getVersionStartDateSeconds()
        : failure.getStartDateSeconds();
  }

  /** Start dates have a resolution of one second, so the failure dates break a tie. */
  private static NodeFailure selectLatest(NodeFailure first, NodeFailure second) {
    if (!first.getIncarnation().equals(second.getIncarnation())) {
      return START_ORDER.compare(first, second) > 0 ? first : second;
    }
    return first.toBuilder()
        .setFailureDateSeconds(
            Math.min(first.getFailureDateSeconds(), second.getFailureDateSeconds()))
        .setRejoined(first.getRejoined() || second.getRejoined())
        .build();
  }

  void addFailure(NodeFailure failure) {
    NodeFailure known = failuresByNodeId.get(failure.getNodeId());
    failuresByNodeId.putLast(
        failure.getNodeId(), known == null ? failure : mergeReports(known, failure));
    if (failuresByNodeId.size() > MAX_FAILURES) {
      failuresByNodeId.pollFirstEntry();
    }
  }

  public List<NodeFailure> listRecentFailures() {
    return failuresByNodeId.values().stream()
        .filter(failure -> isRecent(failure.getFailureDateSeconds()))
        .map(failure ->
            failure.toBuilder()
                .clearEarlierFailures()
                .putAllEarlierFailures(
                    Maps.filterValues(failure.getEarlierFailuresMap(), this::isRecent))
                .build())
        .toList();
  }

  private boolean isRecent(long failureDateSeconds) {
    return dateSeconds.getAsLong() - failureDateSeconds <= MAX_AGE_SECONDS;
  }
}
