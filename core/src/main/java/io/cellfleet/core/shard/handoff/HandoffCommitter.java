package io.cellfleet.core.shard.handoff;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.HandoffCompletion;
import io.cellfleet.core.proto.HandoffOffer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.Move;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.proto.ShardMove;
import io.cellfleet.core.proto.ShardTransfer;
import io.cellfleet.core.shard.activity.MoveHistory;
import io.cellfleet.core.shard.checkpoint.TransferBuilder;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Changes a shard's owner, once {@link HandoffSender} has found a target and sent it a snapshot.
 *
 * <p>A <em>logged</em> handoff pauses the shard for one commit:
 *
 * <ol>
 *   <li>While it still serves, the source names the target as the successor in the ownership
 *       record.
 *   <li>It freezes the shard and logs a {@link ShardTransfer}. Meanwhile the target stages the next
 *       record: the new owner, the next generation, and every change since the checkpoint.
 *   <li>Once the transfer is committed, the target serves, and the waiting requests are redirected.
 *   <li>The source writes that record, and keeps its log records until then. If it fails first, the
 *       target or a claim writes it.
 * </ol>
 *
 * <p>Otherwise the shard pauses until that record and its mark are written. That applies to format
 * 1, and to changes that are too large for the record. Those are merged first, and spilled into a
 * layer if necessary. The target cannot replay them, so it discards the snapshot.
 *
 * <p>Invariant: a frozen shard never serves again, so a delayed write cannot leave it with two
 * owners.
 */
final class HandoffCommitter {
  private static final int MAX_RECORDED_MOVES = 4;

  private final TaskScope scope;
  private final StoreClock clock;
  private final OwnedShards shards;
  private final TransferBuilder transfers;
  private final CommitLog commitLog;
  private final PeerClient peers;
  private final MoveHistory moves;

  HandoffCommitter(
      TaskScope scope,
      StoreClock clock,
      OwnedShards shards,
      TransferBuilder transfers,
      CommitLog commitLog,
      PeerClient peers,
      MoveHistory moves) {
    this.scope = scope;
    this.clock = clock;
    this.shards = shards;
    this.transfers = transfers;
    this.commitLog = commitLog;
    this.peers = peers;
    this.moves = moves;
  }

  /** Names {@code target} as the successor, if the shard's format permits a logged handoff. */
  CompletableFuture<Void> prepareHandoff(Shard shard, Member target) {
    return shard.usesFormat2()
        ? updateRecord(
            shard, OwnershipStore.buildPreparation(shard.getRecord(), target.getIncarnation()))
        : completedFuture(null);
  }

  /** Removes the successor, which could not retire while a record names it. */
  CompletableFuture<Void> cancelHandoff(Shard shard, Member target, HandoffOffer offer) {
    cancelReservation(target, offer);
    return isPrepared(shard, target)
        ? updateRecord(shard, shard.getRecord().toBuilder().clearSuccessor())
        : completedFuture(null);
  }

  /** Completes once {@code shard} has been removed from this node. */
  CompletableFuture<Void> commitHandoff(
      Shard shard, Member target, HandoffOffer offer, ShardSnapshot snapshot) {
    shard.freeze();
    List<CellChange> changes = shard.listUncheckpointedChanges(Long.MAX_VALUE);
    boolean replayable = transfers.fitsInline(changes);
    ShardMove move =
        moves.buildHandoff(shard.getId(), target.getLease().getNodeId(), offer.getReason());
    HandoffCompletion completion =
        HandoffCompletion.newBuilder()
            // An id that matches no reservation makes the target start without resident cells.
            .setHandoffId(replayable ? offer.getHandoffId() : scope.getRandom().nextLong())
            .addAllUnloaded(snapshot.unloadedHashes())
            .setMove(move)
            .build();
    return buildRecord(shard, new ShardOwner.Assigned(target.getIncarnation()), changes)
        .thenCompose(record ->
            replayable && isPrepared(shard, target)
                ? logTransfer(shard, target, record.build(), completion)
                : writeTransfer(shard, record)
                    .thenCompose(result -> sendCompletion(target, completion, result)))
        .thenAccept(route -> {
          if (!replayable) {
            cancelReservation(target, offer);
          }
          shards.removeShard(shard, route);
          moves.recordHandoff(move);
        });
  }

  /** Gives {@code shard} up without a successor. */
  CompletableFuture<Void> releaseShard(Shard shard) {
    shard.freeze();
    return buildRecord(
            shard, new ShardOwner.None(), shard.listUncheckpointedChanges(Long.MAX_VALUE))
        .thenCompose(record -> writeTransfer(shard, record))
        .thenAccept(result -> {
          moves.recordRelease(shard.getId());
          shards.removeShard(shard, OwnershipStore.toRoute(result.current().value()));
        });
  }

