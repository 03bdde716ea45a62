package io.cellfleet.core.shard;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.shard.checkpoint.CheckpointSubsystem;
import io.cellfleet.core.shard.checkpoint.Checkpointer;
import io.cellfleet.core.shard.checkpoint.IndexExchange;
import io.cellfleet.core.shard.checkpoint.TransferBuilder;
import io.cellfleet.core.shard.keys.KeyIndex;
import io.cellfleet.core.shard.keys.KeySubsystem;
import io.cellfleet.core.shard.memory.BacklogBudget;
import io.cellfleet.core.shard.memory.CellLoader;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.layer.LayerStore;

/**
 * Loads and checkpoints the cells of the owned shards, within the budgets for memory and backlog.
 */
public final class ShardStateSubsystem {
  public final ExpiryHorizon horizon;
  public final MemoryBudget memory;
  public final CellLoader loader;
  public final KeyIndex keyIndex;
  public final Checkpointer checkpointer;
  public final IndexExchange indexExchange;
  public final BacklogBudget backlog;
  public final TransferBuilder transfers;

  public ShardStateSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      LogSubsystem log) {
    TaskScope scope = context.scope();
    NodeConfig config = context.config();
    Lifecycle lifecycle = context.lifecycle();
    Counters counters = context.counters();
    LayerStore layers = storage.layers;
    OwnedShards shards = ownership.shards;
    horizon = new ExpirySubsystem(context, storage, cluster, shards).horizon;
    memory =
        new MemoryBudget(
            scope,
            config.memoryLimitBytes(),
            context.memoryPlan().getOperationBufferBytes(),
            shards);
    loader =
        new CellLoader(
            scope,
            layers,
            shards,
            horizon,
            memory,
            () -> 1 + cluster.membership.listMembers(Member::isAcceptingShards).size(),
            counters);
    var keys = new KeySubsystem(context, storage, cluster.membership, shards, horizon, memory);
    keyIndex = keys.index;
    var checkpoints =
        new CheckpointSubsystem(
            context, storage, cluster, shards, log.commitLog, horizon, memory, keys.checkpointer);
    checkpointer = checkpoints.checkpointer;
    indexExchange = checkpoints.indexExchange;
    backlog = new BacklogBudget(scope, config, shards, log.commitLog, log.rollUps);
    transfers =
        new TransferBuilder(
            scope,
            config.tuning(),
            layers,
            horizon,
            memory,
            keys.checkpointer::addTransferredEntries,
            backlog::isFull);

    lifecycle.runAfterJoin(loader::startTimers);

    Registry registry = context.registry();
    registry.addStatusFields(status ->
        status
            .setResidentBytes(memory.getResidentBytes())
            .setMemoryLimitBytes(config.memoryLimitBytes()));
    registry.addGauge("pending_loads", loader::getPendingLoadCount);
  }
}
