package io.cellfleet.core.storage.layer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes and reads layers: immutable objects of separately checksummed blocks of records.
 *
 * <p>The block index is in the {@link Layer} that references the object, so any hash range costs
 * one GET. Encoding and decoding run off the event loop.
 */
public final class LayerStore {

  private record EncodedLayer(Layer layer, ByteString body) {}

  private final TaskScope scope;
  private final Bucket bucket;
  private final int blockBytes;
  private final PrefetchedBlocks prefetched;

  public LayerStore(TaskScope scope, Bucket bucket, int blockBytes) {
    this.scope = scope;
    this.bucket = bucket;
    this.blockBytes = blockBytes;
    this.prefetched = new PrefetchedBlocks(scope, bucket);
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

  public CompletableFuture<List<LogRecord>> readAll(Layer layer, Priority priority) {
    return readBlocks(layer.getKey(), layer.getBlocksList(), _ -> true, priority);
  }

  public CompletableFuture<List<LogRecord>> readRange(
      Layer layer, Range<Long> hashes, Priority priority) {
    return readBlocks(
        layer.getKey(),
        selectBlocks(layer, hashes),
        record -> hashes.contains(LogRecords.getHash(record)),
        priority);
  }

  /**
   * Returns the lowest hash of an indexed layer from {@code minHash} on. Reads at most one block.
   */
  public CompletableFuture<Optional<Long>> findFirstHash(
      Layer layer, long minHash, Priority priority) {
    List<BlockHandle> blocks = selectBlocks(layer, Range.closedOpen(minHash, Long.MAX_VALUE));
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

  /**
   * Lets a {@link #readRange} in the next few seconds start sooner, as far as {@code maxBytes} of
   * memory allow.
   */
  public void prefetchRange(Layer layer, Range<Long> hashes, long maxBytes) {
    prefetched.prefetchBlocks(layer.getKey(), selectBlocks(layer, hashes), maxBytes);
  }

  /** Returns the number of bytes that {@link #readRange} would fetch. */
  public static long countBytes(Layer layer, Range<Long> hashes) {
    return sumLengths(selectBlocks(layer, hashes));
  }

  public static long countBytes(List<Layer> layers, Range<Long> hashes) {
    return layers.stream().mapToLong(layer -> countBytes(layer, hashes)).sum();
  }

  public static long countBytes(Layer layer) {
    return sumLengths(layer.getBlocksList());
  }

  private static long sumLengths(List<BlockHandle> blocks) {
    return blocks.isEmpty()
        ? 0
        : blocks.getLast().getOffset()
            + blocks.getLast().getLength()
            - blocks.getFirst().getOffset();
  }

  private static List<BlockHandle> selectBlocks(Layer layer, Range<Long> hashes) {
    List<BlockHandle> blocks = layer.getBlocksList();
    return blocks.subList(
        countLeadingBlocks(blocks, block -> block.getLastHash() < hashes.lowerEndpoint()),
        countLeadingBlocks(blocks, block -> block.getFirstHash() < hashes.upperEndpoint()));
  }

  /**
   * Binary search for the length of the prefix of {@code blocks} that satisfies {@code condition}.
   */
  private static int countLeadingBlocks(
      List<BlockHandle> blocks, Predicate<BlockHandle> condition) {
    return -1
        - Collections.binarySearch(
            Lists.transform(blocks, block -> condition.test(block) ? -1 : 1), 0);
  }

  private List<List<LogRecord>> groupIntoBlocks(List<LogRecord> records) {
    return Batches.partitionByBytes(records, LogRecord::getSerializedSize, blockBytes);
  }

  private CompletableFuture<Layer> writeBlocks(
      String key, Supplier<List<List<LogRecord>>> blocks, boolean indexed, Priority priority) {
    return scope
        .compute(() -> encodeLayer(key, blocks.get(), indexed))
        .thenCompose(encoded ->
            bucket.createUnique(key, encoded.body(), priority).thenApply(_ -> encoded.layer()));
  }

  private static EncodedLayer encodeLayer(
      String key, List<List<LogRecord>> blocks, boolean indexed) {
    Layer.Builder layer = Layer.newBuilder().setKey(key);
    List<ByteString> frames = new ArrayList<>();
    long offset = 0;
    for (List<LogRecord> records : blocks) {
      ByteString frame =
          Frames.encode(key, RecordBlock.newBuilder().addAllRecords(records).build());
      if (indexed && records.stream().anyMatch(LogRecord::hasReference)) {
        frame = Frames.REFERENCE_MARKER.concat(frame);
      }
      frames.add(frame);
      layer.addBlocks(
          BlockHandle.newBuilder()
              .setOffset(offset)
              .setLength(frame.size())
              .setWakeupDateSeconds(
                  records.stream()
                      .mapToLong(record -> record.getChange().getWakeupDateSeconds())
                      .filter(dateSeconds -> dateSeconds > 0)
                      .min()
                      .orElse(0))
              .setFirstHash(LogRecords.getHash(records.getFirst()))
              .setLastHash(LogRecords.getHash(records.getLast())));
      offset += frame.size();
    }
    return new EncodedLayer(layer.build(), ByteString.copyFrom(frames));
  }

  private CompletableFuture<List<LogRecord>> readBlocks(
      String key, List<BlockHandle> blocks, Predicate<LogRecord> filter, Priority priority) {
    if (blocks.isEmpty()) {
      return completedFuture(List.of());
    }
    return prefetched
        .findBlocks(key, blocks)
        .orElseGet(() ->
            bucket.readRange(
                key, blocks.getFirst().getOffset(), Math.toIntExact(sumLengths(blocks)), priority))
        .thenCompose(
            body -> scope.compute(() -> decodeBlocks(key, blocks, body).filter(filter).toList()));
  }

  private static Stream<LogRecord> decodeBlocks(
      String key, List<BlockHandle> blocks, ByteString body) {
    return blocks.stream()
        .flatMap(block -> {
          int start = (int) (block.getOffset() - blocks.getFirst().getOffset());
          ByteString stored = body.substring(start, start + block.getLength());
          int frameOffset =
              stored.startsWith(Frames.REFERENCE_MARKER) ? Frames.REFERENCE_MARKER.size() : 0;
          return Frames.decode(key, stored.substring(frameOffset), RecordBlock.parser())
              .getRecordsList()
              .stream();
        });
  }
}
