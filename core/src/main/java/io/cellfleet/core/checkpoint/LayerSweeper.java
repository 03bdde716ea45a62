package io.cellfleet.core.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.DeletionQueue;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.Layer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the layers that crashes leave behind, visiting one owned shard at a time.
 *
 * <p>A layer can be published only under the generation that wrote it. One from an earlier
 * generation that the record does not reference is therefore garbage for good, whatever writes are
 * still delayed, and even if this node has been fenced meanwhile.
 */
public final class LayerSweeper {
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(20);

  /** Above this many shards the interval shrinks, so that a round takes no longer. */
  private static final int SHARDS_PER_ROUND = 16;

  private final Bucket bucket;
  private final OwnedShards shards;
  private final DeletionQueue deletions;
  private int sweepCount;

  public LayerSweeper(Bucket bucket, OwnedShards shards, DeletionQueue deletions) {
    this.bucket = bucket;
    this.shards = shards;
    this.deletions = deletions;
  }

  public void startTimers(TaskScope scope, Membership membership) {
    scope.repeatSequentially(
        () ->
            membership
                .scaleInterval(SWEEP_INTERVAL)
                .dividedBy(1 + shards.getShardCount() / SHARDS_PER_ROUND),
        this::sweepNextShard);
  }

  private CompletableFuture<Void> sweepNextShard() {
    List<Shard> owned = shards.listShards();
    if (owned.isEmpty()) {
      return completedFuture(null);
    }
    Shard shard = owned.get(Math.floorMod(sweepCount++, owned.size()));
    return bucket
        .listKeys(LayerKeys.getPrefix(shard.getId()), "", Priority.SWEEP)
        .thenAccept(keys -> {
          List<String> referenced = Lists.transform(shard.getLayers(), Layer::getKey);
          keys.stream()
              .filter(key ->
                  LayerKeys.isFromEarlierGeneration(key, shard.getId(), shard.getGeneration())
                      && !referenced.contains(key))
              .forEach(deletions::add);
        });
  }
}
