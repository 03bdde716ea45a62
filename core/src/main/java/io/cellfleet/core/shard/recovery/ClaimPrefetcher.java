package io.cellfleet.core.shard.recovery;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PendingRecovery;
import io.cellfleet.core.shard.keys.KeyIndex;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * While a fenced node is being recovered, reads the ownership records, layers and key filters of
 * the shards that this node is likely to claim. An unused or outdated prefetch is harmless, because
 * a claim is a conditional write of the record.
 */
final class ClaimPrefetcher {
  private static final Duration RETENTION = Duration.ofSeconds(2);

  /** When most of the fleet has failed, the claims themselves use all of the store's capacity. */
  private static final int MAX_SHARD_COUNT = 24;

  private static final long NEWEST_LAYER_BYTES = 4 << 20;

  private record PrefetchedRecord(
      String owner, CompletableFuture<Versioned<OwnershipRecord>> read) {}

  private final TaskScope scope;
  private final OwnershipStore store;
  private final LayerStore layers;
  private final KeyIndex keys;
  private final RouteTable routes;
  private final Membership membership;
  private final BooleanSupplier acceptingShards;
  private final long maxBytes;
  private final Map<ShardId, PrefetchedRecord> records = new LinkedHashMap<>();

  ClaimPrefetcher(
      TaskScope scope,
      NodeConfig config,
      OwnershipStore store,
      LayerStore layers,
      KeyIndex keys,
      RouteTable routes,
      Membership membership,
      BooleanSupplier acceptingShards) {
    this.scope = scope;
    this.store = store;
    this.layers = layers;
    this.keys = keys;
    this.routes = routes;
    this.membership = membership;
    this.acceptingShards = acceptingShards;
    this.maxBytes = config.getMaxUncheckpointedBytes();
    membership.addFenceListener(member -> prefetchShards(member.getIncarnation()));
  }

  void prefetchResult(PendingRecovery recovery) {
    records.forEach((shard, record) -> {
      if (record.owner().equals(recovery.getIncarnation())) {
        layers.prefetchRange(recovery.getRecords(), shard.getHashRange(), maxBytes);
      }
    });
  }

  /** Reads the record of {@code shard}, or returns the one that was prefetched, at most once. */
  CompletableFuture<Versioned<OwnershipRecord>> takeRecord(ShardId shard) {
    PrefetchedRecord prefetched = records.remove(shard);
    return prefetched != null ? prefetched.read() : store.readRecord(shard, Priority.OWNERSHIP);
  }

  private void prefetchShards(String owner) {
    if (acceptingShards.getAsBoolean()) {
      routes.getRoutes().stream()
          .filter(route ->
              route.getOwner().equals(owner)
                  && membership.computeRank(route.getShard(), Member::isAcceptingShards, 1) == 0)
          .limit(Math.max(0, MAX_SHARD_COUNT - records.size()))
          .toList()
          .forEach(route -> prefetchShard(ShardId.of(route), owner));
    }
  }

  /** A damaged object is reported by the claim or the load that needs it. */
  private void prefetchShard(ShardId shard, String owner) {
    var prefetched = new PrefetchedRecord(owner, store.readRecord(shard, Priority.OWNERSHIP));
    records.put(shard, prefetched);
    scope.schedule(RETENTION, () -> records.remove(shard, prefetched));
    var _ =
        prefetched
            .read()
            .thenCompose(
                record -> keys.preloadFilters(shard, record.value().getKeys().getRunsList()));
    var _ = prefetched.read().thenAccept(record -> prefetchLayers(record.value()));
  }

  /** Of a shard that does not fit, only the newest layers have a large share of cells in use. */
  private void prefetchLayers(OwnershipRecord record) {
    // A quarter of the memory remains for the recovery's result.
    long maxLayerBytes = maxBytes * 3 / 4;
    long remainingBytes =
        Layers.sumBytes(record.getLayersList()) <= maxLayerBytes
            ? maxLayerBytes
            : NEWEST_LAYER_BYTES;
    for (Layer layer : record.getLayersList().reversed()) {
      remainingBytes -= LayerStore.countBytes(layer);
      if (remainingBytes >= 0) {
        layers.prefetchRange(layer, ShardId.of(record).getHashRange(), maxLayerBytes);
      }
    }
  }
}
