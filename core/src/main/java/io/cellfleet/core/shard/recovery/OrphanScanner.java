package io.cellfleet.core.shard.recovery;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.RouteRepair;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the routes that lead to no live owner, and decides when this node resolves them.
 *
 * <p>Every node sees the same orphans. Each waits in proportion to its rendezvous rank for the
 * shard, so a failed node's shards spread over the fleet at about one read and one write each,
 * however many requests wait for them.
 */
public final class OrphanScanner implements RouteRepair {
  private static final Logger logger = LoggerFactory.getLogger(OrphanScanner.class);

  private static final Duration SCAN_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_SCAN_INTERVAL = Duration.ofMillis(20);
  private static final Duration CLAIM_DELAY_PER_RANK = Duration.ofMillis(1_200);

  /**
   * {@code rankClockNanos} runs slower by {@code orphanCount} divided by this value, because each
   * further rank that becomes due costs one read per orphan.
   */
  private static final int ORPHANS_PER_DELAY = 256;

  /** A shard with a waiting request is resolved after at most the delay of this rank. */
  private static final int MAX_REQUESTED_RANK = 3;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration UNREADABLE_RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration DAMAGE_RETRY_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_CONCURRENT_RESOLUTIONS = 24;

  /**
   * While this many resolutions are running, {@link #computeDueRank} returns 0, so the node
   * resolves only shards for which it ranks first. That bounds duplicate work when all nodes are
   * behind, as after a cold start.
   */
  private static final int MAX_CONCURRENT_FALLBACKS = 6;

  /** More orphans than this come from a fleet of several nodes, which may be starting too. */
  private static final int MAX_SINGLE_NODE_ORPHANS = 32;

  /**
   * With more than {@code MAX_SINGLE_NODE_ORPHANS} orphans, the first node to join waits this long
   * for peers before it claims unowned shards.
   */
  private static final Duration PEER_DISCOVERY_TIMEOUT = Duration.ofSeconds(1);

  /** After its join, a node waits this long for joining peers before it claims in their place. */
  private static final Duration PEER_JOIN_TIMEOUT = Duration.ofSeconds(4);

  /**
   * While more recoveries are pending than this, and than a tenth of the peers, a record of unknown
   * owner probably names one of those incarnations, and would have to be read again after its
   * recovery.
   */
  private static final int MAX_PENDING_RECOVERIES = 8;

  /**
   * After its join, a node waits for {@code MAX_PENDING_RECOVERIES} for at most this long, or
   * longer in a large fleet.
   */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(10);

  /** The progress on one route. A newer route of the shard starts afresh. */
  private static final class Orphan {
    /** By {@code rankClockNanos}. */
    final long sinceNanos;

    long attemptNanos;
    boolean requested;

    /** The peers that ranked before this node at the last ranking, as far as it went. */
    List<Member> outranking = List.of();

    @Nullable CorruptObjectException failure;

