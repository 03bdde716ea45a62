package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.proto.RecoveryFailure;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damaged objects that prevent recoveries. Statuses carry them, so peers report them without
 * repeating the recovery.
 */
public final class RecoveryFailures {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryFailures.class);

  private final Membership membership;
  private final StatusExchange statuses;
  private final Map<String, RecoveryFailure> ownFailures = new LinkedHashMap<>();

  /** The failures in the latest status of each peer that has any. */
  private final Map<String, List<RecoveryFailure>> peerFailures = new LinkedHashMap<>();

  public RecoveryFailures(Membership membership, StatusExchange statuses) {
    membership.addMemberStatusListener(this::recordPeerFailures);
    membership.addDepartureListener(lease -> peerFailures.remove(lease.getIncarnation()));
    this.membership = membership;
    this.statuses = statuses;
  }

  public Collection<RecoveryFailure> listOwnFailures() {
    return ownFailures.values();
  }

  public boolean hasFailure(String incarnation) {
    return findFailure(incarnation).isPresent();
  }

  public boolean hasOwnFailure(String incarnation) {
    return ownFailures.containsKey(incarnation);
  }

  public Optional<CorruptObjectException> findFailure(String incarnation) {
    if (ownFailures.isEmpty() && peerFailures.isEmpty()) {
      return Optional.empty();
    }
    return Stream.concat(
            ownFailures.values().stream(), peerFailures.values().stream().flatMap(List::stream))
        .filter(failure -> failure.getIncarnation().equals(incarnation))
        .findFirst()
        .map(failure ->
            new CorruptObjectException(
                failure.getKey(), failure.getProblem(), failure.getUnreadable()));
  }

  public void recordFailure(String incarnation, CorruptObjectException corruption) {
    RecoveryFailure failure =
        RecoveryFailure.newBuilder()
            .setIncarnation(incarnation)
            .setKey(corruption.getKey())
            .setProblem(corruption.getProblem())
            .setUnreadable(corruption.isUnreadable())
            .build();
    if (ownFailures.put(incarnation, failure) == null) {
      logger.error("Cannot recover incarnation {}: {}", incarnation, corruption.getMessage());
      statuses.announceChange();
    }
  }

  public void clearFailure(String incarnation) {
    ownFailures.remove(incarnation);
  }

  private void recordPeerFailures(Member member) {
    if (member.getStatus().getRecoveryFailuresCount() > 0 && membership.isCurrent(member)) {
      peerFailures.put(member.getIncarnation(), member.getStatus().getRecoveryFailuresList());
    } else {
      peerFailures.remove(member.getIncarnation());
    }
  }
}
