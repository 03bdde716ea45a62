package io.cellfleet.core.shard.keys;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import java.time.Duration;

/** Remembers the clients' idempotency keys of the owned shards for the fleet's retention. */
public final class KeySubsystem {
  public final KeyIndex index;
  public final KeyCheckpointer checkpointer;

  public KeySubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      Membership membership,
      OwnedShards shards,
      ExpiryHorizon horizon,
      MemoryBudget memory) {
    TaskScope scope = context.scope();
    var store = new KeyFileStore(scope, storage.bucket, context.config().tuning().blockBytes());
    var clock = new RetentionClock(storage.settings, horizon, context.clock());
    long budgetBytes = context.config().getMaxKeyFilterBytes();
    index = new KeyIndex(scope, store, shards, clock, memory, context.counters(), budgetBytes);
    var compactor =
        new KeyCompactor(
            scope, store, shards, index, clock, storage.shardFiles, context.counters());
    checkpointer = new KeyCheckpointer(scope, store, index, compactor, clock);
    var sweeper = new KeyFileSweeper(storage.bucket, shards, horizon, storage.deletions);
    var monitor = new KeyMemoryMonitor(scope, shards, membership, index, clock);

    Lifecycle lifecycle = context.lifecycle();
    lifecycle.runAfterJoin(index::startTimers);
    lifecycle.runAfterJoin(compactor::startTimers);
    lifecycle.runAfterJoin(() -> sweeper.startTimers(scope));
    lifecycle.runAfterJoin(monitor::startTimers);

    Registry registry = context.registry();
    registry.addGauge("damaged_key_files", index::countDamagedFiles);
    registry.addGauge("key_filter_bytes", index::getFilterBytes);
    registry.addGauge("key_filter_limit_bytes", index::getBudgetBytes);
    registry.addGauge(
        "key_memory_remaining_seconds",
        () -> monitor.findTimeUntilFull().map(Duration::toSeconds).orElse(-1L));
  }
}
