package io.cellfleet.core.storage.layer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellPages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Consecutive layers of a shard, oldest first, and the changes that follow them. */
public record ShardContent(List<Layer> layers, List<CellChange> laterChanges) {
  /** Layers are read at the same time only up to this size. */
  private static final long BATCH_BYTES = 8 << 20;

  /** Splits {@code hashes} at the ends of blocks, into ranges of about {@code rangeBytes}. */
  public List<Range<Long>> splitRange(Range<Long> hashes, long rangeBytes) {
    List<BlockHandle> blocks =
        layers.stream()
            .flatMap(layer -> layer.getBlocksList().stream())
            .filter(block -> hashes.contains(block.getLastHash() + 1))
            .sorted(Comparator.comparingLong(BlockHandle::getLastHash))
            .toList();
    List<Range<Long>> ranges = new ArrayList<>();
    long startHash = hashes.lowerEndpoint();
    long bytes = 0;
    for (BlockHandle block : blocks) {
      bytes += block.getLength();
      if (bytes >= rangeBytes && block.getLastHash() >= startHash) {
        ranges.add(Range.closedOpen(startHash, block.getLastHash() + 1));
        startHash = block.getLastHash() + 1;
        bytes = 0;
      }
    }
    ranges.add(Range.closedOpen(startHash, hashes.upperEndpoint()));
    return ranges;
  }

  /**
   * Returns one change per cell in {@code hashes}, at the cost of at most one GET per layer.
   * However many layers there are, memory holds only the merged cells, one batch of layers and
   * their merge.
   */
  public CompletableFuture<List<CellChange>> readMerged(
      TaskScope scope,
      LayerStore store,
      Range<Long> hashes,
      ExpiryHorizon horizon,
      Priority priority) {
    return readMerged(scope, store, hashes, horizon.getDateSeconds(), priority);
  }

  /** Omits the idempotency records from before {@code horizonDateSeconds}. */
  public CompletableFuture<List<CellChange>> readMerged(
      TaskScope scope,
      LayerStore store,
      Range<Long> hashes,
      long horizonDateSeconds,
      Priority priority) {
    return readMerged(scope, store, hashes, horizonDateSeconds, priority, () -> false);
  }

  /**
   * Fails with {@link CancellationException} instead of reading a batch once {@code isCancelled}.
   */
  CompletableFuture<List<CellChange>> readMerged(
      TaskScope scope,
      LayerStore store,
      Range<Long> hashes,
      long horizonDateSeconds,
      Priority priority,
      BooleanSupplier isCancelled) {
    CompletableFuture<List<CellChange>> merged = completedFuture(List.of());
    for (List<Layer> batch :
        Batches.partitionByBytes(
            layers, layer -> LayerStore.countBytes(layer, hashes), BATCH_BYTES)) {
      merged =
          merged.thenCompose(older ->
              isCancelled.getAsBoolean()
                  ? failedFuture(new CancellationException())
                  : Futures.flatMapAll(batch, layer -> store.readRange(layer, hashes, priority))
                      .thenCompose(records ->
                          scope.compute(() ->
                              appendChanges(
                                  older,
                                  Lists.transform(records, LogRecord::getChange),
                                  horizonDateSeconds))));
    }
    return laterChanges.isEmpty()
        ? merged
        : merged.thenCompose(older ->
            scope.compute(() ->
                appendChanges(
                    older,
                    Iterables.filter(laterChanges, change -> hashes.contains(change.getHash())),
                    horizonDateSeconds)));
  }

  /**
   * Returns the page of {@code cell} that covers {@code dataKey}; see {@link CellPages#mergePages}.
   * However many layers there are, memory holds only the merged page and one batch of layers.
   */
  public CompletableFuture<Optional<CellChange>> readMergedPage(
      TaskScope scope,
      LayerStore store,
      CellId cell,
      ByteString dataKey,
      long horizonDateSeconds,
      Priority priority) {
    // The caller has opened the layers to size its reservation. One that is no longer cached counts
    // with all bytes that may belong to the cell.
    List<List<Layer>> batches =
        Batches.partitionByBytes(
            layers,
            layer ->
                LayerStore.countCellBytes(
                    store.findOpened(layer), cell.hash(), Optional.of(dataKey)),
            BATCH_BYTES);
    CompletableFuture<Optional<CellChange>> merged = completedFuture(Optional.empty());
    for (List<Layer> batch : batches) {
      merged =
          merged.thenCompose(older ->
              Futures.flatMapAll(batch, layer -> store.readPage(layer, cell, dataKey, priority))
                  .thenCompose(
                      pages -> scope.compute(() -> appendPages(older, pages, horizonDateSeconds))));
    }
    List<CellChange> laterPages =
        laterChanges.stream()
            .filter(change -> change.getHash() == cell.hash() && CellId.of(change).equals(cell))
            .toList();
    return laterPages.isEmpty()
        ? merged
        : merged.thenCompose(
            older -> scope.compute(() -> appendPages(older, laterPages, horizonDateSeconds)));
  }

  /**
   * Returns the most bytes that {@link #readMergedPage} holds at a time, if its layers have pages
   * of {@code pageBytes}.
   */
  public static long estimatePageReadBytes(LongSummaryStatistics pageBytes) {
    long largestBytes = Math.max(0, pageBytes.getMax());
    return Math.min(pageBytes.getSum(), largestBytes + Math.max(largestBytes, BATCH_BYTES));
  }

  private static Optional<CellChange> appendPages(
      Optional<CellChange> older, List<CellChange> newer, long horizonDateSeconds) {
    return CellPages.mergePages(
        Stream.concat(older.stream(), newer.stream()).toList(), horizonDateSeconds);
  }

  /**
   * Merges {@code newer} by itself first, so that a large cell of {@code older} is copied only
   * once.
   */
  private static List<CellChange> appendChanges(
      List<CellChange> older, Iterable<CellChange> newer, long horizonDateSeconds) {
    List<CellChange> mergedNewer = CellChanges.mergeByCell(newer, horizonDateSeconds);
    return older.isEmpty()
        ? mergedNewer
        : CellChanges.mergeByCell(Iterables.concat(older, mergedNewer), horizonDateSeconds);
  }
}
