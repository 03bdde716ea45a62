package io.cellfleet.core.shard.recovery;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.ShardTransfer;
import io.cellfleet.core.shard.activity.MoveHistory;
import io.cellfleet.core.shard.checkpoint.TransferBuilder;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.reader.RecordReplay;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Reads a shard's record and acts on it: learns the route, serves the shard if the record names
 * this incarnation, or claims it if it is released or its owner has been recovered.
 *
 * <p>Invariant: a claim adds every recovered record of the previous owner that the ownership record
 * lacks, and is conditional on the very version of the record from which that was decided. If those
 * records end in a transfer, the successor may already serve the shard, so the claim is made for
 * it. The same holds if a successor has prepared the claim; see {@link ClaimPreparer}.
 */
public final class ShardClaimer {

  /** Bounds the recovered records that all claims together hold in memory. */
  private static final long MAX_CLAIMING_BYTES = 48 << 20;

  private final TransferBuilder transfers;
  private final ClaimPrefetcher prefetcher;
  private final OwnershipStore store;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final RouteTable routes;
  private final LeaseKeeper ownLease;
  private final Membership membership;
  private final BooleanSupplier acceptingShards;
  private final MoveHistory moves;
  private final StatusExchange statuses;
  private final WeightedSemaphore limiter = new WeightedSemaphore(MAX_CLAIMING_BYTES);

  /** The records that this node has prepared and marked, and is claiming now. */
  private final Set<Versioned<OwnershipRecord>> preparedRecords = Sets.newIdentityHashSet();

  private int claimCount;

  ShardClaimer(
      TransferBuilder transfers,
      ClaimPrefetcher prefetcher,
      OwnershipStore store,
      LayerStore layers,
      OwnedShards shards,
      RouteTable routes,
      LeaseKeeper ownLease,
      Membership membership,
      BooleanSupplier acceptingShards,
      StatusExchange statuses,
      MoveHistory moves) {
    this.transfers = transfers;
    this.prefetcher = prefetcher;
    this.store = store;
    this.layers = layers;
    this.shards = shards;
    this.routes = routes;
    this.ownLease = ownLease;
    this.membership = membership;
    this.acceptingShards = acceptingShards;
    this.statuses = statuses;
    this.moves = moves;
  }

  public boolean isClaiming() {
    return claimCount > 0 || prefetcher.hasPreparations();
  }

  /** Learns all shards from one listing, which is cheaper than a descent from the root. */
  public CompletableFuture<Void> discoverShards() {
    return store.listShards().thenAccept(ids -> ids.forEach(routes::addShard));
  }

  /** Fails with {@link CorruptObjectException} if the shard cannot be served. */
  public CompletableFuture<Void> resolveShard(ShardId shard) {
    int preparationCount = prefetcher.isPreparing(shard) ? 1 : 0;
    claimCount += preparationCount;
    return prefetcher
        .takeRecord(shard)
        .thenCompose(basis -> {
          if (!basis.prepared()) {
            return markIfOwned(basis.record()).thenCompose(this::actOnRecord);
          }
          preparedRecords.add(basis.record());
          return actOnRecord(basis.record())
              .whenComplete((_, _) -> preparedRecords.remove(basis.record()));
        })
        .whenComplete((_, _) -> claimCount -= preparationCount);
  }

