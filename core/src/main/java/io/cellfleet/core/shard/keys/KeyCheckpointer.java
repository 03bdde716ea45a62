package io.cellfleet.core.shard.keys;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.IndexedRun;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.RunIndex;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Computes the {@link StoredKeys} of a shard's next ownership record.
 *
 * <p>Invariant: the write that drops a change from a shard's log, or merges it, also lists the
 * change's key entry. The node's event loop owns each instance.
 */
public final class KeyCheckpointer {

  private final TaskScope scope;
  private final KeyFileStore store;
  private final KeyIndex index;
  private final KeyCompactor compactor;
  private final RetentionClock clock;

  KeyCheckpointer(
      TaskScope scope,
      KeyFileStore store,
      KeyIndex index,
      KeyCompactor compactor,
      RetentionClock clock) {
    this.scope = scope;
    this.store = store;
    this.index = index;
    this.compactor = compactor;
    this.clock = clock;
  }

  /** Returns whether a checkpoint would publish a merge, drop expired keys or correct a count. */
  public boolean isCheckpointDue(Shard shard) {
    KeyRetention retention = clock.getRetention();
    return compactor.hasResult(shard)
        || shard.getUnindexedKeys().haveInlineEntriesExpired(retention)
        || shard.getRecord().getKeys().getRunsList().stream()
            .anyMatch(run ->
                retention.hasExpired(run)
                    || countEntries(index.getFilters(shard), run) != run.getEntryCount());
  }

  /**
   * Writes the key file, if any, for a checkpoint or a split that covers {@code changes}. The
   * caller holds the shard exclusively.
   */
  public CompletableFuture<StoredKeys> prepareUpdate(Shard shard, List<CellChange> changes) {
    ShardFilters filters = index.getFilters(shard);
    StoredKeys current = shard.getRecord().getKeys();
    List<LayerRun> runs = new ArrayList<>(index.listRuns(shard));
    List<IndexedRun> written = new ArrayList<>();
    for (KeyCompactor.MergeResult result : compactor.takeResults(shard)) {
      if (tryReplaceInputs(runs, result)) {
        written.add(result.output());
      } else {
        compactor.deleteFiles(result.output().run());
      }
    }

    runs.replaceAll(run -> run.toBuilder().setEntryCount(countEntries(filters, run)).build());
    StoredKeys retained = current.toBuilder().clearRuns().addAllRuns(runs).build();
    CompletableFuture<ByteString> entries =
        shard.getUnindexedKeys().hasChangedEntries()
            ? scope.compute(() -> KeyFileStore.collectEntries(changes))
            : CompletableFuture.completedFuture(ByteString.EMPTY);
    return entries
        .thenCompose(collected ->
            store.addEntries(
                retained,
                collected,
                shard.getId(),
                clock.getRetention(),
                store.getBlockEntryCount(),
                Priority.CHECKPOINT))
        .thenApply(addition -> {
          addition.newRun().ifPresent(written::add);
          filters.stageRuns(written);
          return addition.keys();
        });
  }

  /** Returns those of {@code parentKeys} that belong to {@code child} of {@code parent}. */
  public StoredKeys selectChild(Shard parent, StoredKeys parentKeys, ShardId child) {
    ShardFilters filters = index.getFilters(parent);
    StoredKeys.Builder keys = KeyFileStore.selectChild(parentKeys, parent.getId(), child);
    for (LayerRun.Builder run : keys.getRunsBuilderList()) {
      filters
          .findIndex(run.getId())
          .ifPresent(runIndex -> run.setEntryCount(runIndex.selectShard(child).countEntries()));
    }
    return keys.build();
  }

  /** Adds {@code entries}, of changes that a handoff or a claim has merged, to its record. */
  public CompletableFuture<Void> addTransferredEntries(
      OwnershipRecord.Builder transfer, ByteString entries) {
    return entries.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : store
            .addEntries(
                transfer.getKeys(),
                entries,
                new ShardId(transfer.getShard()),
                clock.getRetention(),
                store.getMaxTransferEntryCount(),
                Priority.RECOVERY)
            .thenAccept(addition -> transfer.setKeys(addition.keys()));
  }

  /** The stored count may be too low if a split preceded the load of the run's filters. */
  private static long countEntries(ShardFilters filters, LayerRun run) {
    return Math.max(
        run.getEntryCount(), filters.findIndex(run.getId()).map(RunIndex::countEntries).orElse(0L));
  }

  /** Returns false if an input has left {@code runs} during the merge. */
  private static boolean tryReplaceInputs(List<LayerRun> runs, KeyCompactor.MergeResult result) {
    int start =
        Collections.indexOfSubList(runs.stream().map(LayerRun::getId).toList(), result.inputIds());
    if (start < 0) {
      return false;
    }
    runs.subList(start, start + result.inputIds().size()).clear();
    if (result.output().run().getFilesCount() > 0) {
      runs.add(start, result.output().run());
    }
    return true;
  }
}
