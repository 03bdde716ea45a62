package io.cellfleet.core.operations.version;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.Releases;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.shard.recovery.LogRecovery;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences and recovers each live incarnation that {@link Membership} excludes for its release. The
 * node's event loop owns each instance.
 */
final class OlderNodeFencer {
  private static final Logger logger = LoggerFactory.getLogger(OlderNodeFencer.class);

  /**
   * An older process cannot read the leases of a finalized fleet, so it calls no peer, and only a
   * listing finds it. It waits 8 s for owners before it reports readiness, so it is fenced earlier.
   */
  private static final Duration LISTING_INTERVAL = Duration.ofSeconds(3);

  private final TaskScope scope;
  private final Membership membership;
  private final LogRecovery recovery;
  private final Set<String> pendingIncarnations = new HashSet<>();

  OlderNodeFencer(TaskScope scope, Membership membership, LogRecovery recovery) {
    this.scope = scope;
    this.membership = membership;
    this.recovery = recovery;
    membership.addExclusionListener(this::fenceIncarnation);
  }

  void startTimers() {
    scope.repeatSequentially(
        LISTING_INTERVAL,
        () ->
            membership.isFinalizationKnown()
                    && membership.computeRank(0, Member::isAcceptingShards, 1) == 0
                ? membership.discoverListedIncarnations(Priority.GARBAGE_COLLECTION)
                : completedFuture(null));
  }

  private void fenceIncarnation(String incarnation) {
    if (!pendingIncarnations.add(incarnation)) {
      return;
    }
    CompletableFuture<Void> fenced =
        membership
            .refreshLease(incarnation, Priority.OWNERSHIP)
            .thenCompose(this::takeOverIfLive)
            // If another node has won the fence, its announcement may not reach this one.
            .thenCompose(_ ->
                Futures.discardResult(membership.refreshLease(incarnation, Priority.OWNERSHIP)));
    scope.spawn(
        CorruptObjectException.handleWith(
                fenced,
                corruption ->
                    logger.error(
                        "Cannot recover incarnation {}: {}", incarnation, corruption.getMessage()))
            .thenRun(() -> pendingIncarnations.remove(incarnation)));
  }

  private CompletableFuture<Void> takeOverIfLive(Versioned<Lease> lease) {
    if (lease.value().getState() != LeaseState.LIVE) {
      return completedFuture(null);
    }
    return recovery.takeOver(
        recovery.prepareTakeover(lease),
        Releases.isUnsupported(lease.value())
            ? "its release of cellfleet is older than " + Releases.PREVIOUS_RELEASE
            : "it runs release %s of cellfleet, and the cluster version is finalized"
                .formatted(Releases.PREVIOUS_RELEASE));
  }
}
