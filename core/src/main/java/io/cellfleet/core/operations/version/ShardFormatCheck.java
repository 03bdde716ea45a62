package io.cellfleet.core.operations.version;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads from the bucket whether every shard has format 2. The nodes' reports cannot show that,
 * because they omit a shard that is moving or has no owner.
 *
 * <p>A record's format never decreases, and its children inherit it, so the reads need not be
 * simultaneous or repeated. The node's event loop owns each instance.
 */
final class ShardFormatCheck {
  private final OwnershipStore store;
  private final OwnedShards shards;
  private final Set<ShardId> upgradedShards = new HashSet<>();
  private CompletableFuture<Boolean> latestCheck = completedFuture(false);

  ShardFormatCheck(OwnershipStore store, OwnedShards shards) {
    this.store = store;
    this.shards = shards;
  }

  /** Shares the check in progress, if any. */
  CompletableFuture<Boolean> checkAllUpgraded() {
    if (!shards.listShards().stream().allMatch(Shard::usesFormat2)) {
      return completedFuture(false);
    }
    if (latestCheck.isDone()) {
      latestCheck = checkUpgraded(ShardId.ROOT);
    }
    return latestCheck;
  }

  /**
   * No node takes over a shard whose record is damaged, and its present owner reports its format.
   */
  private CompletableFuture<Boolean> checkUpgraded(ShardId shard) {
    return upgradedShards.contains(shard)
        ? completedFuture(true)
        : CorruptObjectException.recoverWith(readUpgraded(shard), _ -> completedFuture(true));
  }

  private CompletableFuture<Boolean> readUpgraded(ShardId shard) {
    return store
        .readRecord(shard, Priority.CHECKPOINT)
        .thenCompose(record ->
            OwnershipStore.isSplit(record.value()) && !FormatVersion.isFormat2(record.value())
                ? Futures.mapAll(shard.getChildren(), this::checkUpgraded)
                    .thenApply(children -> !children.contains(false))
                : completedFuture(FormatVersion.isFormat2(record.value())))
        .thenApply(upgraded -> {
          if (upgraded) {
            upgradedShards.add(shard);
          }
          return upgraded;
        });
  }
}
