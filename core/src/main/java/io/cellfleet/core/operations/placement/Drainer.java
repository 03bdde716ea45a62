package io.cellfleet.core.operations.placement;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.operations.placement.PlacementPolicy.PlannedMove;
import io.cellfleet.core.operations.placement.PlacementPolicy.Successor;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.Bucket;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Gives away all of this node's shards within the drain deadline of 40 seconds.
 *
 * <p>Moves are paced by shards and bytes in flight, and slow down while the store throttles. As
 * time runs short, shards move without their resident state, and finally are released without a
 * target.
 */
public final class Drainer {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATE_TRANSFER_DEADLINE = Duration.ofSeconds(22);
  private static final Duration HANDOFF_DEADLINE = Duration.ofSeconds(27);

  /**
   * A refusal is often momentary, so the best target is retried until the drain has stalled this
   * long.
   */
  private static final Duration PREFERRED_TARGET_TIMEOUT = Duration.ofMillis(800);

  /** After this drain duration, shards no longer wait for the best target's transfer capacity. */
  private static final Duration TRANSFER_WAIT_TIMEOUT = Duration.ofMillis(1_500);

  private static final int MAX_THROTTLED_MOVES = 3;
  private static final int MAX_RELEASES = 32;
  private static final long MAX_MOVING_BYTES = 128 << 20;

  private final TaskScope scope;
  private final Bucket bucket;
  private final RouteTable routes;
  private final Membership membership;
  private final OwnedShards shards;
  private final ShardMover mover;
  private final BooleanSupplier enabled;

  /** Whether a task has yet to store its result, which needs an owner of its cell. */
  private final BooleanSupplier awaitsTaskResults;

  private long startNanos;
  private long progressNanos;
  private int releaseCount;
  private boolean drained;
  private Optional<Successor> successor = Optional.empty();

  /** Creates a drainer that runs whenever {@code enabled} is true. */
  Drainer(
      TaskScope scope,
      Bucket bucket,
      RouteTable routes,
      Membership membership,
      OwnedShards shards,
      ShardMover mover,
      BooleanSupplier enabled,
      BooleanSupplier awaitsTaskResults) {
    this.scope = scope;
    this.bucket = bucket;
    this.routes = routes;
    this.membership = membership;
    this.shards = shards;
    this.mover = mover;
    this.enabled = enabled;
    this.awaitsTaskResults = awaitsTaskResults;
    this.startNanos = scope.readNanos();
    shards.addListener(_ -> progressNanos = scope.readNanos());
  }

  public void startTimers() {
    scope.repeat(CHECK_INTERVAL, this::startMoves);
  }

  /** From now on, a shard that a delayed handoff brings here is released at once. */
  public void markDrained() {
    drained = true;
  }

  public void startMoves() {
    if (!enabled.getAsBoolean()) {
      startNanos = scope.readNanos();
      progressNanos = startNanos;
      successor = Optional.empty();
      return;
    }
    boolean releasing =
        drained
            || scope.hasElapsed(startNanos, HANDOFF_DEADLINE)
            || (membership.listMembers(Member::isAcceptingShards).isEmpty()
                && !awaitsTaskResults.getAsBoolean());
    for (Shard shard : shards.listShards()) {
      if (!shard.isBusy()
          && shards.contains(shard)
          && !(releasing ? startRelease(shard) : startMove(shard))) {
        return;
      }
    }
  }

  private boolean startRelease(Shard shard) {
    if (releaseCount >= MAX_RELEASES) {
      return false;
    }
    releaseCount++;
    scope.spawn(
        mover
            .releaseShard(shard)
            .thenRun(() -> {
              releaseCount--;
              startMoves();
            }));
    return true;
  }

  private boolean startMove(Shard shard) {
    boolean withState = !scope.hasElapsed(startNanos, STATE_TRANSFER_DEADLINE);
    Set<Shard> moving = mover.getShardsInFlight();
    if (moving.size()
            >= (withState && bucket.isThrottled()
                ? MAX_THROTTLED_MOVES
                : PlacementPolicy.MAX_CONCURRENT_MOVES)
        || (withState
            && moving.stream().mapToLong(Shard::getHeapBytes).sum() >= MAX_MOVING_BYTES)) {
      return false;
    }
    Optional<PlannedMove> plan = planMove(shard);
    plan.ifPresent(move ->
        scope.spawn(
            mover
                .moveShard(move, startNanos + STATE_TRANSFER_DEADLINE.toNanos())
                .thenRun(this::startMoves)));
    return plan.isPresent();
  }

  private Optional<PlannedMove> planMove(Shard shard) {
    List<NodeLoad> peers = mover.describePeers();
    if (successor.isEmpty()) {
      successor = chooseSuccessor(peers);
    }
    boolean retryPreferred = !scope.hasElapsed(progressNanos, PREFERRED_TARGET_TIMEOUT);
    return mover
        .getPolicy()
        .planDrain(
            mover.describeShard(shard),
            retryPreferred ? peers : peers.stream().filter(mover::isAvailable).toList(),
            PlacementPolicy.computeMeanShare(peers.size()),
            successor,
            scope.hasElapsed(startNanos, TRANSFER_WAIT_TIMEOUT))
        .filter(move -> mover.isAvailable(move.target()));
  }

  private Optional<Successor> chooseSuccessor(List<NodeLoad> peers) {
    NavigableMap<String, String> zonesByIncarnation = new TreeMap<>();
    membership
        .listMembers(
            peer -> peer.getStatus().getDraining() && routes.getShare(peer.getIncarnation()) > 0)
        .forEach(peer -> zonesByIncarnation.put(peer.getIncarnation(), peer.getLease().getZone()));
    NodeLoad source = mover.describeSource();
    zonesByIncarnation.put(source.incarnation(), source.zone());
    return PlacementPolicy.chooseSuccessor(
        shards.getShare(),
        peers,
        List.copyOf(zonesByIncarnation.values()),
        zonesByIncarnation.headMap(source.incarnation()).size());
  }
}
