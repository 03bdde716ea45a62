package io.cellfleet.core.operations.placement;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.cell.wakeup.TaskDispatcher;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.shard.handoff.HandoffSubsystem;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.recovery.OrphanScanner;
import io.cellfleet.core.shard.recovery.RecoverySubsystem;
import io.cellfleet.core.storage.StorageSubsystem;

/** Moves shards for drains, for balance, and to relieve a hot node. */
public final class PlacementSubsystem {
  public final Drainer drainer;

  public PlacementSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      LogSubsystem log,
      OwnershipSubsystem ownership,
      RecoverySubsystem recovery,
      HandoffSubsystem handoff,
      TaskDispatcher tasks) {
    TaskScope scope = context.scope();
    NodeConfig config = context.config();
    Lifecycle lifecycle = context.lifecycle();
    Membership membership = cluster.membership;
    OwnedShards shards = ownership.shards;
    var mover =
        new ShardMover(
            scope,
            context.clock(),
            membership,
            ownership.routes,
            handoff.sender,
            storage.lease,
            cluster.statuses,
            log::isBusyWriter,
            shards,
            config.tuning());
    drainer =
        new Drainer(
            scope,
            storage.bucket,
            ownership.routes,
            membership,
            shards,
            mover,
            lifecycle::isReleasingShards,
            () ->
                lifecycle.isDraining()
                    && (tasks.getAttemptCount() > 0
                        || !membership
                            .listMembers(peer -> peer.getStatus().getHasTaskAttempts())
                            .isEmpty()));
    var balancer =
        new Balancer(
            scope,
            config.appVersion(),
            membership,
            shards,
            mover,
            () -> canBalance(lifecycle, recovery.orphans));
    var offloader = new HotShardOffloader(scope, shards, mover, lifecycle::isReady);

    context
        .registry()
        .addStatusFields(status -> status.setHasTaskAttempts(tasks.getAttemptCount() > 0));
    lifecycle.runAfterJoin(drainer::startTimers);
    lifecycle.runAfterJoin(balancer::startTimers);
    lifecycle.runAfterJoin(offloader::startTimers);
  }

  /**
   * The claims of {@code orphans} are about to change the shares that a balancing move compares.
   */
  private static boolean canBalance(Lifecycle lifecycle, OrphanScanner orphans) {
    return lifecycle.isReady() && orphans.countOrphans() == 0;
  }
}
