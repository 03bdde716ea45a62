package io.cellfleet.core.operations.rollout;

import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.NodeState;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.shard.ShardStateSubsystem;
import io.cellfleet.core.shard.activity.ActivitySubsystem;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.recovery.RecoverySubsystem;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.util.List;

/** The rollout gate, and this node's own objections to another drain. */
public final class RolloutSubsystem {
  public final RolloutGate gate;

  private final Lifecycle lifecycle;
  private final BacklogCheck backlogCheck;

  public RolloutSubsystem(
      IncarnationContext context,
      Lease initialLease,
      LeaseKeeper ownLease,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      ActivitySubsystem activity,
      LogSubsystem log,
      ShardStateSubsystem shardState,
      RecoverySubsystem recovery) {
    NodeConfig config = context.config();
    lifecycle = context.lifecycle();
    backlogCheck =
        new BacklogCheck(
            context.scope(), config, ownership.shards, shardState.loader, log.commitLog);
    var sampleFetcher =
        new MethodSampleFetcher(
            initialLease,
            context.clock(),
            cluster.membership,
            cluster.peers,
            activity.monitor,
            activity.history);
    gate =
        new RolloutGate(
            config.nodeId(),
            ownLease,
            cluster.membership,
            cluster.statuses,
            recovery.orphans,
            sampleFetcher);

    context.registry().addStatusFields(status -> status.addAllGateViolations(listViolations()));
  }

  private List<String> listViolations() {
    NodeState state = lifecycle.getState();
    return switch (state) {
      case READY -> backlogCheck.listViolations();
      case STARTING, LEASE_LAPSED, ISOLATED, WRONG_DATE, DRAINING ->
          List.of("is in state " + state);
      case DRAINED, STOPPED -> List.of();
    };
  }
}
