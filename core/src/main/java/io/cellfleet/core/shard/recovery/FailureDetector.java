package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.time.DualClockTimer;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.health.PeerObserver;
import io.cellfleet.core.cluster.health.QuorumMonitor;
import io.cellfleet.core.cluster.membership.FleetDiscovery;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.RecoveryFailures;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Polls the lease of each peer that does not answer or renew, until it does again or has been
 * recovered.
 *
 * <p>A peer is fenced when its lease has expired, when this node and a second one both find its
 * process gone, or when it declares itself cut off and this node reaches a majority ({@link
 * QuorumMonitor}). A false suspicion costs only time, but no rule lets one node with a racing clock
 * or a broken network fence healthy peers: expiry also needs the store's date to agree, and is not
 * counted while this node has trouble with the store itself.
 *
 * <p>A node polls in inverse proportion to its rendezvous rank for the suspect, so the fleet's
 * reads grow with the logarithm of its size. It polls nothing while it knows only part of a large
 * fleet, because every joining node would then rank first for the same suspects.
 */
public final class FailureDetector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration SLOW_POLL = Duration.ofSeconds(2);

  /**
   * While the store is slow, a late renewal is likely and a needless recovery would slow it
   * further.
   */
  private static final Duration CONGESTED_TTL = LeaseKeeper.TTL.multipliedBy(2);

  /** While the store loses requests, several renewals of a healthy node can time out in a row. */
  private static final Duration PARTIAL_OUTAGE_TTL = LeaseKeeper.TTL.multipliedBy(5);

  /** One missed renewal confirms that a process is gone, if no other node can. */
  private static final Duration GONE_TTL = Duration.ofMillis(1_500);

  /**
   * A node waits this long per rendezvous rank before it recovers a fenced lease, so that the nodes
   * ranked before it can do so first.
   */
  private static final Duration RECOVERY_DELAY_PER_RANK = Duration.ofSeconds(2);

  private static final Duration THROTTLED_RECOVERY_DELAY_PER_RANK = Duration.ofSeconds(15);

  /** With more suspects than this, later ranks poll proportionally less often. */
  private static final int MAX_FULL_RATE_WATCHES = 4;

  /**
   * Like {@code MAX_FULL_RATE_WATCHES}, for the node of rank 2, which takes over if the node of
   * rank 1 has failed too.
   */
  private static final int MAX_SECOND_RANK_WATCHES = 32;

  /** Ranks above this one are unlikely to be needed, and check less often whether they are. */
  private static final int MAX_RANK_FACTOR = 8;

  /**
   * Bounds how long a node that has missed the announcement of a recovery goes without noticing.
   */
  private static final int MAX_POLL_FACTOR = 100;

  /** With more suspects than this, requests reveal them to every node, so none is alerted. */
  private static final int MAX_ALERTING_WATCHES = 4;

  /**
   * Bounds the reads of a node that suspects most of its peers. A poll lasts until the end of the
   * recovery that it starts.
   */
  private static final int MAX_CONCURRENT_POLLS = 16;

  /** What this node has seen of one suspect's lease. */
  private static final class Watch {
    final String incarnation;
    String etag = "";
    DualClockTimer sinceChange;
    long pollNanos;
    boolean knownDead;

    /** The suspect's {@link Member#getAnswerEpoch} at the start of the previous poll. */
    long answerEpoch = -1;

    /** Whether the lease changed between the last two polls, with no answer since the first. */
    boolean renewedWhileSilent;

    Watch(String incarnation, DualClockTimer sinceChange) {
      this.incarnation = incarnation;
      this.sinceChange = sinceChange;
      this.pollNanos = sinceChange.getStartNanos();
    }
  }

  private final TaskScope scope;
  private final StoreClock clock;
  private final Bucket bucket;
  private final LeaseKeeper ownLease;
  private final Membership membership;
  private final FleetDiscovery discovery;
  private final PeerObserver observer;
  private final QuorumMonitor quorum;
  private final StatusExchange statuses;
  private final Lifecycle lifecycle;
  private final LogRecovery recovery;
  private final RecoveryFailures failures;
  private final Map<String, Watch> watches = new LinkedHashMap<>();
  private int pollCount;

  FailureDetector(
      TaskScope scope,
      StoreClock clock,
      Bucket bucket,
      LeaseKeeper ownLease,
      ClusterSubsystem cluster,
      LogRecovery recovery,
      Lifecycle lifecycle) {
    this.scope = scope;
    this.clock = clock;
    this.bucket = bucket;
    this.ownLease = ownLease;
    this.membership = cluster.membership;
    this.discovery = cluster.discovery;
    this.observer = cluster.observer;
    this.quorum = cluster.quorum;
    this.statuses = cluster.statuses;
    this.lifecycle = lifecycle;
    this.recovery = recovery;
    this.failures = cluster.recoveryFailures;
    membership.addListener(incarnation -> {
      if (needsWatch(incarnation)) {

        startWatch(incarnation);
      }
    });
  }

  /** Returns the incarnations that are unreachable or being recovered, unrecoverable ones aside. */
  public List<String> listSuspects() {
    return watches.keySet().stream()
        .filter(incarnation -> needsWatch(incarnation) && !failures.hasOwnFailure(incarnation))
        .toList();
  }

  /** Returns the number of suspects that are gone or fenced, and whose recovery can succeed. */
  long countPendingRecoveries() {
    return watches.keySet().stream()
        .filter(incarnation -> needsWatch(incarnation) && !failures.hasFailure(incarnation))
        .map(membership::findMember)
        .filter(member -> member == null || member.isGone())
        .count();
  }

  /** Fences an earlier incarnation of this process, which needs no further evidence. */
  public void fencePredecessor(String incarnation) {
    startWatch(incarnation).knownDead = true;
  }

  /** Returns the damage that prevents the recovery of {@code incarnation}, if any. */
  Optional<CorruptObjectException> findFailure(String incarnation) {
    return watches.containsKey(incarnation) ? failures.findFailure(incarnation) : Optional.empty();
  }

  private boolean needsWatch(String incarnation) {
    Member member = membership.findMember(incarnation);
    return member != null
        ? !isHealthy(member)
        : membership
            .findEndedLease(incarnation)
            .filter(lease -> lease.getState() == LeaseState.FENCED)
            .isPresent();
  }

  private boolean isHealthy(Member member) {
    return member.isResponsive() && !member.isStalled();
  }

  private Watch startWatch(String incarnation) {
    return watches.computeIfAbsent(
        incarnation,
        _ -> {
          var watch = new Watch(incarnation, new DualClockTimer(scope, clock));
          scope.schedule(
              Duration.ZERO,
              () -> {
                alertFirstRank(watch);
                pollIfDue(watch);
              });
          return watch;
        });
  }

  /**
   * Asks the healthy peer that ranks first for the suspect to observe it. In an idle fleet, this
   * node may be the only one that has called the suspect and noticed the failure.
   */
  private void alertFirstRank(Watch watch) {
    if (membership.findMember(watch.incarnation) != null
        && watches.size() <= MAX_ALERTING_WATCHES) {
      membership.listMembers(this::isHealthy).stream()
          .max(
              Comparator.comparingLong(member ->
                  Membership.computeScore(watch.incarnation.hashCode(), member.getIncarnation())))
          .ifPresent(peer -> scope.spawn(observer.requestProcessCheck(peer, watch.incarnation)));
    }
  }

  private int getRankFactor(Watch watch) {
    return getOneBasedRank(watch, MAX_RANK_FACTOR);
  }

  /**
   * Returns at most {@code limit}, which must be at least 2. A low limit makes this much cheaper.
   */
  private int getOneBasedRank(Watch watch, int limit) {
    return 1 + membership.computeRank(watch.incarnation.hashCode(), this::isHealthy, limit - 1);
  }

  private void pollIfDue(Watch watch) {
    if (!needsWatch(watch.incarnation)) {
      watches.remove(watch.incarnation);
      failures.clearFailure(watch.incarnation);
      return;
    }
    Member suspect = membership.findMember(watch.incarnation);
    // Only a status ends a stall. While this node cannot renew either, the store is probably down.
    if (suspect != null
        && suspect.isStalled()
        && ownLease.isRenewedWithin(LeaseKeeper.OVERDUE_AGE)) {
      statuses.refreshStatus(watch.incarnation);
    }
    Duration intervalPerRank =
        POLL_INTERVAL.multipliedBy(Math.max(1L, watches.size() / MAX_FULL_RATE_WATCHES));
    long dueRank = (scope.readNanos() - watch.pollNanos) / intervalPerRank.toNanos();
    int rank =
        watch.knownDead
            ? 1
            : getOneBasedRank(watch, Math.clamp(dueRank + 1, MAX_RANK_FACTOR + 1, MAX_POLL_FACTOR));
    boolean due =
        rank <= 2
            ? scope.hasElapsed(
                watch.pollNanos,
                POLL_INTERVAL.multipliedBy(
                    (rank - 1L) * (watches.size() / MAX_SECOND_RANK_WATCHES)))
            : rank <= dueRank;
    // The poll of a peer that is gone only serves to start a recovery.
    boolean deferred =
        pollCount >= MAX_CONCURRENT_POLLS
            || discovery.isViewPartial()
            || isRecoveredByPeer(watch)
            || delaysRetirement(watch)
            || (suspect != null && suspect.isGone() && recovery.isSaturated());
    CompletableFuture<Void> poll = due && !deferred ? pollLease(watch) : completedFuture(null);
    scope.spawn(
        poll.thenRun(() ->
            scope.schedule(
                scope.addJitter(
                    rank <= MAX_RANK_FACTOR
                        ? POLL_INTERVAL
                        : membership.scaleInterval(POLL_INTERVAL)),
                () -> pollIfDue(watch))));
  }

  /** A node retires only between recoveries, and the attempts of several that fail can overlap. */
  private boolean delaysRetirement(Watch watch) {
    return lifecycle.isRetiring() && failures.hasOwnFailure(watch.incarnation);
  }

  /**
   * The fencer announces the end of its recovery, so polls are needed only in case that it fails.
   */
  private boolean isRecoveredByPeer(Watch watch) {
    return watches.size() > MAX_FULL_RATE_WATCHES
        && !scope.hasElapsed(watch.pollNanos, RECOVERY_DELAY_PER_RANK)
        && membership
            .findEndedLease(watch.incarnation)
            .filter(lease -> !hasFencerEnded(lease))
            .isPresent();
  }

  private CompletableFuture<Void> pollLease(Watch watch) {
    long startNanos = scope.readNanos();
    watch.pollNanos = startNanos;
    pollCount++;
    long answerEpoch = getAnswerEpoch(watch);
    CompletableFuture<Void> step =
        membership
            .refreshLease(
                watch.incarnation,
                watches.size() > MAX_SECOND_RANK_WATCHES ? Priority.RECOVERY : Priority.OWNERSHIP)
            .thenCompose(lease -> {
              watch.renewedWhileSilent =
                  watch.answerEpoch == getAnswerEpoch(watch) && !lease.etag().equals(watch.etag);
              watch.answerEpoch = answerEpoch;
              if (!lease.etag().equals(watch.etag)
                  || (lease.value().getState() == LeaseState.LIVE
                      && scope.hasElapsed(startNanos, SLOW_POLL))) {
                watch.etag = lease.etag();
                watch.sinceChange = new DualClockTimer(scope, clock);
                failures.clearFailure(watch.incarnation);
              }
              return actOnLease(watch, lease);
            });
    return CorruptObjectException.recoverWith(
        step.whenComplete((_, _) -> pollCount--),
        corruption -> {
          failures.recordFailure(watch.incarnation, corruption);
          return scope.sleep(RECOVERY_DELAY_PER_RANK.multipliedBy(getRankFactor(watch)));
        });
  }

  private long getAnswerEpoch(Watch watch) {
    Member suspect = membership.findMember(watch.incarnation);
    return suspect == null ? 0 : suspect.getAnswerEpoch();
  }

  /** The suspect goes on renewing, so the fence must not depend on this version of its lease. */
  private CompletableFuture<Void> fenceCutOffPeer(Member suspect, Versioned<Lease> lease) {
    long answerEpoch = suspect.getAnswerEpoch();
    return quorum
        .confirmMajority(suspect)
        .thenCompose(confirmed ->
            confirmed && suspect.getAnswerEpoch() == answerEpoch
                ? recovery.takeOver(recovery.prepareTakeover(lease), "it is cut off from its peers")
                : completedFuture(null));
  }

  private CompletableFuture<Void> actOnLease(Watch watch, Versioned<Lease> lease) {
    Member suspect = membership.findMember(watch.incarnation);
    if (suspect != null
        && !suspect.isResponsive()
        && lease.value().getCutOff()
        && watch.renewedWhileSilent
        && lifecycle.isReady()) {
      return fenceCutOffPeer(suspect, lease);
    }
    return switch (lease.value().getState()) {
      case LIVE ->
          confirmFailure(watch, lease.value())
              .thenCompose(reason ->
                  reason.isPresent()
                      ? recovery.fenceAndRecover(lease, reason.get())
                      : completedFuture(null));
      case FENCED ->
          scope.hasElapsed(
                  watch.sinceChange.getStartNanos(),
                  (bucket.isReadThrottled()
                          ? THROTTLED_RECOVERY_DELAY_PER_RANK
                          : RECOVERY_DELAY_PER_RANK)
                      .multipliedBy(
                          getOneBasedRank(watch, Integer.MAX_VALUE)
                              - (hasFencerEnded(lease.value()) ? 1L : 0L)))
              ? recovery.recoverIncarnation(lease)
              : completedFuture(null);
      case RECOVERED, RETIRED, UNRECOGNIZED -> completedFuture(null);
    };
  }

  private boolean hasFencerEnded(Lease fenced) {
    return membership.findEndedLease(fenced.getFencedBy()).isPresent();
  }

  /** A stalled peer's statuses have already shown its lease unchanged for {@code OVERDUE_AGE}. */
  private Duration computeExpiryDelay(Member suspect) {
    if (suspect.isGone()) {
      return bucket.isCongested() ? LeaseKeeper.TTL : GONE_TTL;
    }
    if (suspect.isResponsive() && observer.hasRecentStoreFailure()) {
      return PARTIAL_OUTAGE_TTL;
    }
    if (!bucket.isCongested()) {
      return LeaseKeeper.TTL;
    }
    return suspect.isStalled() ? CONGESTED_TTL.minus(LeaseKeeper.OVERDUE_AGE) : CONGESTED_TTL;
  }

  /** Returns the reason to fence the suspect now, if there is one. */
  private CompletableFuture<Optional<String>> confirmFailure(Watch watch, Lease lease) {
    if (recovery.isSaturated()) {
      return completedFuture(Optional.empty());
    }
    Member suspect = membership.findMember(watch.incarnation);
    if (suspect == null) {
      // An operator has repaired the lease with the latest version that its node wrote.
      return completedFuture(
          membership
              .findEndedLease(watch.incarnation)
              .map(_ -> "its lease is live again after a fence"));
    }
    if (watch.knownDead) {
      return completedFuture(Optional.of("this node has succeeded it"));
    }
    if (ownLease.isRenewingPromptly()
        && watch.sinceChange.hasElapsed(
            computeExpiryDelay(suspect).plusMillis(lease.getExtensionMillis()))) {
      return completedFuture(Optional.of("its lease has expired"));
    }
    List<Member> others = membership.listMembers(Member::isReachable);
    if (!suspect.isGone() || others.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    Member peer = others.get(scope.getRandom().nextInt(others.size()));
    return observer
        .requestProcessCheck(peer, watch.incarnation)
        .thenApply(gone ->
            gone ? Optional.of("its process is gone, as " + peer + " confirms") : Optional.empty());
  }
}