    Orphan(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private final TaskScope scope;
  private final RouteTable routes;
  private final Membership membership;
  private final OwnedShards shards;
  private final ShardClaimer claimer;
  private final FailureDetector detector;
  private final StatusExchange statuses;
  private final CoalescingTask scanTask;
  private Map<Route, Orphan> orphans = new LinkedHashMap<>();
  private final Set<ShardId> resolvingShards = new HashSet<>();
  private long orphanCount;
  private long startNanos;
  private boolean awaitsRecoveries;

  /**
   * The clock of the ranks' delays. Time that passed while there were many orphans never counts in
   * full, or all ranks would become due for the last ones together.
   */
  private long rankClockNanos;

  private long scanNanos;

  /**
   * When this node last saw a joining peer within {@link #PEER_JOIN_TIMEOUT}, by {@code
   * rankClockNanos}.
   */
  private long peerJoinNanos;

  OrphanScanner(
      TaskScope scope,
      RouteTable routes,
      Membership membership,
      OwnedShards shards,
      ShardClaimer claimer,
      FailureDetector detector,
      StatusExchange statuses) {
    this.statuses = statuses;
    this.scope = scope;
    this.routes = routes;
    this.membership = membership;
    this.shards = shards;
    this.claimer = claimer;
    this.detector = detector;
    this.scanTask =
        new CoalescingTask(
            scope, () -> membership.scaleInterval(MIN_SCAN_INTERVAL), this::scanRoutes);
  }

  public void startTimers() {
    startNanos = scope.readNanos();
    scanNanos = startNanos;
    membership.addListener(_ -> scanTask.requestRun());
    scope.repeat(SCAN_INTERVAL, this::scanRoutes);
    scanRoutes();
  }

  /** Returns the number of shards that have no owner yet, unrecoverable ones aside. */
  public long countOrphans() {
    return orphanCount;
  }

  /**
   * Returns this node's route for {@code attempt}, which it cannot run. If that route's generation
   * is not above the attempt's, the redirect cannot help, so this also starts a read of the
   * ownership record.
   */
  public Route findRedirect(ForwardRequest attempt) {
    Route route = routes.findRoute(attempt.getCellHash());
    if (route.getGeneration() <= attempt.getGeneration()) {
      reportStaleRoute(route);
    }
    return route;
  }

  @Override
  public Optional<CorruptObjectException> reportWaitingRequest(Route route) {
    statuses.refreshStatus(route.getOwner());
    Orphan orphan = orphans.get(route);
    if (orphan == null) {
      return Optional.empty();
    }
    orphan.requested = true;
    return Optional.ofNullable(orphan.failure);
  }

  @Override
  public void reportStaleRoute(Route route) {
    ShardId shard = ShardId.of(route);
    if (resolvingShards.size() < MAX_CONCURRENT_RESOLUTIONS && resolvingShards.add(shard)) {
      scope.spawn(
          CorruptObjectException.recoverWith(
                  claimer.resolveShard(shard), _ -> claimer.discoverShards())
              .thenCompose(_ -> scope.sleep(RETRY_INTERVAL))
              .thenRun(() -> resolvingShards.remove(shard)));
    }
  }

  private void scanRoutes() {
    long nowNanos = scope.readNanos();
    rankClockNanos += (nowNanos - scanNanos) / Math.max(1, orphanCount / ORPHANS_PER_DELAY);
    scanNanos = nowNanos;
    Set<String> absentOwners =
        routes.getOwners().stream().filter(this::isAbsent).collect(Collectors.toSet());
    boolean allOwnRoutesServed =
        routes.getShare(membership.getOwnIncarnation()) <= shards.getShare();
    List<Route> orphaned =
        absentOwners.isEmpty() && allOwnRoutesServed && routes.getUnownedShare() == 0
            ? List.of()
            : routes.getRoutes().stream()
                .filter(route ->
                    ShardOwner.of(route) instanceof ShardOwner.None
                        || absentOwners.contains(route.getOwner())
                        || isOwnedButNotServed(route))
                .toList();
    Map<Route, Orphan> previous = orphans;
    orphans = LinkedHashMap.newLinkedHashMap(orphaned.size());
    for (Route route : orphaned) {
      orphans.put(
          route, requireNonNullElseGet(previous.get(route), () -> new Orphan(rankClockNanos)));
    }
    orphanCount = orphans.values().stream().filter(orphan -> orphan.failure == null).count();
    if (!scope.hasElapsed(startNanos, PEER_JOIN_TIMEOUT)
        && membership.getMembers().stream().anyMatch(Member::isJoining)) {
      peerJoinNanos = rankClockNanos;
    }
    awaitsRecoveries =
        !scope.hasElapsed(startNanos, membership.scaleInterval(RECOVERY_TIMEOUT))
            && detector.countPendingRecoveries()
                > Math.max(MAX_PENDING_RECOVERIES, membership.getMembers().size() / 10);
    resolveDueOrphans(/* requested= */ true);
    resolveDueOrphans(/* requested= */ false);
  }

  private void resolveDueOrphans(boolean requested) {
    orphans.forEach((route, orphan) -> {
      if (orphan.requested == requested) {
        resolveIfDue(route, orphan);
      }
    });
  }

  /**
   * Returns whether the records that name {@code owner} should be read. A fenced one is recovered
   * first.
   */
  private boolean isAbsent(String owner) {
    if (owner.equals(membership.getOwnIncarnation())) {
      return false;
    }
    Member member = membership.findMember(owner);
    return detector.findFailure(owner).isPresent()
        || (member != null
            ? !member.isReachable() && member.getLease().getIsolated()
            : membership
                .findEndedLease(owner)
                .filter(lease -> lease.getState() == LeaseState.FENCED)
                .isEmpty());
  }

  /**
   * Returns whether {@code route} names this incarnation, which has not activated the shard. That
   * happens if the source of a handoff fails after writing the record and before sending the
   * completion.
   */
  private boolean isOwnedButNotServed(Route route) {
    return route.getOwner().equals(membership.getOwnIncarnation())
        && shards.findShard(ShardId.of(route).getStartHash()) == null;
  }

  private void resolveIfDue(Route route, Orphan orphan) {
    ShardId shard = ShardId.of(route);
    if (resolvingShards.size() >= MAX_CONCURRENT_RESOLUTIONS
        || resolvingShards.contains(shard)
        || !scope.hasElapsed(orphan.attemptNanos, getRetryInterval(orphan))) {
      return;
    }
    // No node can claim the shard of an owner whose recovery has failed, so skip the rank delay and
    // give the waiting request its error at once.
    boolean awaitsError = orphan.requested && detector.findFailure(route.getOwner()).isPresent();
    if (!isOwnedButNotServed(route) && !awaitsError && !hasRankDelayElapsed(route, orphan)) {
      return;
    }
    resolvingShards.add(shard);
    CompletableFuture<Void> resolution =
        claimer
            .resolveShard(shard)
            .thenRun(() -> orphan.failure = detector.findFailure(route.getOwner()).orElse(null));
    scope.spawn(
        CorruptObjectException.recoverWith(
                resolution, corruption -> recordFailure(shard, orphan, corruption))
            .thenRun(() -> {
              orphan.attemptNanos = scope.readNanos();
              resolvingShards.remove(shard);
              scanTask.requestRun();
            }));
  }

  private static Duration getRetryInterval(Orphan orphan) {
    if (orphan.failure == null) {
      return RETRY_INTERVAL;
    }
    return orphan.failure.isUnreadable() ? UNREADABLE_RETRY_INTERVAL : DAMAGE_RETRY_INTERVAL;
  }

  private boolean hasRankDelayElapsed(Route route, Orphan orphan) {
    if (orphan.requested && computeDueRank(orphan.sinceNanos) >= MAX_REQUESTED_RANK) {
      return true;
    }
    if (ShardOwner.of(route) instanceof ShardOwner.Assigned) {
      return hasDueRank(route, orphan, Member::isAcceptingShards, orphan.sinceNanos);
    }
    // The first node of a cold start would otherwise claim everything, and then be overloaded.
    boolean expectsPeers =
        orphanCount > MAX_SINGLE_NODE_ORPHANS
            && !scope.hasElapsed(startNanos, PEER_DISCOVERY_TIMEOUT)
            && membership.getMembers().stream().noneMatch(Member::isAcceptingShards);
    return !expectsPeers
        && !awaitsRecoveries
        && hasDueRank(
            route,
            orphan,
            member -> member.isAcceptingShards() || member.isJoining(),
            Math.max(orphan.sinceNanos, peerJoinNanos));
  }

  /** Ranks an orphan again only if the peers that preceded this node no longer suffice. */
  private boolean hasDueRank(
      Route route, Orphan orphan, Predicate<Member> isCandidate, long sinceNanos) {
    int dueRank = computeDueRank(sinceNanos);
    if (orphan.outranking.size() <= dueRank || !areCandidates(orphan.outranking, isCandidate)) {
      orphan.outranking = membership.listOutranking(route.getShard(), isCandidate, dueRank + 1);
    }
    return orphan.outranking.size() <= dueRank;
  }

  private boolean areCandidates(List<Member> members, Predicate<Member> isCandidate) {
    for (Member member : members) {
      if (!isCandidate.test(member) || !membership.isCurrent(member)) {
        return false;
      }
    }
    return true;
  }

  private int computeDueRank(long sinceNanos) {
    return resolvingShards.size() >= MAX_CONCURRENT_FALLBACKS
        ? 0
        : (int) ((rankClockNanos - sinceNanos) / CLAIM_DELAY_PER_RANK.toNanos());
  }

  /**
   * If the damaged record is that of a split shard, a listing finds its children and replaces the
   * route.
   */
  private CompletableFuture<Void> recordFailure(
      ShardId shard, Orphan orphan, CorruptObjectException corruption) {
    logger.error("Cannot resolve shard {}: {}", shard, corruption.getMessage());
    CompletableFuture<Void> listed =
        OwnershipStore.isRecordKey(corruption.getKey())
            ? claimer.discoverShards()
            : completedFuture(null);
    return listed.thenRun(() -> orphan.failure = corruption);
  }
}
