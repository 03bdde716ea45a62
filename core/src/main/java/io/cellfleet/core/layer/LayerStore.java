package io.cellfleet.core.layer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.Frames;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RecordBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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

  public LayerStore(TaskScope scope, Bucket bucket, int blockBytes) {
    this.scope = scope;
    this.bucket = bucket;
    this.blockBytes = blockBytes;
  }

  /** Writes changes that are in hash order, so that {@link #readRange} can read a part of them. */
  public CompletableFuture<Layer> writeIndexed(
      String key, List<LogRecord> records, Priority priority) {
    return writeBlocks(key, () -> groupIntoBlocks(records), priority);
  }

  /** Writes records in any order, for {@link #readAll}. */
  public CompletableFuture<Layer> writeUnindexed(
      String key, List<LogRecord> records, Priority priority) {
    return writeBlocks(key, () -> List.of(records), priority);
  }

  public CompletableFuture<List<LogRecord>> readAll(Layer layer, Priority priority) {
    return readBlocks(layer.getKey(), layer.getBlocksList(), _ -> true, priority);
  }

  public CompletableFuture<List<LogRecord>> readRange(
      Layer layer, Range<Long> hashes, Priority priority) {
    return readBlocks(
        layer.getKey(),
        selectBlocks(layer, hashes),
        record -> hashes.contains(record.getChange().getHash()),
        priority);
  }

  /** Returns the number of bytes that {@link #readRange} would fetch. */
  public static long countBytes(Layer layer, Range<Long> hashes) {
    return sumLengths(selectBlocks(layer, hashes));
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
      String key, Supplier<List<List<LogRecord>>> blocks, Priority priority) {
    return scope
        .compute(() -> encodeLayer(key, blocks.get()))
        .thenCompose(encoded ->
            bucket.createUnique(key, encoded.body(), priority).thenApply(_ -> encoded.layer()));
  }

  private static EncodedLayer encodeLayer(String key, List<List<LogRecord>> blocks) {
    Layer.Builder layer = Layer.newBuilder().setKey(key);
    List<ByteString> frames = new ArrayList<>();
    long offset = 0;
    for (List<LogRecord> records : blocks) {
      ByteString frame =
          Frames.encode(key, RecordBlock.newBuilder().addAllRecords(records).build());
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
              .setFirstHash(records.getFirst().getChange().getHash())
              .setLastHash(records.getLast().getChange().getHash()));
      offset += frame.size();
    }
    return new EncodedLayer(layer.build(), ByteString.copyFrom(frames));
  }

  private CompletableFuture<List<LogRecord>> readBlocks(
      String key, List<BlockHandle> blocks, Predicate<LogRecord> filter, Priority priority) {
    if (blocks.isEmpty()) {
      return completedFuture(List.of());
    }
    return bucket
        .readRange(
            key, blocks.getFirst().getOffset(), Math.toIntExact(sumLengths(blocks)), priority)
        .thenCompose(
            body -> scope.compute(() -> decodeBlocks(key, blocks, body).filter(filter).toList()));
  }

  private static Stream<LogRecord> decodeBlocks(
      String key, List<BlockHandle> blocks, ByteString body) {
    return blocks.stream()
        .flatMap(block -> {
          int start = (int) (block.getOffset() - blocks.getFirst().getOffset());
          return Frames.decode(
              key, body.substring(start, start + block.getLength()), RecordBlock.parser())
              .getRecordsList()
              .stream();
        });
  }
}
