package io.cellfleet.core.operations.version;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes this incarnation's lease to format 2 after the finalization, and then its shards.
 *
 * <p>Invariant: the lease has format 2 only once no older node is a member, and the record of an
 * owned shard only once the lease has. The node's event loop owns each instance.
 */
final class FormatUpgrader {
  private static final Logger logger = LoggerFactory.getLogger(FormatUpgrader.class);

  /** One record per node and interval adds 300 writes per second to a fleet of 60 nodes. */
  private static final Duration SHARD_INTERVAL = Duration.ofMillis(200);

  private final TaskScope scope;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final StatusExchange statuses;
  private final LogHost logHost;
  private final OwnedShards shards;

  FormatUpgrader(
      TaskScope scope,
      LeaseKeeper lease,
      Membership membership,
      StatusExchange statuses,
      LogHost logHost,
      OwnedShards shards) {
    this.scope = scope;
    this.lease = lease;
    this.membership = membership;
    this.statuses = statuses;
    this.logHost = logHost;
    this.shards = shards;
  }

  void startTimers() {
    scope.repeatSequentially(
        () -> membership.scaleInterval(SHARD_INTERVAL), this::upgradeNextShard);
  }

  /** Completes once the lease has format 2. The membership must already exclude older nodes. */
  CompletableFuture<Void> upgradeLease() {
    return scope
        .waitUntil(() -> membership.listOlderMembers().isEmpty())
        .thenCompose(_ -> {
          // An older node can still recover this log's clients whose leases have format 1. It
          // cannot read the floor from a lease of format 2, so its seals might not stop the log.
          logHost.stopSharedLog();
          return lease.updateLeaseNow(draft -> draft.setFormatVersion(FormatVersion.FORMAT_2));
        })
        .thenRun(() -> {
          logger.info("The cluster version is finalized");
          statuses.announceChange();
        });
  }

  private CompletableFuture<Void> upgradeNextShard() {
    if (!lease.isFleetFinalized()) {
      return completedFuture(null);
    }
    return shards.listShards().stream()
        .filter(shard -> !shard.usesFormat2() && !shard.isBusy())
        .findFirst()
        .map(shard -> shard.runExclusively(() -> upgradeShard(shard)))
        .orElse(completedFuture(null));
  }

  private CompletableFuture<Void> upgradeShard(Shard shard) {
    return shards
        .updateRecord(shard, shard.getRecord().toBuilder().setFormatVersion(FormatVersion.FORMAT_2))
        .thenAccept(shard::adoptCheckpoint);
  }
}
