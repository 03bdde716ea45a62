package io.cellfleet.core.shard.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.DualClockTimer;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.Lease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Stops a fenced incarnation from confirming reads. Every recovery does so before it publishes. */
public final class ReadRevocation {
  /** Twice a witness's grant period of 1,450 ms, so that the two clocks may differ in rate. */
  private static final Duration GRANT_WAIT = Duration.ofMillis(2_900);

  private final TaskScope scope;
  private final StoreClock clock;
  private final Membership membership;
  private final PeerClient peers;

  public ReadRevocation(
      TaskScope scope, StoreClock clock, Membership membership, PeerClient peers) {
    this.scope = scope;
    this.clock = clock;
    this.membership = membership;
    this.peers = peers;
  }

  /**
   * Completes once no check that the incarnation of {@code fencedLease} starts later can succeed.
   */
  public CompletableFuture<Void> revokeReads(Lease fencedLease) {
    var sinceFence = new DualClockTimer(scope, clock);
    return Futures.mapAll(
            fencedLease.getWitnessesList(), witness -> notifyWitness(witness, fencedLease))
        .thenCompose(notified ->
            notified.isEmpty() || notified.contains(true)
                ? completedFuture(null)
                : scope.waitUntil(() -> sinceFence.hasElapsed(GRANT_WAIT)));
  }

  private CompletableFuture<Boolean> notifyWitness(String witness, Lease fencedLease) {
    membership.observeLease(fencedLease);
    Member member = membership.findMember(witness);
    return member == null
        ? completedFuture(witness.equals(membership.getOwnIncarnation()))
        : peers.sendEndedLease(member, fencedLease);
  }
}
