package io.cellfleet.core.shard.activity;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.NodeFailure;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** Remembers each peer's latest failure, because a recovery ends before an operator can see it. */
public final class FailureHistory {
  private static final int MAX_FAILURES = 64;
  private static final long MAX_AGE_SECONDS = 3_600;
  private static final Comparator<NodeFailure> START_ORDER =
      Comparator.comparingLong(NodeFailure::getStartDateSeconds)
          .thenComparingLong(NodeFailure::getFailureDateSeconds);

  private final LongSupplier dateSeconds;
  private final SequencedMap<String, NodeFailure> failuresByNodeId = new LinkedHashMap<>();

  public FailureHistory(LongSupplier dateSeconds) {
    this.dateSeconds = dateSeconds;
  }

  /** Records a failure, unless the peer has ended {@code lease} itself, and so had rejoined. */
  public void recordDeparture(Lease lease) {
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
            .setFailureDateSeconds(dateSeconds.getAsLong())
            .build());
  }

  /**
   * Combines two reports on one node id into the first report of the latest incarnation's failure.
   * Start dates have a resolution of one second, so the failure dates break a tie.
   */
  public static NodeFailure mergeReports(NodeFailure first, NodeFailure second) {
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
        .filter(
            failure -> dateSeconds.getAsLong() - failure.getFailureDateSeconds() <= MAX_AGE_SECONDS)
        .toList();
  }
}
