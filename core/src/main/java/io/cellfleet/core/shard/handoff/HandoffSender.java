package io.cellfleet.core.shard.handoff;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.HandoffOffer;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.shard.checkpoint.Checkpointer;
import io.cellfleet.core.shard.checkpoint.IndexExchange;
import io.cellfleet.core.shard.keys.KeyIndex;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.Shard;
import java.util.concurrent.CompletableFuture;

/**
 * The source's side of a handoff.
 *
 * <ol>
 *   <li>The target reserves memory, or refuses.
 *   <li>The source streams a snapshot of the resident cells, and goes on serving. Meanwhile the
 *       target loads the filters of the idempotency keys.
 *   <li>{@link HandoffCommitter} changes the owner, and the target replays the latest changes on
 *       the snapshot.
 * </ol>
 */
public final class HandoffSender {
  /** How a handoff ended. */
  public sealed interface Outcome {
    /** The shard has left this node. */
    record Moved() implements Outcome {}

    /** The shard stays here. {@code targetShare} is the share that the target reported, or 0. */
    record Refused(double targetShare) implements Outcome {}
  }

  /**
   * After this many failed transfers of its resident cells, as on a slow link, a shard moves
   * without them.
   */
  private static final int MAX_FAILED_TRANSFERS = 2;

  /** A target needs seconds to load larger filters, during which the shard's changes accumulate. */
  private static final long LARGE_FILTER_BYTES = 32 << 20;

  private final TaskScope scope;
  private final HandoffCommitter committer;
  private final Checkpointer checkpointer;
  private final IndexExchange indexes;

  private final MemoryBudget memory;
  private final PeerClient peers;
  private final KeyFilterPreloader preloader;

  private final long checkpointBytes;

  HandoffSender(
      TaskScope scope,
      Tuning tuning,
      HandoffCommitter committer,
      Checkpointer checkpointer,
      IndexExchange indexes,
      MemoryBudget memory,
      PeerClient peers,
      KeyIndex keys) {
    this.scope = scope;
    this.committer = committer;
    this.checkpointer = checkpointer;
    this.indexes = indexes;

    this.memory = memory;
    this.peers = peers;
    this.preloader = new KeyFilterPreloader(scope, peers, keys);

    this.checkpointBytes = tuning.checkpointBytes();
  }

  /**
   * Hands {@code shard} to {@code target}.
   *
   * @param terms the shares by which the target decides whether to accept
   * @param stateDeadlineNanos when to stop sending resident cells; if it has passed, none is sent
   *     and the target loads them on demand
   * @param transferListener runs when the target has no more state to receive or load, unless it
   *     refuses the offer
   */
  public CompletableFuture<Outcome> moveShard(
      Shard shard,
      Member target,
      HandoffTerms terms,
      long stateDeadlineNanos,
      Runnable transferListener) {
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
                                stateDeadlineNanos,
                                transferListener))
                    : completedFuture(new Outcome.Refused(response.getProjectedShare()))));
  }

  /** Gives {@code shard} up without a successor. Any node can then claim it. */
  public CompletableFuture<Void> releaseShard(Shard shard) {
    return shard.runExclusively(() -> committer.releaseShard(shard));
  }

  private CompletableFuture<Void> checkpointIfLarge(Shard shard) {
    return shard.getUncheckpointedBytes() > checkpointBytes
            && Checkpointer.allowsCheckpointBeforeMove(shard)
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
      Shard shard,
      Member target,
      HandoffOffer offer,
      long reservedBytes,
      long stateDeadlineNanos,
      Runnable transferListener) {
    // If the target reserved all of the offered resident_bytes, send every cell, even if the shard
    // has grown since the offer.
    long budgetBytes =
        reservedBytes > 0 && reservedBytes == offer.getResidentBytes()
            ? Long.MAX_VALUE
            : reservedBytes;
    var snapshot = ShardSnapshot.capture(shard.getCache(), budgetBytes, scope.readNanos());
    if (!snapshot.unloadedHashes().isEmpty()) {
      indexes.sendIndexes(shard, target);
    }
    return new StateStream(scope, memory, peers, target, offer.getHandoffId(), stateDeadlineNanos)
        .sendSnapshot(snapshot)
        .thenCombine(
            preloader.preloadFilters(shard, target, offer.getHandoffId(), stateDeadlineNanos),
            (streamed, _) -> {
              transferListener.run();
              return streamed;
            })
        .thenCombine(committer.prepareHandoff(shard, target), (streamed, _) -> streamed)
        .thenCompose(streamed -> {
          if (streamed && target.isReachable()) {
            return committer
                .commitHandoff(shard, target, offer, snapshot)
                .thenApply(_ -> new Outcome.Moved());
          }
          shard.countFailedTransfer();
          return committer
              .cancelHandoff(shard, target, offer)
              .thenApply(_ -> new Outcome.Refused(0));
        });
  }
}
