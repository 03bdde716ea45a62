package io.cellfleet.core.checkpoint;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.state.CellChanges;
import io.cellfleet.core.time.ExpiryHorizon;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Consecutive layers of a shard, oldest first, and the changes that follow them. */
public record ShardContent(List<Layer> layers, List<CellChange> laterChanges) {
  /** Returns one change per cell in {@code hashes}, at the cost of at most one GET per layer. */
  public CompletableFuture<List<CellChange>> readMerged(
      TaskScope scope,
      LayerStore store,
      Range<Long> hashes,
      ExpiryHorizon horizon,
      Priority priority) {
    long horizonDateSeconds = horizon.getDateSeconds();
    return Futures.flatMapAll(layers, layer -> store.readRange(layer, hashes, priority))
        .thenCompose(records ->
            scope.compute(() ->
                CellChanges.mergeByCell(
                    Iterables.concat(
                        Lists.transform(records, LogRecord::getChange),
                        Iterables.filter(
                            laterChanges, change -> hashes.contains(change.getHash()))),
                    horizonDateSeconds)));
  }
}
