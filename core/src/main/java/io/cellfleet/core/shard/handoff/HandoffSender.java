package io.cellfleet.core.shard.handoff;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.HandoffCompletion;
import io.cellfleet.core.proto.HandoffOffer;
import io.cellfleet.core.proto.Move;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.ShardMove;
import io.cellfleet.core.shard.activity.MoveHistory;
import io.cellfleet.core.shard.checkpoint.Checkpointer;
import io.cellfleet.core.shard.checkpoint.TransferBuilder;
import io.cellfleet.core.shard.keys.KeyIndex;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.CompactionPolicy;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardOwner;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The source's side of a handoff.
 *
 * <ol>
 *   <li>The target reserves memory, or refuses.
 *   <li>The source streams a snapshot of the resident cells, and goes on serving. Meanwhile the
 *       target loads the filters of the idempotency keys.
 *   <li>It freezes the shard and makes one conditional write: the new owner, the next generation,
 *       and every change since the checkpoint, committed or not. The record alone now restores the
 *       shard.
 *   <li>The target replays those changes on the snapshot, and the waiting requests are redirected.
 * </ol>
 *
 * <p>Changes that are too large for the record are merged first, and spilled into a layer if
 * necessary. The target cannot replay those, so it discards the snapshot and loads cells on demand.
 *
 * <p>Invariant: a frozen shard never serves again, so a delayed write cannot leave it with two
 * owners.
 */
public final class HandoffSender {
  /** How a handoff ended. */
  public sealed interface Outcome {
    /** The shard has left this node. */
    record Moved() implements Outcome {}

    /** The shard stays here. {@code targetShare} is the share that the target reported, or 0. */
    record Refused(double targetShare) implements Outcome {}
  }

  private static final int MAX_RECORDED_MOVES = 4;

  /**
   * After this many failed transfers of its resident cells, as on a slow link, a shard moves
   * without them.
   */
  private static final int MAX_FAILED_TRANSFERS = 2;

  /**
   * A shard with this many unmerged runs is not checkpointed before an offer. Otherwise each failed
   * handoff would add a layer, which every later load has to read.
   */
  private static final int MAX_UNMERGED_RUNS = 6;

  /** A target needs seconds to load larger filters, during which the shard's changes accumulate. */
  private static final long LARGE_FILTER_BYTES = 32 << 20;

  private final TaskScope scope;
  private final StoreClock clock;
  private final OwnedShards shards;
  private final Checkpointer checkpointer;
  private final TransferBuilder transfers;
  private final MemoryBudget memory;
  private final PeerClient peers;
  private final KeyFilterPreloader preloader;
  private final MoveHistory moves;
  private final long checkpointBytes;

  public HandoffSender(
      TaskScope scope,
      Tuning tuning,
      StoreClock clock,
      OwnedShards shards,
      Checkpointer checkpointer,
      TransferBuilder transfers,
      MemoryBudget memory,
      PeerClient peers,
      KeyIndex keys,
      MoveHistory moves) {
    this.scope = scope;
    this.clock = clock;
    this.shards = shards;
    this.checkpointer = checkpointer;
    this.transfers = transfers;
    this.memory = memory;
    this.peers = peers;
    this.preloader = new KeyFilterPreloader(scope, peers, keys);
    this.moves = moves;
    this.checkpointBytes = tuning.checkpointBytes();
  }

  /**
   * Hands {@code shard} to {@code target}.
   *
   * @param terms the shares by which the target decides whether to accept
   * @param stateDeadlineNanos when to stop sending resident cells; if it has passed, none is sent
   *     and the target loads them on demand
   */
  public CompletableFuture<Outcome> moveShard(
      Shard shard, Member target, HandoffTerms terms, long stateDeadlineNanos) {
    HandoffOffer.Builder description =
        terms
            .toOffer()
            .setHandoffId(scope.getRandom().nextLong())
            .setShard(shard.getId().bits())
            .setKeyFilterBytes(preloader.getFilterBytes(shard));
    if (scope.readNanos() < stateDeadlineNanos
        && shard.getFailedTransferCount() < MAX_FAILED_TRANSFERS) {
      ShardSnapshot.describeCells(shard, scope.readNanos(), description);
    }
    HandoffOffer offer = description.build();
    return shard.runExclusively(() ->
        checkpointIfLarge(shard)
            .thenCompose(
                _ -> peers.sendControl(target, PeerRequest.newBuilder().setHandoffOffer(offer)))
            .thenCompose(response ->
                response.hasReservedBytes()
                    ? preloadLargeFilters(shard, target, offer, stateDeadlineNanos)
                        .thenCompose(_ ->
                            transferShard(
                                shard,
                                target,
                                offer,
                                response.getReservedBytes(),
                                stateDeadlineNanos))
                    : completedFuture(new Outcome.Refused(response.getProjectedShare()))));
  }

  /** Gives {@code shard} up without a successor. Any node can then claim it. */
  public CompletableFuture<Void> releaseShard(Shard shard) {
    return shard.runExclusively(() ->
        freezeAndWriteOwner(shard, new ShardOwner.None())
            .thenAccept(result -> {
              moves.recordRelease(shard.getId());
              shards.removeShard(shard, OwnershipStore.toRoute(result.current().value()));
            }));
  }

