package io.cellfleet.core.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.lease.LeaseKeeper;
import io.cellfleet.core.membership.CapacityWeight;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.membership.PeerClient;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a healthy peer in this incarnation's lease as its witness.
 *
 * <p>Invariant: a check needs every witness that a fenced version of the lease could name. From
 * when a change is sent until it is confirmed, those are both the old and the new one.
 */
public final class WitnessSelector {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** Lets a new witness finish its first poll, so that no read falls back to the bucket. */
  private static final Duration FIRST_POLL_DELAY = Duration.ofMillis(200);

  private final TaskScope scope;
  private final StoreClock clock;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final PeerClient peers;
  private List<Member> requiredWitnesses = List.of();

  public WitnessSelector(
      TaskScope scope,
      StoreClock clock,
      LeaseKeeper lease,
      Membership membership,
      PeerClient peers) {
    this.scope = scope;
    this.clock = clock;
    this.lease = lease;
    this.membership = membership;
    this.peers = peers;
  }

  /** Completes after the first choice. */
  public CompletableFuture<Void> startSelecting() {
    return updateSelection()
        .thenRun(() -> scope.repeatSequentially(CHECK_INTERVAL, this::updateSelection));
  }

  /** Returns the peers that must all confirm a check. If there is none, only the bucket can. */
  List<Member> getRequiredWitnesses() {
    return requiredWitnesses;
  }

  CompletableFuture<Boolean> askWitness(Member witness) {
    return peers
        .sendControl(witness, PeerRequest.newBuilder().setConfirmOwner(true))
        .thenApply(PeerResponse::getConfirmed);
  }

  private CompletableFuture<Void> updateSelection() {
    boolean hasWitness = requiredWitnesses.stream().anyMatch(this::isEligible);
    if (hasWitness && isQualified(requiredWitnesses.getFirst())) {
      return completedFuture(null);
    }
    Comparator<Member> preference =
        CapacityWeight.compareForRoles((Member member) -> member.computeWeight(clock))
            .thenComparingLong(member ->
                Membership.computeScore(
                    lease.getIncarnation().hashCode(), member.getIncarnation()));
    return membership.getMembers().stream()
        .filter(this::isEligible)
        .min(preference)
        .filter(best -> !hasWitness || isQualified(best))
        .map(this::changeWitness)
        .orElseGet(() -> completedFuture(null));
  }

  private CompletableFuture<Void> changeWitness(Member witness) {
    return askWitness(witness)
        .thenCompose(_ ->
            requiredWitnesses.isEmpty() ? completedFuture(null) : scope.sleep(FIRST_POLL_DELAY))
        .thenCompose(_ -> {
          // A recovery from a lease without a witness revokes nothing, so the first one counts only
          // once it is published.
          if (!requiredWitnesses.isEmpty()) {
            requiredWitnesses = List.of(requiredWitnesses.getFirst(), witness);
          }
          return lease.updateLeaseNow(
              draft -> draft.clearWitnesses().addWitnesses(witness.getIncarnation()));
        })
        .thenRun(() -> requiredWitnesses = List.of(witness));
  }

  private boolean isQualified(Member member) {
    return CapacityWeight.qualifiesForRoles(member.computeWeight(clock));
  }

  /**
   * Processes on one machine share a clock, which stops for all of them when the machine is
   * suspended.
   */
  private boolean isEligible(Member member) {
    String machineId = lease.getPublishedLease().getMachineId();
    String peerMachineId = member.getLease().getMachineId();
    boolean independentClock =
        machineId.isEmpty()
            ? peerMachineId.isEmpty()
            : !peerMachineId.isEmpty() && !peerMachineId.equals(machineId);
    return independentClock
        && member.isAcceptingShards()
        && membership.findMember(member.getIncarnation()) != null;
  }
}