  private CompletableFuture<CasResult<OwnershipRecord>> writeTransfer(
      Shard shard, OwnershipRecord.Builder record) {
    return commitLog
        .awaitTransferable()
        .thenCompose(_ -> shards.writeRecord(shard, record, Priority.OWNERSHIP));
  }

  /** Returns the shard's new route, once the target serves it or {@code record} is stored. */
  private CompletableFuture<Route> logTransfer(
      Shard shard, Member target, OwnershipRecord record, HandoffCompletion completion) {
    long sequence =
        commitLog.appendRecord(
            LogRecord.newBuilder()
                .setGeneration(shard.getGeneration())
                .setTransfer(
                    ShardTransfer.newBuilder()
                        .setHash(shard.getId().getStartHash())
                        .setSuccessor(target.getIncarnation())));
    CompletableFuture<Void> committed = commitLog.awaitCommit(sequence);
    PeerRequest.Builder staging =
        PeerRequest.newBuilder()
            .setHandoffStaging(addRecord(completion, record, shard.getConfirmedRecord().etag()));
    PeerRequest.Builder activation =
        PeerRequest.newBuilder().setHandoffActivation(completion.getHandoffId());
    CompletableFuture<PeerResponse> activated =
        peers
            .sendControl(target, staging)
            .thenCombine(committed, (staged, _) -> staged)
            .thenCompose(staged ->
                staged.getConfirmed()
                    ? peers.sendControl(target, activation)
                    : completedFuture(staged));
    CompletableFuture<CasResult<OwnershipRecord>> stored =
        committed.thenCompose(
            _ -> shards.writeRecord(shard, record.toBuilder(), Priority.OWNERSHIP));
    scope.spawn(shards.retainRecords(shard, sequence, stored));
    CompletableFuture<Route> completed =
        stored.thenCompose(result -> sendCompletion(target, completion, result));
    scope.spawn(completed);
    return activated.thenCompose(response ->
        response.getConfirmed() ? completedFuture(OwnershipStore.toRoute(record)) : completed);
  }

  /**
   * Includes the ownership record only if {@code result} is {@code Applied}. After a conflict the
   * stored record may be a later one, whose layers do not match the snapshot.
   */
  private CompletableFuture<Route> sendCompletion(
      Member target, HandoffCompletion completion, CasResult<OwnershipRecord> result) {
    return peers
        .sendControl(
            target,
            PeerRequest.newBuilder()
                .setHandoffCompletion(
                    result instanceof CasResult.Applied<OwnershipRecord>
                        ? addRecord(completion, result.current().value(), result.current().etag())
                        : completion))
        .thenApply(_ -> OwnershipStore.toRoute(result.current().value()));
  }

  private HandoffCompletion addRecord(
      HandoffCompletion completion, OwnershipRecord record, String etag) {
    return completion.toBuilder()
        .setRecord(record)
        .setEtag(etag)
        .setDateSeconds(clock.getDateSecondsForPeers())
        .build();
  }

  /** A completion without a record releases the target's reservation. */
  private void cancelReservation(Member target, HandoffOffer offer) {
    scope.spawn(
        peers.sendControl(
            target,
            PeerRequest.newBuilder()
                .setHandoffCompletion(
                    HandoffCompletion.newBuilder().setHandoffId(offer.getHandoffId()))));
  }

  private static boolean isPrepared(Shard shard, Member target) {
    return shard.getRecord().getSuccessor().equals(target.getIncarnation());
  }

  private CompletableFuture<Void> updateRecord(Shard shard, OwnershipRecord.Builder record) {
    return shards
        .updateRecord(shard, record, Priority.OWNERSHIP)
        .thenAccept(shard::adoptCheckpoint);
  }

  /** {@code changes} are all that the shard's layers lack, committed or not. */
  private CompletableFuture<OwnershipRecord.Builder> buildRecord(
      Shard shard, ShardOwner newOwner, List<CellChange> changes) {
    OwnershipRecord current = shard.getRecord();
    CompletableFuture<OwnershipRecord.Builder> transfer =
        transfers.fitsInline(changes)
            ? completedFuture(OwnershipStore.buildTransfer(current, newOwner, changes))
            : transfers.buildTransfer(
                current,
                newOwner,
                changes.stream()
                    .skip(current.getInlineChangesCount())
                    .map(LogRecords::wrapChange)
                    .toList(),
                /* mayBeServed= */ false);
    return transfer.thenApply(transferred -> {
      transferred.addMoves(
          Move.newBuilder()
              .setSourceIncarnation(current.getOwner())
              .setDateSeconds(clock.getDateSecondsForPeers()));
      return transferred.getMovesCount() > MAX_RECORDED_MOVES
          ? transferred.removeMoves(0)
          : transferred;
    });
  }
}
