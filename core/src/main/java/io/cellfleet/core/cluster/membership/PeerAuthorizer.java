package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.PeerRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a caller uses this node's bucket, and not a copy of it.
 *
 * <p>A copy holds the original's leases with their addresses and secrets, so one secret proves
 * nothing. Two nodes share a bucket if each knows the secret of the other's lease, because the
 * lease of a node on the copy is not in the original. The transport has checked that a caller knows
 * this node's secret, and this class looks for the caller's lease. {@link PeerClient} obtains the
 * same proof before it calls a peer. If the two buckets are synchronized, both leases are in both.
 * So a caller counts as proven only with its first request after the {@link BucketChallenger}.
 *
 * <p>Invariant: leases and introduction keys pass only between proven peers. A caller that has this
 * node's introduction key therefore costs no read of the bucket.
 */
public final class PeerAuthorizer {
  private static final Logger logger = LoggerFactory.getLogger(PeerAuthorizer.class);

  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  private final TaskScope scope;
  private final Membership membership;
  private final FleetDiscovery discovery;
  private long warningNanos;

  public PeerAuthorizer(TaskScope scope, Membership membership, FleetDiscovery discovery) {
    this.discovery = discovery;
    this.scope = scope;
    this.membership = membership;
  }

  /** Returns whether {@code request} may be served. */
  public CompletableFuture<Boolean> authorizeRequest(PeerRequest request) {
    if (request.hasSenderLease() && request.getIntroductionKey() == membership.introductionKey) {
      membership.addUnknownLease(request.getSenderLease());
    }
    String sender = request.getSender();
    return discovery
        .discoverCaller(sender)
        .thenApply(_ -> recordProof(sender, isProofRequest(request)));
  }

  private static boolean isProofRequest(PeerRequest request) {
    return request.hasBucketChallenge()
        || request.getLeaseQuery().getIncarnationsList().equals(List.of(request.getSender()));
  }

  private boolean recordProof(String sender, boolean proofRequest) {
    Member member = membership.findMember(sender);
    if (member != null) {
      member.proven |= !proofRequest && !member.foreign;
      return proofRequest || !member.foreign;
    }
    if (membership.findEndedLease(sender).filter(membership::isExcluded).isPresent()) {
      return false;
    }
    boolean known = membership.isKnown(sender);
    if (!known && scope.hasElapsed(warningNanos, WARNING_INTERVAL)) {
      warningNanos = scope.readNanos();
      logger.warn(
          "Refusing incarnation {}, which has no lease in this bucket; it may run on a copy, or run an older release",
          sender);
    }
    return known;
  }
}
