package io.cellfleet.core.storage.layer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecordOrBuilder;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.state.CellId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Writes and reads layers: immutable objects of separately checksummed blocks of records.
 *
 * <p>In format 1, the block index is in the {@link Layer} that references the object, so any hash
 * range costs one GET. A cell file holds its own index and filters, which cost one more GET until
 * they are cached. Every read accepts both kinds. Encoding and decoding run off the event loop.
 */
public final class LayerStore {
  private static final long DEFAULT_INDEX_CACHE_BYTES = 32 << 20;

  /** The least that a read of a cell file is assumed to fetch. */
  private static final long MIN_ESTIMATED_BYTES = 64 << 10;

  private static final int MIN_FILE_BLOCKS = 32;
  private static final int MAX_FILE_BLOCKS = 128;
  private static final int FILES_PER_RUN = 128;

  private final TaskScope scope;
  private final Bucket bucket;
  private final Function<String, Bucket> findBucket;
  private final int blockBytes;
  private final PrefetchedBlocks prefetched;
  private final IndexCache indexes;
  private final IndexReader indexReader;

  public LayerStore(TaskScope scope, Bucket bucket, int blockBytes) {
    this(scope, bucket, blockBytes, new IndexCache(DEFAULT_INDEX_CACHE_BYTES));
  }

  public LayerStore(TaskScope scope, Bucket bucket, int blockBytes, IndexCache indexes) {
    this(scope, bucket, _ -> bucket, blockBytes, indexes);
  }

  /** Writes to {@code bucket}, and reads each key from the result of {@code findBucket}. */
  public LayerStore(
      TaskScope scope, Bucket bucket, Function<String, Bucket> findBucket, int blockBytes) {
    this(scope, bucket, findBucket, blockBytes, new IndexCache(DEFAULT_INDEX_CACHE_BYTES));
  }

  private LayerStore(
      TaskScope scope,
      Bucket bucket,
      Function<String, Bucket> findBucket,
      int blockBytes,
      IndexCache indexes) {
    this.findBucket = findBucket;
    this.scope = scope;
    this.bucket = bucket;
    this.blockBytes = blockBytes;
    this.prefetched = new PrefetchedBlocks(scope, bucket);
    this.indexes = indexes;
    this.indexReader = new IndexReader(scope, findBucket, indexes);
  }

  public int getBlockBytes() {
    return blockBytes;
  }

  /** Returns the bound on a layer with several cells: 8 MiB, with blocks of 64 KiB. */
  public long getMaxFileBytes() {
    return (long) MAX_FILE_BLOCKS * blockBytes;
  }

  /**
   * Returns the size of the files of a run of {@code runBytes}. Small files make a purge cheap, and
   * large ones keep the ownership record small.
   */
  public long computeFileBytes(long runBytes) {
    return Math.clamp(
        runBytes / FILES_PER_RUN, (long) MIN_FILE_BLOCKS * blockBytes, getMaxFileBytes());
  }

  /**
   * Writes {@code sorted}, which has one change per cell, as a run of layers in the format of
   * {@code record}. Their keys have {@code generation}.
   */
  public CompletableFuture<List<Layer>> writeCheckpoint(
      OwnershipRecordOrBuilder record,
      long generation,
      List<CellChange> sorted,
      Priority priority) {
    return new CheckpointWriter(this, record, generation, getMaxFileBytes(), priority, _ -> {})
        .finishRun(sorted);
  }

  /** Writes changes that are in hash order, so that {@link #readRange} can read a part of them. */
  public CompletableFuture<Layer> writeIndexed(
      String key, List<LogRecord> records, Priority priority) {
    return writeBlocks(key, () -> groupIntoBlocks(records), /* indexed= */ true, priority);
  }

  /** Writes records in any order, for {@link #readAll}. */
  public CompletableFuture<Layer> writeUnindexed(
      String key, List<LogRecord> records, Priority priority) {
    return writeBlocks(key, () -> List.of(records), /* indexed= */ false, priority);
  }

  /** Writes one block for each record, so that a reference can name that record alone. */
  public CompletableFuture<Layer> writeSeparateBlocks(
      String key, List<LogRecord> records, Priority priority) {
    return writeBlocks(key, () -> Lists.partition(records, 1), /* indexed= */ false, priority);
  }

  /** Returns the records as they are stored, so without joining pages. */
  public CompletableFuture<List<LogRecord>> readAll(Layer layer, Priority priority) {
    return openLayer(layer, priority)
        .thenCompose(
            opened -> readBlocks(opened.getKey(), opened.getBlocksList(), _ -> true, priority));
  }

