package io.cellfleet.core.shard.handoff;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.proto.HandoffCompletion;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.shard.ShardStateSubsystem;
import io.cellfleet.core.shard.activity.ActivitySubsystem;
import io.cellfleet.core.shard.activity.MoveHistory;
import io.cellfleet.core.shard.memory.BacklogBudget;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.recovery.RecoverySubsystem;

/** Sends shards to peers, and receives theirs. */
public final class HandoffSubsystem {
  public final HandoffSender sender;

  private final HandoffReceiver receiver;
  private final MoveHistory moves;

  public HandoffSubsystem(
      IncarnationContext context,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      LogSubsystem log,
      ActivitySubsystem activity,
      ShardStateSubsystem shardState,
      RecoverySubsystem recovery) {
    TaskScope scope = context.scope();
    Lifecycle lifecycle = context.lifecycle();
    moves = activity.moves;
    receiver =
        new HandoffReceiver(
            scope,
            context.clock(),
            ownership.shards,
            shardState.memory,
            shardState.keyIndex,
            () -> canAcceptShard(lifecycle, shardState.backlog),
            recovery.claimer::resolveShard);
    sender =
        new HandoffSender(
            scope,
            context.config().tuning(),
            new HandoffCommitter(
                scope,
                context.clock(),
                ownership.shards,
                shardState.transfers,
                log.commitLog,
                cluster.peers,
                moves),
            shardState.checkpointer,
            shardState.indexExchange,
            shardState.memory,
            cluster.peers,
            shardState.keyIndex);

    lifecycle.runAfterJoin(receiver::startTimers);
    lifecycle.addDrainedCondition(() -> !receiver.hasReservations());

    Registry registry = context.registry();
    registry.addPeerHandler(BodyCase.HANDOFF_OFFER, this::handleOffer);
    registry.addAsyncPeerHandler(
        BodyCase.HANDOFF_CHUNK,
        (request, response, _) ->
            receiver.handleChunk(request.getHandoffChunk()).thenApply(response::setConfirmed));
    registry.addAsyncPeerHandler(
        BodyCase.KEY_FILTER_PRELOAD,
        (request, response, _) ->
            receiver
                .handleKeyFilterPreload(request.getKeyFilterPreload())
                .thenApply(response::setConfirmed));
    registry.addPeerHandler(
        BodyCase.HANDOFF_STAGING,
        (request, response) ->
            response.setConfirmed(receiver.handleStaging(request.getHandoffStaging())));
    registry.addPeerHandler(
        BodyCase.HANDOFF_ACTIVATION,
        (request, response) ->
            response.setConfirmed(receiver.handleActivation(request.getHandoffActivation())));
    registry.addPeerHandler(BodyCase.HANDOFF_COMPLETION, this::handleCompletion);
  }

  /** A shard brings its changes since the last checkpoint, which add to {@code backlog}. */
  private static boolean canAcceptShard(Lifecycle lifecycle, BacklogBudget backlog) {
    return lifecycle.isReady() && !backlog.isFull();
  }

  private void handleOffer(PeerRequest request, PeerResponse.Builder response) {
    receiver
        .handleOffer(request.getHandoffOffer())
        .ifPresentOrElse(
            response::setReservedBytes,
            () -> response.setProjectedShare(receiver.getProjectedShare()));
  }

  private void handleCompletion(PeerRequest request, PeerResponse.Builder response) {
    HandoffCompletion completion = request.getHandoffCompletion();
    receiver.handleCompletion(completion);
    if (completion.hasMove()) {
      moves.recordReceivedHandoff(completion.getMove());
    }
    response.setConfirmed(true);
  }
}
