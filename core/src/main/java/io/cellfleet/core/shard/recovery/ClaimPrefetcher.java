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
import io.cellfleet.core.shard.recovery.ClaimPreparer.ClaimBasis;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gets ahead with the shards that this node is likely to claim. While their owner is suspect, it
 * reads their ownership records. While the owner is being recovered, it reads their layers and key
 * filters, and passes the records to {@link ClaimPreparer}. An unused or outdated read is harmless,
 * because a claim and a preparation are conditional writes of the record.
 */
final class ClaimPrefetcher {
  private static final Duration RETENTION = Duration.ofSeconds(3);

  /** A preparation doubles a claim's writes, which a failure of more nodes could not afford. */
  private static final int MAX_PREPARED_OWNER_COUNT = 2;

  /** When most of the fleet has failed, the claims themselves use all of the store's capacity. */
  private static final int MAX_SHARD_COUNT = 24;

  private static final long NEWEST_LAYER_BYTES = 4 << 20;

  private record PrefetchedRecord(
      String owner, CompletableFuture<ClaimBasis> basis, boolean preparing) {}

  private final TaskScope scope;
  private final ClaimPreparer preparer;
  private final LayerStore layers;
  private final KeyIndex keys;
  private final RouteTable routes;
  private final Membership membership;
  private final BooleanSupplier acceptingShards;
  private final long maxBytes;
  private final Map<ShardId, PrefetchedRecord> records = new LinkedHashMap<>();
  private int cancellationCount;

  ClaimPrefetcher(
      TaskScope scope,
      NodeConfig config,
      ClaimPreparer preparer,
      LayerStore layers,
      KeyIndex keys,
      RouteTable routes,
      Membership membership,
      BooleanSupplier acceptingShards) {
    this.scope = scope;
    this.preparer = preparer;
    this.layers = layers;
    this.keys = keys;
    this.routes = routes;
    this.membership = membership;
    this.acceptingShards = acceptingShards;
    this.maxBytes = config.getMaxUncheckpointedBytes();
    membership.addFenceListener(this::prepareShards);
    membership.addListener(incarnation ->
        Optional.ofNullable(membership.findMember(incarnation))
            .filter(member -> member.isGone() && !member.getStatus().getDraining())
            .ifPresent(this::prefetchRecords));
  }

  /** Returns whether a record may name this node as its successor, and no claim has taken it. */
  boolean hasPreparations() {
    return cancellationCount > 0 || records.values().stream().anyMatch(PrefetchedRecord::preparing);
  }

  boolean isPreparing(ShardId shard) {
    PrefetchedRecord prefetched = records.get(shard);
    return prefetched != null && prefetched.preparing();
  }

  void prefetchResult(PendingRecovery recovery) {
    records.forEach((shard, record) -> {
      if (record.owner().equals(recovery.getIncarnation())) {
        layers.prefetchRange(recovery.getRecords(), shard.getHashRange(), maxBytes);
      }
    });
  }

  /** Reads the record of {@code shard}, or returns the one that was prefetched, at most once. */
  CompletableFuture<ClaimBasis> takeRecord(ShardId shard) {
    PrefetchedRecord prefetched = records.get(shard);
    if (prefetched == null
        || membership
            .findEndedLease(prefetched.owner())
            .filter(LeaseStore::hasFinalRecords)
            .isEmpty()) {
      return preparer.readRecord(shard);
    }
    records.remove(shard);
    return prefetched.basis();
  }

  void prefetchRecords(Member suspect) {
    if (isFailureIsolated(suspect)) {
      listLikelyClaims(suspect)
          .forEach(shard -> {
            if (!records.containsKey(shard)) {
              retainRecord(
                  shard,
                  new PrefetchedRecord(
                      suspect.getIncarnation(),
                      preparer.readRecord(shard),
                      /* preparing= */ false));
            }
          });
    }
  }

  /** A damaged object is reported by the claim or the load that needs it. */
  private void prepareShards(Member owner) {
    boolean prepares = isFailureIsolated(owner);
    for (ShardId shard : listLikelyClaims(owner)) {
      PrefetchedRecord prefetched = records.get(shard);
      CompletableFuture<ClaimBasis> read =
          prefetched == null ? preparer.readRecord(shard) : prefetched.basis();
      retainRecord(
          shard,
          new PrefetchedRecord(
              owner.getIncarnation(),
              prepares ? read.thenCompose(basis -> preparer.prepareClaim(basis, owner)) : read,
              prepares));
      var _ =
          CorruptObjectException.logOtherFailure(
              read.thenCompose(basis ->
                  keys.preloadFilters(shard, basis.record().value().getKeys().getRunsList())),
              "preload_key_filters");
      var _ =
          CorruptObjectException.logOtherFailure(
              read.thenAccept(basis -> prefetchLayers(basis.record().value())), "prefetch_layers");
    }
  }

  private boolean isFailureIsolated(Member failed) {
    return Stream.concat(
                records.values().stream().map(PrefetchedRecord::owner),
                membership.listMembers(member -> !member.isResponsive()).stream()
                    .map(Member::getIncarnation))
            .filter(owner -> !owner.equals(failed.getIncarnation()))
            .distinct()
            .count()
        < MAX_PREPARED_OWNER_COUNT;
  }

  private List<ShardId> listLikelyClaims(Member owner) {
    if (!acceptingShards.getAsBoolean()) {
      return List.of();
    }
    long otherCount =
        records.values().stream()
            .filter(record -> !record.owner().equals(owner.getIncarnation()))
            .count();
    Predicate<Member> isCandidate = member -> member.isAcceptingShards() && !member.equals(owner);
    return routes.getRoutes().stream()
        .filter(route ->
            route.getOwner().equals(owner.getIncarnation())
                && membership.computeRank(route.getShard(), isCandidate, 1) == 0)
        .limit(Math.max(0, MAX_SHARD_COUNT - otherCount))
        .map(ShardId::of)
        .toList();
  }

  /** A preparation that no claim has taken is cancelled, so that this node can leave. */
  private void retainRecord(ShardId shard, PrefetchedRecord prefetched) {
    records.put(shard, prefetched);
    scope.schedule(
        RETENTION,
        () -> {
          if (records.remove(shard, prefetched) && prefetched.preparing()) {
            cancellationCount++;
            var _ =
                prefetched
                    .basis()
                    .thenCompose(preparer::cancelPreparation)
                    .whenComplete((_, _) -> cancellationCount--);
          }
        });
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