  private CompletableFuture<Versioned<OwnershipRecord>> markIfOwned(
      Versioned<OwnershipRecord> record) {
    return record.value().getOwner().equals(membership.getOwnIncarnation())
        ? store.raiseMark(record.value(), Priority.OWNERSHIP).thenApply(_ -> record)
        : completedFuture(record);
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
      statuses.announceClaim(OwnershipStore.toRoute(record.value()));
      return completedFuture(null);
    }
    if (ShardOwner.of(record.value()) instanceof ShardOwner.None) {
      return claimShard(record, Lease.getDefaultInstance());
    }
    if (membership.findMember(owner) != null) {
      return completedFuture(null);
    }
    return membership
        .findEndedLease(owner)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> readLease(owner))
        .thenCompose(lease ->
            CorruptObjectException.recoverWith(
                claimIfRecovered(record, lease), corruption -> retryIfRetired(record, corruption)));
  }

  /** An incarnation's records are deleted once it has retired, which can happen during a claim. */
  private CompletableFuture<Void> retryIfRetired(
      Versioned<OwnershipRecord> record, CorruptObjectException corruption) {
    return readLease(record.value().getOwner())
        .thenCompose(lease ->
            lease.getState() == LeaseState.RETIRED
                ? claimIfRecovered(record, lease)
                : failedFuture(corruption));
  }

  private CompletableFuture<Lease> readLease(String incarnation) {
    return membership.refreshLease(incarnation, Priority.OWNERSHIP).thenApply(Versioned::value);
  }

  private CompletableFuture<Void> claimIfRecovered(
      Versioned<OwnershipRecord> record, Lease ownerLease) {
    return LeaseStore.hasFinalRecords(ownerLease)
        ? claimShard(record, ownerLease)
        : completedFuture(null);
  }

  private CompletableFuture<OwnershipRecord.Builder> buildClaim(
      OwnershipRecord record, Layer recovered, boolean mayBeServed) {
    // Records are matched by hash range, because the shard may have split since they were logged.
    Range<Long> hashes = ShardId.of(record).getHashRange();
    return limiter.submit(
        LayerStore.countBytes(recovered, hashes),
        () ->
            layers
                .readRange(recovered, hashes, Priority.OWNERSHIP)
                .thenCompose(records -> {
                  records.forEach(logged -> store.observeEpoch(logged.getEpoch()));
                  List<LogRecord> missing = RecordReplay.selectMissingChanges(record, records);
                  return RecordReplay.findTransfer(record, records)
                      .map(transfer -> finishTransfer(record, transfer, missing))
                      .orElseGet(() ->
                          transfers.buildTransfer(
                              record,
                              new ShardOwner.Assigned(selectNewOwner(record)),
                              missing,
                              mayBeServed));
                }));
  }

  private String selectNewOwner(OwnershipRecord record) {
    return record.getSuccessorClaims() ? record.getSuccessor() : membership.getOwnIncarnation();
  }

  /**
   * Builds the record that the source would have written, which the successor is using. The source
   * has checked that the changes fit inline.
   */
  private CompletableFuture<OwnershipRecord.Builder> finishTransfer(
      OwnershipRecord record, ShardTransfer transfer, List<LogRecord> missing) {
    return layers
        .resolveReferences(missing, Priority.RECOVERY)
        .thenApply(resolved ->
            OwnershipStore.buildTransfer(
                    record,
                    new ShardOwner.Assigned(transfer.getSuccessor()),
                    record.getInlineChangesList())
                .addAllInlineChanges(Lists.transform(resolved, LogRecord::getChange)))
        .thenCompose(next ->
            transfers.fitsInline(next.getInlineChangesList())
                ? completedFuture(next)
                : requireCurrent(record).thenApply(_ -> next));
  }

  /**
   * An outdated record would add all changes since an earlier checkpoint to a write that must fail.
   */
  private CompletableFuture<Void> requireCurrent(OwnershipRecord record) {
    return store
        .readRecord(ShardId.of(record), Priority.OWNERSHIP)
        .thenAccept(current ->
            checkState(
                current.value().equals(record),
                "The record of shard %s has changed",
                ShardId.of(record)));
  }

  /**
   * A record that was read before its owner's last checkpoint lacks changes that the recovered
   * records no longer have. Merging the two then fails, before the write could find the conflict.
   */
  private CompletableFuture<Void> detectConflict(
      Versioned<OwnershipRecord> record, Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof IllegalStateException
        ? store
            .readRecord(ShardId.of(record.value()), Priority.OWNERSHIP)
            .thenCompose(current ->
                current.etag().equals(record.etag()) ? failedFuture(failure) : actOnRecord(current))
        : failedFuture(failure);
  }

  /** Loads cells and runs requests while the mark is being written, which saves a round trip. */
  private CompletableFuture<CasResult<OwnershipRecord>> writeClaim(
      Versioned<OwnershipRecord> record, OwnershipRecord.Builder claim) {
    OwnershipStore.Replacement write =
        store.startReplacement(record.etag(), claim, Priority.OWNERSHIP);
    return write
        .written()
        .thenCompose(result -> {
          if (result instanceof CasResult.Applied<OwnershipRecord>
              && claim.getOwner().equals(membership.getOwnIncarnation())) {
            CompletableFuture<Void> activation =
                shards.activateBeforeMark(result.current(), write.marked());
            statuses.announceClaim(OwnershipStore.toRoute(result.current().value()));
            return activation.thenCompose(_ -> write.marked());
          }
          return write.marked();
        });
  }

  /**
   * Another node may write the claim. Its record would lack the files that this one has added, and
   * the owner can then retire, which removes the recovered records from {@code ownerLease}.
   */
  private boolean canServeEarly(
      Versioned<OwnershipRecord> record, Lease ownerLease, OwnershipRecord.Builder claim) {
    return preparedRecords.contains(record)
        && ownerLease.getState() == LeaseState.RECOVERED
        && claim.getLayersCount() == record.value().getLayersCount()
        && claim.getKeys().getRunsCount() == record.value().getKeys().getRunsCount();
  }

  /** Answers requests while {@code claim} and its mark are being written. */
  private CompletableFuture<Void> serveEarly(
      Versioned<OwnershipRecord> record, OwnershipRecord claim) {
    CompletableFuture<Void> stored = shards.activatePreparedClaim(claim, record.etag());
    statuses.announceClaim(OwnershipStore.toRoute(claim));
    return stored.thenRun(() -> recordClaim(record.value()));
  }

  private CompletableFuture<Void> claimShard(Versioned<OwnershipRecord> record, Lease ownerLease) {
    // A node that has begun to drain finishes its prepared claims, and hands those shards off.
    if (!acceptingShards.getAsBoolean() && !preparedRecords.contains(record)) {
      return completedFuture(null);
    }
    if (!record.value().getLostKey().isEmpty()) {
      return failedFuture(
          new CorruptObjectException(
              record.value().getLostKey(),
              "is being given up; if `cellfleet accept-loss` has ended, repeat it with that key",
              /* isUnreadable= */ true));
    }
    if (FormatVersion.isFormat2(record.value()) && !ownLease.isFleetFinalized()) {
      // An older node could still recover this incarnation. The claim is repeated after the
      // upgrade.
      membership.observeFinalization();
      return completedFuture(null);
    }
    claimCount++;
    boolean mayBeServed = record.value().getSuccessorClaims() && !preparedRecords.contains(record);
    CompletableFuture<OwnershipRecord.Builder> claim =
        buildClaim(record.value(), ownerLease.getRecoveredRecords(), mayBeServed);
    return claim
        .handle((_, failure) -> Optional.ofNullable(failure))
        .thenCompose(failure ->
            failure.isEmpty()
                ? submitClaim(record, ownerLease, claim.resultNow())
                : detectConflict(record, failure.get()))
        .whenComplete((_, _) -> claimCount--);
  }

  private CompletableFuture<Void> submitClaim(
      Versioned<OwnershipRecord> record, Lease ownerLease, OwnershipRecord.Builder claim) {
    claim.setFormatVersion(ownLease.getPublishedLease().getFormatVersion());
    if (canServeEarly(record, ownerLease, claim)) {
      return serveEarly(record, claim.build());
    }
    return writeClaim(record, claim)
        .thenCompose(result -> {
          OwnershipRecord current = result.current().value();
          if (!current.getOwner().equals(membership.getOwnIncarnation())) {
            if (result instanceof CasResult.Applied<OwnershipRecord>) {
              // The source may have failed before it told its successor.
              statuses.announceClaim(OwnershipStore.toRoute(current));
            }
          } else if (result instanceof CasResult.Applied<OwnershipRecord>) {
            recordClaim(record.value());
            return completedFuture(null);
          }
          return actOnRecord(result.current());
        });
  }

  private void recordClaim(OwnershipRecord claimed) {
    moves.recordClaim(
        ShardId.of(claimed),
        membership.findEndedLease(claimed.getOwner()).map(Lease::getNodeId).orElse(""));
  }
}
