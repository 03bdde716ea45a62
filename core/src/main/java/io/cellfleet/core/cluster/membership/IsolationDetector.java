package io.cellfleet.core.cluster.membership;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Detects that this node reaches the bucket but not the fleet. Its lease would stay live and its
 * shards unreachable, so it must give them up itself.
 *
 * <p>Every lease publishes how many peers its node reaches. A node is isolated while it reaches
 * less than half of its peers and one of the others reaches more than it does.
 */
public final class IsolationDetector {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Long enough for dead peers, whose leases still report their last counts, to be fenced. */
  private static final Duration MIN_DURATION = Duration.ofSeconds(7);

  /** Applies instead if this node reaches no peer, and one that reaches others is alive. */
  private static final Duration MIN_CONFIRMED_DURATION = Duration.ofSeconds(4);

  /**
   * A peer is alive once this node has seen this many versions of its lease. Two are not enough:
   * even for a dead peer it can see an outdated version and then the last one.
   */
  private static final int LIVE_LEASE_VERSION_COUNT = 3;

  private final TaskScope scope;
  private final StoreClock clock;
  private final Membership membership;
  private final LeaseKeeper lease;
  private final Predicate<String> unrecoverable;
  private final BooleanSupplier draining;

  /** The versions of each peer's lease that this node has seen while it reached no peer. */
  private final SetMultimap<String, Long> leaseWriteIds = HashMultimap.create();

  private long connectedNanos;
  private boolean isolated;
  private long isolationDateSeconds;

  /** {@code unrecoverable} accepts the incarnations whose recovery a damaged object prevents. */
  public IsolationDetector(
      TaskScope scope,
      StoreClock clock,
      Membership membership,
      LeaseKeeper lease,
      Predicate<String> unrecoverable,
      BooleanSupplier draining) {
    this.scope = scope;
    this.unrecoverable = unrecoverable;
    this.draining = draining;
    this.clock = clock;
    this.membership = membership;
    this.lease = lease;
    this.connectedNanos = scope.readNanos();
  }

  public void startTimers() {
    scope.repeat(CHECK_INTERVAL, this::checkConnectivity);
  }

  public boolean isIsolated() {
    return isolated;
  }

  /** Returns the store date at which this node was last isolated, or 0. */
  public long getIsolationDateSeconds() {
    return isolationDateSeconds;
  }

  /** Returns whether the condition for isolation holds now, for however short a time. */
  public boolean isCutOff() {
    int reachableCount = countReachablePeers();
    // A dead peer whose lease is damaged is never fenced, and its last count would stand for ever.
    List<Member> unreachable =
        membership.listMembers(
            member -> !member.isConnected() && !unrecoverable.test(member.getIncarnation()));
    return reachableCount < unreachable.size()
        && unreachable.stream().anyMatch(member -> member.getReachablePeerCount() > reachableCount);
  }

  /** Returns whether this node reaches at least half of its peers. */
  public boolean reachesMajority() {
    return 2 * countReachablePeers() >= membership.getMembers().size();
  }

  private int countReachablePeers() {
    return membership.listMembers(Member::isConnected).size();
  }

  private void checkConnectivity() {
    // During a store outage the counts in the leases are outdated, and no shard could move.
    if (!isCutOff() || !lease.isLive()) {
      connectedNanos = scope.readNanos();
    }
    recordLeaseVersions();
    isolated =
        scope.hasElapsed(
            connectedNanos, hasLiveConnectedPeer() ? MIN_CONFIRMED_DURATION : computeMinDuration());
    if (isolated) {
      isolationDateSeconds = clock.getDateSeconds();
    }
    // A draining node publishes 0, because it accepts no shards: a higher count could make a peer
    // consider itself isolated and release its own.
    int publishedCount = draining.getAsBoolean() ? 0 : countReachablePeers();
    var _ =
        lease.updateLease(
            draft -> draft.setReachablePeerCount(publishedCount).setIsolated(isolated));
    // The other side of a partition must read the new count well within MIN_DURATION.
    if (lease.isExtended() && !reachesMajority()) {
      var _ = lease.updateLeaseNow(_ -> {});
    }
  }

  /** The lease of a dead peer expires later by its extension. */
  private Duration computeMinDuration() {
    return MIN_DURATION.plusMillis(
        membership.getMembers().stream()
            .mapToInt(member -> member.getLease().getExtensionMillis())
            .max()
            .orElse(0));
  }

  private void recordLeaseVersions() {
    if (countReachablePeers() > 0) {
      leaseWriteIds.clear();
      return;
    }
    leaseWriteIds.keySet().removeIf(incarnation -> membership.findMember(incarnation) == null);
    for (Member member : membership.getMembers()) {
      Set<Long> writeIds = leaseWriteIds.get(member.getIncarnation());
      if (writeIds.size() < LIVE_LEASE_VERSION_COUNT) {
        writeIds.add(member.getLease().getWriteId());
      }
    }
  }

  private boolean hasLiveConnectedPeer() {
    return membership.getMembers().stream()
        .anyMatch(member ->
            member.getReachablePeerCount() > 0
                && leaseWriteIds.get(member.getIncarnation()).size() == LIVE_LEASE_VERSION_COUNT);
  }
}