  /** Returns all bytes of the object of {@code layer}, after checking each frame. */
  public CompletableFuture<ByteString> readVerifiedObject(Layer layer, Priority priority) {
    String key = layer.getKey();
    return fetchBlocks(key, layer.getBlocksList(), priority)
        .thenCompose(body ->
            scope.compute(() -> {
              Layer opened =
                  Layers.isCellFile(layer)
                      ? CellFileFormat.decodeIndex(
                          key, body.substring(CellFileFormat.getIndexOffset(layer)))
                      : layer;
              LayerFormat.decodeBlocks(key, opened.getBlocksList(), body).forEach(_ -> {});
              return body;
            }));
  }

  /** Returns the records in {@code hashes}, each with a whole change. */
  public CompletableFuture<List<LogRecord>> readRange(
      Layer layer, Range<Long> hashes, Priority priority) {
    if (LayerBlocks.selectBlocks(layer, hashes).isEmpty()) {
      return completedFuture(List.of());
    }
    Layer known = findOpened(layer);
    List<BlockHandle> blocks = LayerBlocks.selectCandidates(known, hashes);

    if (blocks.isEmpty()) {
      return completedFuture(List.of());
    }
    if (Layers.isCellFile(layer)) {
      boolean readsMostOfFile =
          Layers.isCellFile(known) && 2 * countBytes(layer, hashes) >= countBytes(layer);
      if (readsMostOfFile
          || prefetched.findBlocks(layer.getKey(), layer.getBlocksList()).isPresent()) {
        return readWholeFile(layer, hashes, priority);
      }
    }
    if (Layers.isCellFile(known)) {
      return openLayer(layer, priority).thenCompose(opened -> readRange(opened, hashes, priority));
    }
    return fetchBlocks(layer.getKey(), blocks, priority)
        .thenCompose(body ->
            scope.compute(() -> LayerFormat.decodeRange(layer.getKey(), blocks, body, hashes)));
  }

  /**
   * Returns the change of {@code cell} in {@code layer}, if any, or its page that covers {@code
   * dataKey}. Reads one block, unless several cells have the same hash.
   */
  public CompletableFuture<List<CellChange>> readPage(
      Layer layer, CellId cell, ByteString dataKey, Priority priority) {
    Range<Long> hashes = Layers.toRange(cell.hash());
    if (LayerBlocks.selectBlocks(layer, hashes).isEmpty()) {
      return completedFuture(List.of());
    }
    return openLayer(layer, priority)
        .thenCompose(opened ->
            Futures.flatMapAll(
                LayerBlocks.selectPages(LayerBlocks.selectCandidates(opened, hashes), dataKey),
                block ->
                    readBlocks(
                        layer.getKey(),
                        List.of(block),
                        record -> CellId.of(record.getChange()).equals(cell),
                        priority)))
        .thenApply(records -> records.stream().map(LogRecord::getChange).toList());
  }

  /** Returns {@code layer} with a handle for each block. Only a cell file needs a read for that. */
  public CompletableFuture<Layer> openLayer(Layer layer, Priority priority) {
    return indexReader.openLayer(layer, priority);
  }

  /** Returns the result of {@link #openLayer} if that needs no read, and else {@code layer}. */
  public Layer findOpened(Layer layer) {
    return indexReader.findOpened(layer);
  }

  /** Returns false if the handles and the cached filters show that no layer has {@code hash}. */
  public boolean mayContain(List<Layer> layers, long hash) {
    Range<Long> hashes = Layers.toRange(hash);
    return layers.stream()
        .anyMatch(layer ->
            !LayerBlocks.selectBlocks(layer, hashes).isEmpty()
                && !LayerBlocks.selectCandidates(findOpened(layer), hashes).isEmpty());
  }

  /**
   * Returns the lowest hash of an indexed layer from {@code minHash} on. Reads at most one block.
   */
  public CompletableFuture<Optional<Long>> findFirstHash(
      Layer layer, long minHash, Priority priority) {
    List<BlockHandle> blocks =
        LayerBlocks.selectBlocks(layer, Range.closedOpen(minHash, Long.MAX_VALUE));
    if (blocks.isEmpty() || blocks.getFirst().getFirstHash() >= minHash) {
      return completedFuture(blocks.stream().findFirst().map(BlockHandle::getFirstHash));
    }
    return readBlocks(
            layer.getKey(),
            blocks.subList(0, 1),
            record -> LogRecords.getHash(record) >= minHash,
            priority)
        .thenApply(records -> records.stream().findFirst().map(LogRecords::getHash));
  }

  /** Returns {@code records} with each reference replaced by the change that it names. */
  public CompletableFuture<List<LogRecord>> resolveReferences(
      List<LogRecord> records, Priority priority) {
    return Futures.mapAll(
        records,
        record ->
            record.hasReference()
                ? readAll(record.getReference(), priority)
                    .thenApply(stored ->
                        record.toBuilder().setChange(stored.getFirst().getChange()).build())
                : completedFuture(record));
  }

