package io.cellfleet.core.placement;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.handoff.HandoffSender;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.HandoffOffer;
import io.cellfleet.core.proto.Move;
import io.cellfleet.core.routing.RouteTable;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Starts handoffs, and accounts for those in flight, for both the drainer and the balancer. */
public final class ShardMover {
  /** A shard is not given back to an incarnation that it left less than this long ago. */
  private static final Duration RETURN_INTERVAL = Duration.ofMinutes(6);

  private static final Duration REFUSAL_BACKOFF = Duration.ofMillis(500);

  private static final Duration REPORTED_SHARE_LIFETIME = Duration.ofSeconds(3);
  private static final Duration MATURE_AGE = Duration.ofSeconds(90);
  private static final long MAX_COLD_SHARD_RATE = 150;
  private static final int MAX_MOVES_TO_COLD_TARGET = 3;

  private final TaskScope scope;
  private final StoreClock clock;
  private final Membership membership;
  private final RouteTable routes;
  private final HandoffSender sender;
  private final Map<Shard, Member> targetsInFlight = new LinkedHashMap<>();
  private final Set<String> refusingTargets = new HashSet<>();

  /** From recent refusals. They count other sources' moves in flight, which no route shows yet. */
  private final Map<Member, Double> reportedShares = new HashMap<>();

  public ShardMover(
      TaskScope scope,
      StoreClock clock,
      Membership membership,
      RouteTable routes,
      HandoffSender sender) {
    this.scope = scope;
    this.clock = clock;
    this.membership = membership;
    this.routes = routes;
    this.sender = sender;
  }

  /** Returns the peers that accept shards, in random order. */
  List<Member> listTargets() {
    List<Member> targets = new ArrayList<>(membership.listMembers(Member::isAcceptingShards));
    Collections.shuffle(targets, scope.getRandom());
    return targets;
  }

  /** Returns the targets that pass {@code filter}, in ascending order of projected share. */
  List<Member> listTargetsByShare(Predicate<Member> filter) {
    return listTargets().stream()
        .filter(filter)
        .map(target -> Map.entry(target, getProjectedShare(target)))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns each node's share of all hashes in a balanced fleet of this node and the accepting
   * peers.
   */
  double getMeanShare() {
    return 1.0 / (1 + membership.listMembers(Member::isAcceptingShards).size());
  }

  /** Returns the share that {@code target} has once this node's moves in flight are complete. */
  double getProjectedShare(Member target) {
    double knownShare = routes.getShare(target.getIncarnation());
    for (Map.Entry<Shard, Member> move : targetsInFlight.entrySet()) {
      if (move.getValue().equals(target)) {
        knownShare += move.getKey().getId().getShare();
      }
    }
    return Math.max(knownShare, reportedShares.getOrDefault(target, 0.0));
  }

  boolean hasJustRefused(Member target) {
    return refusingTargets.contains(target.getIncarnation());
  }

  Set<Shard> getShardsInFlight() {
    return targetsInFlight.keySet();
  }

  /** A node that was isolated has given up all its shards, and starts afresh like a new one. */
  boolean wouldReturn(Shard shard, Member target) {
    return listMovesWithin(shard, RETURN_INTERVAL)
        .anyMatch(move ->
            move.getSourceIncarnation().equals(target.getIncarnation())
                && move.getDateSeconds() > target.getStatus().getIsolationDateSeconds());
  }

  /** A node that is slow, or is still compiling its code, serves far fewer requests per second. */
  boolean wouldOverload(Shard shard, Member target) {
    return shard.getRequestRate().getLatestRate() > MAX_COLD_SHARD_RATE
        && (Member.isCold(target.getLease(), clock) || target.getStatus().getSlow());
  }

  /** A node's capacity keeps growing for about a minute after it has stopped being cold. */
  boolean isYoung(Member target) {
    return Member.computeAgeSeconds(target.getLease(), clock) < MATURE_AGE.toSeconds();
  }

  /**
   * Parallel transfers saturate a node that has just started, and its first requests wait behind
   * them.
   */
  boolean isSaturated(Member target) {
    return Member.isCold(target.getLease(), clock)
        && Collections.frequency(targetsInFlight.values(), target) >= MAX_MOVES_TO_COLD_TARGET;
  }

  long countRecentMoves(Shard shard) {
    return listMovesWithin(shard, RETURN_INTERVAL).count();
  }

  boolean hasMovedWithin(Shard shard, Duration duration) {
    return listMovesWithin(shard, duration).findAny().isPresent();
  }

  CompletableFuture<Void> moveShard(
      Shard shard, Member target, HandoffOffer.Builder terms, long stateDeadlineNanos) {
    targetsInFlight.put(shard, target);
    return sender
        .moveShard(shard, target, terms, stateDeadlineNanos)
        .thenAccept(outcome -> {
          targetsInFlight.remove(shard);
          if (outcome instanceof HandoffSender.Outcome.Refused(double targetShare)) {
            recordRefusal(target, targetShare);
          }
        });
  }

  private void recordRefusal(Member target, double targetShare) {
    reportedShares.put(target, targetShare);
    scope.schedule(REPORTED_SHARE_LIFETIME, () -> reportedShares.remove(target, targetShare));
    if (refusingTargets.add(target.getIncarnation())) {
      scope.schedule(
          scope.addJitter(REFUSAL_BACKOFF), () -> refusingTargets.remove(target.getIncarnation()));
    }
  }

  CompletableFuture<Void> releaseShard(Shard shard) {
    return sender.releaseShard(shard);
  }

  private Stream<Move> listMovesWithin(Shard shard, Duration duration) {
    return shard.getRecord().value().getMovesList().stream()
        .filter(move -> clock.getDateSeconds() - move.getDateSeconds() < duration.toSeconds());
  }
}
