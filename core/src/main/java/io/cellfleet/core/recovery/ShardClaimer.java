package io.cellfleet.core.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.cellfleet.core.activity.MoveHistory;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.CasResult;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.bucket.Versioned;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.lease.LeaseStore;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.membership.StatusExchange;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.OwnershipStore;
import io.cellfleet.core.ownership.ShardId;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.routing.RouteTable;
import io.cellfleet.core.state.CellChanges;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Reads a shard's record and acts on it: learns the route, serves the shard if the record names
 * this incarnation, or claims it if it is released or its owner has been recovered.
 *
 * <p>Invariant: a claim adds every recovered record of the previous owner that the ownership record
 * lacks, and is conditional on the very version of the record from which that was decided.
 */
public final class ShardClaimer {

  private final TaskScope scope;
  private final OwnershipStore store;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final RouteTable routes;
  private final Membership membership;
  private final BooleanSupplier acceptingShards;
  private final MoveHistory moves;
  private final StatusExchange statuses;
  private int claimCount;

  public ShardClaimer(
      TaskScope scope,
      OwnershipStore store,
      LayerStore layers,
      OwnedShards shards,
      RouteTable routes,
      Membership membership,
      BooleanSupplier acceptingShards,
      StatusExchange statuses,
      MoveHistory moves) {
    this.scope = scope;
    this.store = store;
    this.layers = layers;
    this.shards = shards;
    this.routes = routes;
    this.membership = membership;
    this.acceptingShards = acceptingShards;
    this.statuses = statuses;
    this.moves = moves;
  }

  public boolean isClaiming() {
    return claimCount > 0;
  }

  /** Learns all shards from one listing, which is cheaper than a descent from the root. */
  public CompletableFuture<Void> discoverShards() {
    return store.listShards().thenAccept(ids -> ids.forEach(routes::addShard));
  }

  /** Fails with {@link CorruptObjectException} if the shard cannot be served. */
  public CompletableFuture<Void> resolveShard(ShardId shard) {
    return store.readRecord(shard, Priority.OWNERSHIP).thenCompose(this::actOnRecord);
  }

  private CompletableFuture<Void> actOnRecord(Versioned<OwnershipRecord> record) {
    String owner = record.value().getOwner();
    if (OwnershipStore.isSplit(record.value())) {
      ShardId.of(record.value()).getChildren().forEach(routes::addShard);
      return completedFuture(null);
    }
    routes.updateRoute(OwnershipStore.toRoute(record.value()));
    if (owner.equals(membership.getOwnIncarnation())) {
      shards.activateUnloaded(record);
      statuses.announceChange();
      return completedFuture(null);
    }
    if (owner.isEmpty()) {
      return claimShard(record, List.of());
    }
    if (membership.findMember(owner) != null) {
      return completedFuture(null);
    }
    Supplier<CompletableFuture<Void>> claimWithCurrentLease =
        () ->
            membership
                .refreshLease(owner, Priority.OWNERSHIP)
                .thenCompose(lease -> claimIfRecovered(record, lease.value()));
    // A known lease may reference a result that was deleted when the incarnation retired.
    return membership
        .findEndedLease(owner)
        .map(lease ->
            CorruptObjectException.recoverWith(
                claimIfRecovered(record, lease), _ -> claimWithCurrentLease.get()))
        .orElseGet(claimWithCurrentLease);
  }

  private CompletableFuture<Void> claimIfRecovered(
      Versioned<OwnershipRecord> record, Lease ownerLease) {
    if (!LeaseStore.hasFinalRecords(ownerLease)) {
      return completedFuture(null);
    }
    // Records are matched by hash range, because the shard may have split since they were logged.
    return layers
        .readRange(
            ownerLease.getRecoveredRecords(),
            ShardId.of(record.value()).getHashRange(),
            Priority.OWNERSHIP)
        .thenCompose(
            recovered -> claimShard(record, selectMissingChanges(record.value(), recovered)));
  }

  static List<CellChange> selectMissingChanges(OwnershipRecord record, List<LogRecord> recovered) {
    return recovered.stream()
        .filter(logged -> logged.getGeneration() == record.getGeneration())
        .filter(logged -> logged.getSequence() > record.getCheckpointSequence())
        .map(LogRecord::getChange)
        .toList();
  }

  private CompletableFuture<Void> claimShard(
      Versioned<OwnershipRecord> record, List<CellChange> missingChanges) {
    if (!acceptingShards.getAsBoolean()) {
      return completedFuture(null);
    }
    claimCount++;
    return scope
        .compute(() ->
            CellChanges.mergeByCell(
                Iterables.concat(record.value().getInlineChangesList(), missingChanges), 0))
        .thenCompose(changes ->
            store.replaceRecord(
                record,
                OwnershipStore.buildTransfer(
                    record.value(), membership.getOwnIncarnation(), changes),
                Priority.OWNERSHIP))
        .thenCompose(result -> {
          if (result instanceof CasResult.Applied<OwnershipRecord>) {
            moves.recordClaim(
                ShardId.of(record.value()),
                membership
                    .findEndedLease(record.value().getOwner())
                    .map(Lease::getNodeId)
                    .orElse(""));
          }
          return actOnRecord(result.current());
        })
        .whenComplete((_, _) -> claimCount--);
  }
}
