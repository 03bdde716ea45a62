package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.BucketBarrier;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.ShardFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the layers that crashes and delayed writes leave behind, visiting one owned shard at a
 * time.
 *
 * <p>A layer can be published only under the generation that wrote it. One from an earlier
 * generation that a confirmed record does not reference is therefore garbage for good, whatever
 * writes are still delayed, and even if this node has been fenced meanwhile. One from the current
 * generation is garbage only if it existed while this node was unfenced, since a claim writes
 * layers under the generation that it replaces, and if no operation of this node can still publish
 * it.
 */
final class LayerSweeper {
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(20);

  /** Applies while a shard has not been swept since its arrival, because it may soon move again. */
  private static final Duration FIRST_SWEEP_INTERVAL = Duration.ofSeconds(4);

  /** Above this many shards the interval shrinks, so that a round takes no longer. */
  private static final int SHARDS_PER_ROUND = 16;

  private final Bucket bucket;
  private final OwnedShards shards;
  private final ShardFiles files;
  private final BucketBarrier barrier;
  private final LayerCompactor compactor;
  private final DumpSweeper dumps;
  private final Set<Shard> sweptShards = new HashSet<>();
  private int sweepCount;

  LayerSweeper(
      Bucket bucket,
      OwnedShards shards,
      ShardFiles files,
      BucketBarrier barrier,
      LayerCompactor compactor,
      DumpSweeper dumps) {
    this.dumps = dumps;
    this.compactor = compactor;
    this.bucket = bucket;
    this.shards = shards;
    this.files = files;
    this.barrier = barrier;
    // A shard that has left must not keep its cells in memory.
    shards.addListener(_ -> sweptShards.removeIf(shard -> !shards.contains(shard)));
  }

  void startTimers(TaskScope scope, Membership membership) {
    scope.repeatSequentially(
        () ->
            membership
                .scaleInterval(
                    bucket.stretchInterval(
                        findUnsweptShard().isPresent() ? FIRST_SWEEP_INTERVAL : SWEEP_INTERVAL))
                .dividedBy(1 + shards.getShardCount() / SHARDS_PER_ROUND),
        this::sweepNextShard);
  }

  private CompletableFuture<Void> sweepNextShard() {
    List<Shard> owned = listConfirmedShards();
    if (owned.isEmpty()) {
      return completedFuture(null);
    }
    Shard shard =
        findUnsweptShard().orElseGet(() -> owned.get(Math.floorMod(sweepCount++, owned.size())));
    sweptShards.add(shard);
    return bucket
        .listKeys(LayerKeys.getPrefix(shard.getId()), "", Priority.SWEEP)
        .thenCompose(keys -> {
          List<String> earlierKeys = listUnreferenced(shard, keys, shard.getGeneration());
          files.deleteUnreferenced(earlierKeys, shard.getConfirmedRecord());
          List<String> currentKeys =
              new ArrayList<>(listUnreferenced(shard, keys, shard.getGeneration() + 1));
          currentKeys.removeAll(earlierKeys);
          return CompletableFuture.allOf(
              dumps.deleteRedundantDumps(shard, keys),
              currentKeys.isEmpty()
                  ? completedFuture(null)
                  : barrier.confirmOwnership().thenRun(() -> deleteIfIdle(shard, currentKeys)));
        });
  }

  private List<Shard> listConfirmedShards() {
    return shards.listShards().stream()
        .filter(shard -> shard.findConfirmedRecord().isPresent())
        .toList();
  }

  private Optional<Shard> findUnsweptShard() {
    return listConfirmedShards().stream().filter(shard -> !sweptShards.contains(shard)).findFirst();
  }

  private void deleteIfIdle(Shard shard, List<String> keys) {
    if (shards.contains(shard) && !shard.isBusy() && !shard.isFrozen()) {
      files.deleteUnreferenced(
          listUnreferenced(shard, keys, shard.getGeneration() + 1), shard.getConfirmedRecord());
    }
  }

  private List<String> listUnreferenced(Shard shard, List<String> keys, long endGeneration) {
    Set<String> referenced = Set.copyOf(Lists.transform(shard.getLayers(), Layer::getKey));
    return keys.stream()
        .filter(key ->
            LayerKeys.isFromEarlierGeneration(key, shard.getId(), endGeneration)
                && !referenced.contains(key)
                && !compactor.isUnpublished(key))
        .toList();
  }
}
