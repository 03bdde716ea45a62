package io.cellfleet.core.shard.checkpoint;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.shard.keys.KeyCheckpointer;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.layer.LayerStore;

/** Flushes, merges, purges, splits and sweeps the layers of the owned shards. */
public final class CheckpointSubsystem {
  public final Checkpointer checkpointer;
  public final IndexExchange indexExchange;

  public CheckpointSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnedShards shards,
      CommitLog commitLog,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      KeyCheckpointer keys) {
    TaskScope scope = context.scope();
    Lifecycle lifecycle = context.lifecycle();
    Counters counters = context.counters();
    LayerStore layers = storage.layers;
    var compactor =
        new LayerCompactor(
            scope,
            layers,
            shards,
            new PurgeSchedule(horizon, storage.settings),
            memory,
            storage.shardFiles,
            counters,
            lifecycle::isReady);
    checkpointer =
        new Checkpointer(
            scope,
            layers,
            shards,
            commitLog,
            compactor,
            storage.shardFiles,
            horizon,
            memory,
            keys,
            counters);
    var splitter =
        new ShardSplitter(
            layers, shards, commitLog, storage.shardFiles, horizon, memory, keys, counters);
    var scheduler =
        new CheckpointScheduler(
            scope,
            context.config(),
            storage.bucket,
            shards,
            commitLog,
            checkpointer,
            splitter,
            cluster.membership,
            lifecycle::isReady,
            lifecycle::isReleasingShards);
    var sweeper =
        new LayerSweeper(
            storage.bucket,
            shards,
            storage.shardFiles,
            cluster.barrier,
            compactor,
            new DumpSweeper(storage.ownershipRecords, layers, storage.shardFiles, memory));
    var verifier = new DamagedLayerVerifier(shards, layers, memory);
    var preloader = new IndexPreloader(layers, storage.indexes, shards, compactor, memory);

    var dumper =
        new ResidentCellDumper(
            scope, layers, shards, commitLog, cluster.barrier, memory, storage.settings);
    storage.settings.addListener(dumper::dumpRequestedShards);

    indexExchange = new IndexExchange(scope, storage.indexes, cluster.peers);
    context
        .registry()
        .addPeerHandler(
            PeerRequest.BodyCase.CELL_FILE_INDEXES,
            (request, _) -> indexExchange.receiveIndexes(request.getCellFileIndexes()));

    lifecycle.runAfterJoin(scheduler::startTimers);
    lifecycle.runAfterJoin(compactor::startTimers);
    lifecycle.runAfterJoin(() -> sweeper.startTimers(scope, cluster.membership));
    lifecycle.runAfterJoin(() -> verifier.startTimers(scope));
    lifecycle.runAfterJoin(() -> preloader.startTimers(scope));
  }
}
