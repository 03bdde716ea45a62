package io.cellfleet.core.shard.memory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.LoadedPage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Loads one cell at a time: all of a small cell, or the first page of a large one and then the
 * pages that its calls need. A cell has one load at a time.
 *
 * <p>Each method's result is that of {@link CellLoader#loadCell}. Not thread-safe. The node's event
 * loop owns each instance.
 */
public final class PageLoader {
  /** Each page would read all of a cell that has more bytes than this in layers of format 1. */
  private static final long MAX_UNPAGED_BYTES = 512 << 10;

  /** Reading this many pages at once takes less time than a second round trip. */
  private static final int MAX_UNPAGED_PAGE_COUNT = 16;

  private final TaskScope scope;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final ExpiryHorizon horizon;
  private final LoadQueue queue;
  private final Counters counters;

  PageLoader(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      ExpiryHorizon horizon,
      LoadQueue queue,
      Counters counters) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.horizon = horizon;
    this.queue = queue;
    this.counters = counters;
  }

  /** Returns whether a cell of {@code cellBytes} may be left partly resident. */
  static boolean isWorthPaging(long cellBytes, int pageBytes) {
    return cellBytes > (long) MAX_UNPAGED_PAGE_COUNT * pageBytes;
  }

  /** Returns whether a page of a cell with {@code hash} can be read without the rest of it. */
  static boolean isStoredInPages(Shard shard, long hash) {
    return shard.usesFormat2()
        && shard.getRuns().selectLayers(hash).stream()
            .allMatch(layer ->
                Layers.isCellFile(layer)
                    || LayerStore.countBytes(layer, Layers.toRange(hash)) <= MAX_UNPAGED_BYTES);
  }

  /** Loads the page of the resident {@code cell} with {@code key}, or else all missing pages. */
  public CompletableFuture<Boolean> loadPages(
      Shard shard, ResidentCell cell, Optional<ByteString> key) {
    ShardId range = ShardId.ofHash(cell.getId().hash());
    CompletableFuture<Boolean> running = shard.getCache().getLoads().get(range);
    if (running != null) {
      return running;
    }
    return queue.registerLoad(
        shard,
        range,
        () ->
            readPages(
                shard,
                cell.getId(),
                key,
                Optional.of(cell),
                page -> shard.getCache().addPage(cell, page)));
  }

  /** Makes the cell {@code id} resident. Its hash must have no load. */
  CompletableFuture<Boolean> loadFirstPage(Shard shard, CellId id) {
    return queue.registerLoad(
        shard,
        ShardId.ofHash(id.hash()),
        () ->
            countBytes(shard, id.hash(), Optional.empty())
                .thenCompose(bytes ->
                    addCell(
                        shard,
                        id,
                        isWorthPaging(bytes, layers.getBlockBytes())
                            ? Optional.of(ByteString.EMPTY)
                            : Optional.empty()))
                .thenCompose(admitted ->
                    admitted && !shard.getCache().isResident(id)
                        ? addCell(shard, id, Optional.empty())
                        : completedFuture(admitted)));
  }

  private CompletableFuture<Boolean> addCell(Shard shard, CellId id, Optional<ByteString> key) {
    return readPages(
        shard,
        id,
        key,
        Optional.empty(),
        page -> {
          // A load of a range may have added the cell meanwhile.
          if (page.isSufficientForState() && !shard.getCache().isResident(id)) {
            shard.getCache().addCell(id, page.toState());
          }
        });
  }

  private CompletableFuture<Boolean> readPages(
      Shard shard,
      CellId id,
      Optional<ByteString> key,
      Optional<ResidentCell> resident,
      Consumer<LoadedPage> consumer) {
    return countBytes(shard, id.hash(), key)
        .thenCompose(bytes ->
            queue.readContent(
                shard,
                ShardId.ofHash(id.hash()),
                bytes,
                content ->
                    // A load of a range may have added the cell while this one was queued.
                    resident.isEmpty() && shard.getCache().isResident(id)
                        ? completedFuture(null)
                        : selectCommitted(content, id, resident)
                            .thenCompose(committed -> readMerged(committed, id, key))
                            .thenCompose(merged -> scope.compute(() -> new LoadedPage(merged)))
                            .thenAccept(page -> {
                              // After a split, the child may have evicted or changed the cell.
                              if (shards.contains(shard)) {
                                consumer.accept(page);
                                counters.increment(
                                    resident.isPresent()
                                        ? Counters.Event.PAGES_LOADED
                                        : Counters.Event.RANGES_LOADED);
                              }
                            })));
  }

  /**
   * Omits the changes of {@code id} that are not committed. The page is added to the committed
   * state too, which must not reveal a later deletion of the cell.
   */
  private CompletableFuture<ShardContent> selectCommitted(
      ShardContent content, CellId id, Optional<ResidentCell> resident) {
    long maxVersion = resident.map(ResidentCell::getCommittedVersion).orElse(Long.MAX_VALUE);
    return scope.compute(() ->
        new ShardContent(
            content.layers(),
            content.laterChanges().stream()
                .filter(
                    change -> change.getHash() == id.hash() && change.getVersion() <= maxVersion)
                .toList()));
  }

  private CompletableFuture<CellChange> readMerged(
      ShardContent content, CellId id, Optional<ByteString> key) {
    long horizonDateSeconds = horizon.getDateSeconds();
    CompletableFuture<Optional<CellChange>> merged =
        key.isPresent()
            ? content.readMergedPage(
                scope, layers, id, key.get(), horizonDateSeconds, Priority.RESTORE)
            : content
                .readMerged(scope, layers, Layers.toRange(id.hash()), horizon, Priority.RESTORE)
                .thenApply(cells ->
                    cells.stream().filter(change -> CellId.of(change).equals(id)).findFirst());
    return merged.thenApply(change -> change.orElse(CellChange.getDefaultInstance()));
  }

  /** Only an index shows the size of a page, which may be one value of many megabytes. */
  private CompletableFuture<Long> countBytes(Shard shard, long hash, Optional<ByteString> key) {
    return Futures.mapAll(
            shard.getRuns().selectLayers(hash),
            layer ->
                // The read reports the damage.
                CorruptObjectException.recoverWith(
                    layers.openLayer(layer, Priority.RESTORE), _ -> completedFuture(layer)))
        .thenApply(opened ->
            opened.stream()
                .mapToLong(layer -> LayerStore.countCellBytes(layer, hash, key))
                .summaryStatistics())
        .thenApply(
            bytes -> key.isPresent() ? ShardContent.estimatePageReadBytes(bytes) : bytes.getSum());
  }
}
