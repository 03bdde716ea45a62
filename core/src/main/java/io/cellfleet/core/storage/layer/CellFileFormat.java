package io.cellfleet.core.storage.layer;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.IndexedBlock;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LayerIndex;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.state.CellPages;
import java.util.List;

/**
 * The bytes of a cell file: an {@link IndexedFile} of changes in cell order, in which each page of
 * a large change has a block of its own.
 *
 * <p>An ownership record lists the file as a {@link Layer} with one summary handle. An <em>opened
 * </em> layer has a handle for each block instead, like a layer of format 1.
 */
public final class CellFileFormat {
  /** The cells of a block share their upper hash bits, from which the filter selects a bucket. */
  private static final long FILTER_MULTIPLIER = 0x9E3779B97F4A7C15L;

  record EncodedFile(Layer summary, Layer opened, ByteString body) {}

  private CellFileFormat() {}

  static EncodedFile encodeFile(String key, List<CellChange> sorted, int blockBytes) {
    var container = new IndexedFile(key);
    for (List<CellChange> block : groupIntoBlocks(sorted, blockBytes)) {
      CellChange first = block.getFirst();
      container
          .addBlock(
              RecordBlock.newBuilder()
                  .addAllRecords(Lists.transform(block, LogRecords::wrapChange))
                  .build(),
              ByteString.copyFrom(Longs.toByteArray(first.getHash()))
                  .concat(first.getPageStartKey()),
              block.stream().mapToLong(change -> computeFilterHash(change.getHash())).toArray())
          .setLastHash(block.getLast().getHash())
          .setWakeupDateSeconds(findEarliestWakeup(block));
    }
    ByteString body = container.encodeBody();
    Layer summary =
        Layer.newBuilder()
            .setKey(key)
            .setIndexLength(body.size() - container.getIndexOffset())
            .addBlocks(
                BlockHandle.newBuilder()
                    .setLength(body.size())
                    .setFirstHash(sorted.getFirst().getHash())
                    .setLastHash(sorted.getLast().getHash())
                    .setWakeupDateSeconds(findEarliestWakeup(sorted)))
            .build();
    return new EncodedFile(summary, buildOpenedLayer(key, container.buildIndex()), body);
  }

  /** Returns the value that a block's filter holds for the cell with {@code cellHash}. */
  public static long computeFilterHash(long cellHash) {
    return cellHash * FILTER_MULTIPLIER;
  }

  /** Returns the earliest positive wakeup date of {@code changes}, or 0. */
  static long findEarliestWakeup(List<CellChange> changes) {
    return changes.stream()
        .mapToLong(CellChange::getWakeupDateSeconds)
        .filter(dateSeconds -> dateSeconds > 0)
        .min()
        .orElse(0);
  }

  static int getIndexOffset(Layer summary) {
    return summary.getBlocks(0).getLength() - summary.getIndexLength();
  }

  /** Returns the opened layer of the file {@code key}. */
  static Layer decodeIndex(String key, ByteString indexFrame) {
    return buildOpenedLayer(key, Frames.decode(key, indexFrame, LayerIndex.parser()));
  }

  /** Returns false only if {@code block} has a filter, and that excludes {@code hash}. */
  static boolean passesFilter(BlockHandle block, long hash) {
    return block.getEntryCount() == 0
        || BlockFilter.mayContain(
            block.getFilter().toByteArray(), block.getEntryCount(), computeFilterHash(hash));
  }

  private static List<List<CellChange>> groupIntoBlocks(List<CellChange> sorted, int blockBytes) {
    return Batches.partitionByBytes(
        sorted.stream()
            .flatMap(change -> CellPages.cutIntoPages(change, blockBytes).stream())
            .toList(),
        change -> CellPages.isPage(change) ? blockBytes + 1 : change.getSerializedSize(),
        blockBytes);
  }

  private static Layer buildOpenedLayer(String key, LayerIndex index) {
    Layer.Builder layer = Layer.newBuilder().setKey(key);
    long offset = 0;
    for (IndexedBlock block : index.getBlocksList()) {
      layer.addBlocks(
          BlockHandle.newBuilder()
              .setOffset(offset)
              .setLength(block.getLength())
              .setFirstHash(block.getFirstSortKey().asReadOnlyByteBuffer().getLong())
              .setLastHash(block.getLastHash())
              .setWakeupDateSeconds(block.getWakeupDateSeconds())
              .setEntryCount(block.getEntryCount())
              .setFilter(block.getFilter())
              .setPageStartKey(block.getFirstSortKey().substring(Long.BYTES)));
      offset += block.getLength();
    }
    return layer.build();
  }
}