  /** Applies {@link Bucket#limitRetries} to the reads of {@code layers}. */
  public <T> CompletableFuture<T> limitRetries(
      CompletableFuture<T> operation, List<Layer> layers, BooleanSupplier isBlocking) {
    return bucket.limitRetries(
        operation,
        key ->
            isBlocking.getAsBoolean()
                && layers.stream().anyMatch(layer -> layer.getKey().equals(key)));
  }

  /**
   * Lets a {@link #readRange} in the next few seconds start sooner, as far as {@code maxBytes} of
   * memory allow.
   */
  public void prefetchRange(Layer layer, Range<Long> hashes, long maxBytes) {
    prefetched.prefetchBlocks(layer.getKey(), LayerBlocks.selectBlocks(layer, hashes), maxBytes);
  }

  /**
   * Returns the number of bytes that {@link #readRange} would fetch. For a cell file that has not
   * been opened, this is an estimate that assumes cells of equal size.
   */
  public static long countBytes(Layer layer, Range<Long> hashes) {
    long bytes = LayerBlocks.sumLengths(LayerBlocks.selectBlocks(layer, hashes));
    if (bytes <= MIN_ESTIMATED_BYTES || !Layers.isCellFile(layer)) {
      return bytes;
    }
    Range<Long> span = Layers.getHashes(layer);
    double fraction =
        (double) LayerBlocks.countHashes(span.intersection(hashes)) / LayerBlocks.countHashes(span);
    return Math.max(MIN_ESTIMATED_BYTES, (long) (fraction * bytes));
  }

  /**
   * Returns the bytes that a read of the cell with {@code hash} would fetch from {@code opened}:
   * with a {@code dataKey}, only the page that covers it.
   */
  public static long countCellBytes(Layer opened, long hash, Optional<ByteString> dataKey) {
    List<BlockHandle> blocks = LayerBlocks.selectCandidates(opened, Layers.toRange(hash));
    return LayerBlocks.sumLengths(
        dataKey.map(key -> LayerBlocks.selectPages(blocks, key)).orElse(blocks));
  }

  public static long countBytes(List<Layer> layers, Range<Long> hashes) {
    return layers.stream().mapToLong(layer -> countBytes(layer, hashes)).sum();
  }

  public static long countBytes(Layer layer) {
    return LayerBlocks.sumLengths(layer.getBlocksList());
  }

  TaskScope getScope() {
    return scope;
  }

  CompletableFuture<Layer> writeCellFile(String key, List<CellChange> sorted, Priority priority) {
    return scope
        .compute(() -> CellFileFormat.encodeFile(key, sorted, blockBytes))
        .thenCompose(encoded -> {
          Layer summary = encoded.summary();
          indexes.addIndex(encoded.opened());
          return bucket.createUnique(key, encoded.body(), priority).thenApply(_ -> summary);
        });
  }

  /** Reads the blocks and the index of a cell file with one GET. */
  private CompletableFuture<List<LogRecord>> readWholeFile(
      Layer file, Range<Long> hashes, Priority priority) {
    return fetchBlocks(file.getKey(), file.getBlocksList(), priority)
        .thenCompose(body ->
            indexReader
                .cacheIndex(file, body.substring(CellFileFormat.getIndexOffset(file)))
                .thenCompose(opened ->
                    scope.compute(() -> {
                      List<BlockHandle> blocks = LayerBlocks.selectCandidates(opened, hashes);
                      int offset = blocks.isEmpty() ? 0 : (int) blocks.getFirst().getOffset();
                      return LayerFormat.decodeRange(
                          file.getKey(), blocks, body.substring(offset), hashes);
                    })));
  }

  private List<List<LogRecord>> groupIntoBlocks(List<LogRecord> records) {
    return Batches.partitionByBytes(records, LogRecord::getSerializedSize, blockBytes);
  }

  private CompletableFuture<Layer> writeBlocks(
      String key, Supplier<List<List<LogRecord>>> blocks, boolean indexed, Priority priority) {
    return scope
        .compute(() -> LayerFormat.encodeLayer(key, blocks.get(), indexed))
        .thenCompose(encoded ->
            bucket.createUnique(key, encoded.body(), priority).thenApply(_ -> encoded.layer()));
  }

  private CompletableFuture<List<LogRecord>> readBlocks(
      String key, List<BlockHandle> blocks, Predicate<LogRecord> filter, Priority priority) {
    if (blocks.isEmpty()) {
      return completedFuture(List.of());
    }
    return fetchBlocks(key, blocks, priority)
        .thenCompose(body ->
            scope.compute(
                () -> LayerFormat.decodeBlocks(key, blocks, body).filter(filter).toList()));
  }

  private CompletableFuture<ByteString> fetchBlocks(
      String key, List<BlockHandle> blocks, Priority priority) {
    return prefetched
        .findBlocks(key, blocks)
        .orElseGet(() ->
            findBucket
                .apply(key)
                .readRange(
                    key,
                    blocks.getFirst().getOffset(),
                    Math.toIntExact(LayerBlocks.sumLengths(blocks)),
                    priority));
  }
}
