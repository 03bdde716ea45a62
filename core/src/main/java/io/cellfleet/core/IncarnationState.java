package io.cellfleet.core;

import io.cellfleet.core.cluster.membership.IsolationDetector;
import io.cellfleet.core.shard.handoff.HandoffReceiver;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.recovery.ColdStart;
import io.cellfleet.core.shard.recovery.ShardClaimer;
import io.cellfleet.core.storage.lease.LeaseKeeper;

/** Derives the {@link NodeState} from the incarnation's progress, its lease and its shards. */
final class IncarnationState {
  private final LeaseKeeper lease;
  private final IsolationDetector isolation;
  private final OwnedShards shards;
  private final HandoffReceiver receiver;
  private final ShardClaimer claimer;
  private final ColdStart coldStart;
  private boolean joined;
  private boolean draining;
  private boolean retiring;

  IncarnationState(
      LeaseKeeper lease,
      IsolationDetector isolation,
      OwnedShards shards,
      HandoffReceiver receiver,
      ShardClaimer claimer,
      ColdStart coldStart) {
    this.lease = lease;
    this.isolation = isolation;
    this.shards = shards;
    this.receiver = receiver;
    this.claimer = claimer;
    this.coldStart = coldStart;
  }

  boolean isJoined() {
    return joined;
  }

  void markJoined() {
    joined = true;
  }

  boolean isDraining() {
    return draining;
  }

  void markDraining() {
    draining = true;
  }

  boolean isRetiring() {
    return retiring;
  }

  void markRetiring() {
    retiring = true;
  }

  /**
   * A retiring incarnation forwards until it is drained, and then lets its pending requests run
   * out.
   */
  boolean isAcceptingRequests() {
    return joined && !coldStart.isInProgress() && !(retiring && getState() == NodeState.DRAINED);
  }

  boolean hasLiveLease() {
    return joined && lease.isLive();
  }

  String getLeaseVersion() {
    return joined ? SuccessionCheck.formatLeaseVersion(lease.getPublishedLease()) : "";
  }

  NodeState getState() {
    if (draining) {
      return shards.getShardCount() == 0 && !receiver.hasReservations() && !claimer.isClaiming()
          ? NodeState.DRAINED
          : NodeState.DRAINING;
    } else if (!joined) {
      return NodeState.STARTING;
    } else if (!lease.isLive()) {
      return NodeState.LEASE_LAPSED;
    }
    return isolation.isIsolated() ? NodeState.ISOLATED : NodeState.READY;
  }

  /**
   * Returns the state for load balancers and operators. To its peers, a restoring node is ready.
   */
  NodeState getReportedState() {
    NodeState state = getState();
    return coldStart.isInProgress() && state == NodeState.READY ? NodeState.STARTING : state;
  }
}
