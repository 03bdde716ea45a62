package io.cellfleet.core.activity;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.NodeFailure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** Remembers each peer's latest failure, because a recovery ends before an operator can see it. */
public final class FailureHistory {
  private static final int MAX_FAILURES = 64;
  private static final long MAX_AGE_SECONDS = 3_600;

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
    failuresByNodeId.putLast(
        lease.getNodeId(),
        NodeFailure.newBuilder()
            .setNodeId(lease.getNodeId())
            .setIncarnation(lease.getIncarnation())
            .setAppVersion(lease.getAppVersion())
            .setZone(lease.getZone())
            .setStartDateSeconds(lease.getStartDateSeconds())
            .setFailureDateSeconds(dateSeconds.getAsLong())
            .build());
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