  private CompletableFuture<Void> checkpointIfLarge(Shard shard) {
    return shard.getUncheckpointedBytes() > checkpointBytes
            && CompactionPolicy.countUnmergedRuns(shard.getLayers()) < MAX_UNMERGED_RUNS
        ? checkpointer.checkpointShard(shard)
        : completedFuture(null);
  }

  private CompletableFuture<Void> preloadLargeFilters(
      Shard shard, Member target, HandoffOffer offer, long stateDeadlineNanos) {
    return offer.getKeyFilterBytes() > LARGE_FILTER_BYTES
        ? preloader
            .preloadFilters(shard, target, offer.getHandoffId(), stateDeadlineNanos)
            .thenCompose(_ -> checkpointIfLarge(shard))
        : completedFuture(null);
  }

  private CompletableFuture<Outcome> transferShard(
      Shard shard, Member target, HandoffOffer offer, long reservedBytes, long stateDeadlineNanos) {
    // If the target reserved all of the offered resident_bytes, send every cell, even if the shard
    // has grown since the offer.
    long budgetBytes =
        reservedBytes > 0 && reservedBytes == offer.getResidentBytes()
            ? Long.MAX_VALUE
            : reservedBytes;
    var snapshot = ShardSnapshot.capture(shard.getCache(), budgetBytes, scope.readNanos());
    return new StateStream(scope, memory, peers, target, offer.getHandoffId(), stateDeadlineNanos)
        .sendSnapshot(snapshot)
        .thenCombine(
            preloader.preloadFilters(shard, target, offer.getHandoffId(), stateDeadlineNanos),
            (streamed, _) -> streamed)
        .thenCompose(streamed ->
            streamed
                ? commitHandoff(shard, target, offer, snapshot)
                : cancelHandoff(shard, target, offer));
  }

  private CompletableFuture<Outcome> cancelHandoff(Shard shard, Member target, HandoffOffer offer) {
    shard.countFailedTransfer();
    cancelReservation(target, offer);
    return completedFuture(new Outcome.Refused(0));
  }

  /** A completion without a record releases the target's reservation. */
  private void cancelReservation(Member target, HandoffOffer offer) {
    scope.spawn(sendCompletion(target, offer.getHandoffId(), HandoffCompletion.newBuilder()));
  }

  private CompletableFuture<Outcome> commitHandoff(
      Shard shard, Member target, HandoffOffer offer, ShardSnapshot snapshot) {
    boolean replayable = transfers.fitsInline(shard.listUncheckpointedChanges(Long.MAX_VALUE));
    // A completion that matches no reservation makes the target start without resident cells.
    long handoffId = replayable ? offer.getHandoffId() : scope.getRandom().nextLong();
    return freezeAndWriteOwner(shard, new ShardOwner.Assigned(target.getIncarnation()))
        .thenCompose(result -> {
          ShardMove move =
              moves.buildHandoff(shard.getId(), target.getLease().getNodeId(), offer.getReason());
          return sendCompletion(target, handoffId, buildCompletion(result, snapshot).setMove(move))
              .thenApply(_ -> {
                if (!replayable) {
                  cancelReservation(target, offer);
                }
                shards.removeShard(shard, OwnershipStore.toRoute(result.current().value()));
                moves.recordHandoff(move);
                return new Outcome.Moved();
              });
        });
  }

  /**
   * Includes the ownership record only if {@code result} is {@code Applied}. After a conflict the
   * stored record is a later one, whose layers may not match {@code snapshot}.
   */
  private HandoffCompletion.Builder buildCompletion(
      CasResult<OwnershipRecord> result, ShardSnapshot snapshot) {
    HandoffCompletion.Builder completion = HandoffCompletion.newBuilder();
    if (result instanceof CasResult.Applied<OwnershipRecord>(Versioned<OwnershipRecord> record)) {
      completion
          .setRecord(record.value())
          .setEtag(record.etag())
          .setDateSeconds(clock.getDateSecondsForPeers())
          .addAllUnloaded(snapshot.unloadedHashes());
    }
    return completion;
  }

  private CompletableFuture<?> sendCompletion(
      Member target, long handoffId, HandoffCompletion.Builder completion) {
    completion.setHandoffId(handoffId);
    return peers.sendControl(target, PeerRequest.newBuilder().setHandoffCompletion(completion));
  }

  private CompletableFuture<CasResult<OwnershipRecord>> freezeAndWriteOwner(
      Shard shard, ShardOwner newOwner) {
    shard.freeze();
    OwnershipRecord current = shard.getRecord().value();
    List<CellChange> changes = shard.listUncheckpointedChanges(Long.MAX_VALUE);
    CompletableFuture<OwnershipRecord.Builder> transfer =
        transfers.fitsInline(changes)
            ? completedFuture(OwnershipStore.buildTransfer(current, newOwner, changes))
            : transfers.buildTransfer(
                current,
                newOwner,
                changes.stream()
                    .skip(current.getInlineChangesCount())
                    .map(LogRecords::wrapChange)
                    .toList());
    return transfer.thenCompose(transferred -> {
      transferred.addMoves(
          Move.newBuilder()
              .setSourceIncarnation(current.getOwner())
              .setDateSeconds(clock.getDateSecondsForPeers()));
      if (transferred.getMovesCount() > MAX_RECORDED_MOVES) {
        transferred.removeMoves(0);
      }
      return shards.writeRecord(shard, transferred, Priority.OWNERSHIP);
    });
  }
}
