package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.shard.memory.CellLoader;
import io.cellfleet.core.shard.ownership.RouteTable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Claims and loads shards before the node accepts requests, if many of them have no owner.
 * Otherwise every request would be retried until then, and the retries would take the CPU time that
 * the restore needs. A node waits for its peers too, because it would forward that traffic to them.
 */
public final class ColdStart {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final double MIN_UNSERVED_SHARE = 0.25;

  private final TaskScope scope;
  private final Membership membership;
  private final StatusExchange statuses;
  private final RouteTable routes;
  private final CellLoader loader;
  private boolean restoring;
  private boolean inProgress;

  public ColdStart(
      TaskScope scope,
      Membership membership,
      StatusExchange statuses,
      RouteTable routes,
      CellLoader loader) {
    this.scope = scope;
    this.membership = membership;
    this.statuses = statuses;
    this.routes = routes;
    this.loader = loader;
  }

  /** Returns whether this node still has shards to claim or to load. */
  public boolean isRestoring() {
    return restoring;
  }

  /** Returns whether this node is restoring, or waiting for a peer that is. */
  public boolean isInProgress() {
    return inProgress;
  }

  /** Completes when the fleet is restored, {@code cancelled} is true or the timeout has passed. */
  public CompletableFuture<Void> restoreShards(BooleanSupplier cancelled) {
    if (computeUnservedShare() < MIN_UNSERVED_SHARE && !hasRestoringPeer()) {
      return completedFuture(null);
    }
    inProgress = true;
    long startNanos = scope.readNanos();
    return scope.waitUntil(() -> {
      boolean mayWait = !cancelled.getAsBoolean() && !hasTimedOut(startNanos);
      setRestoring(mayWait && (loader.prefetchAllShards() || computeUnservedShare() > 0));
      inProgress = restoring || (mayWait && hasRestoringPeer());
      return !inProgress;
    });
  }

  /** A large fleet needs longer, and its nodes wait on for as long as many shards have no owner. */
  private boolean hasTimedOut(long startNanos) {
    return scope.hasElapsed(startNanos, membership.scaleInterval(TIMEOUT))
        || (scope.hasElapsed(startNanos, TIMEOUT) && computeUnservedShare() < MIN_UNSERVED_SHARE);
  }

  private void setRestoring(boolean value) {
    if (restoring != value) {
      restoring = value;
      statuses.announceChange();
    }
  }

  public boolean hasRestoringPeer() {
    return membership.listMembers(Member::isReachable).stream()
        .anyMatch(member -> member.getStatus().getRestoring());
  }

  private double computeUnservedShare() {
    return routes.getUnownedShare()
        + routes.getOwners().stream()
            .filter(owner -> {
              Member member = membership.findMember(owner);
              return member == null
                  ? !owner.equals(membership.getOwnIncarnation())
                  : !member.isReachable();
            })
            .mapToDouble(routes::getShare)
            .sum();
  }
}
