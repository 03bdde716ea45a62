package io.cellfleet.core.storage.layer;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.storage.bucket.FrameScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The intact blocks of a layer in hash order. They are found by their frame headers and checksums,
 * so neither the layer's index nor its ownership record is needed.
 *
 * @param layer has a handle for each intact block, except for the pages of an incomplete change
 */
public record LayerSalvage(Layer layer) {
  /** {@code continued} is true for a page that is not the last of its change. */
  private record Block(BlockHandle handle, boolean continued) {}

  public static LayerSalvage scanObject(String key, ByteString body) {
    List<Block> blocks =
        FrameScanner.streamFrames(key, body, RecordBlock.parser())
            .flatMap(frame ->
                describeBlock(frame.message(), frame.startOffset(), frame.endOffset()).stream())
            .toList();
    Layer.Builder layer = Layer.newBuilder().setKey(key);
    List<BlockHandle> pages = new ArrayList<>();
    for (Block block : blocks) {
      BlockHandle handle = block.handle();
      if (handle.getPageStartKey().isEmpty()) {
        pages.clear();
      } else if (pages.isEmpty() || getEndOffset(pages.getLast()) != handle.getOffset()) {
        continue;
      }
      pages.add(handle);
      if (!block.continued()) {
        layer.addAllBlocks(pages);
        pages.clear();
      }
    }
    return new LayerSalvage(layer.build());
  }

  /** Returns the hashes that the missing blocks of {@code original} may have had. */
  public RangeSet<Long> findLostHashes(Layer original) {
    Range<Long> span = Layers.getHashes(original);
    RangeSet<Long> lost = TreeRangeSet.create();
    long offset = 0;
    long previousHash = span.lowerEndpoint();
    for (BlockHandle block : layer.getBlocksList()) {
      if (block.getOffset() > offset) {
        lost.add(Range.closedOpen(previousHash, block.getFirstHash() + 1));
      }
      offset = getEndOffset(block);
      previousHash = block.getLastHash();
    }
    if (offset < LayerStore.countBytes(original) - original.getIndexLength()) {
      lost.add(Range.closedOpen(previousHash, span.upperEndpoint()));
    }
    return ImmutableRangeSet.copyOf(lost);
  }

  private static long getEndOffset(BlockHandle block) {
    return block.getOffset() + block.getLength();
  }

  /** Returns nothing for the index of a cell file, which may parse as records without content. */
  private static Optional<Block> describeBlock(RecordBlock block, int start, int end) {
    List<LogRecord> records = block.getRecordsList();
    if (records.isEmpty() || records.stream().anyMatch(LayerSalvage::lacksContent)) {
      return Optional.empty();
    }
    CellChange first = records.getFirst().getChange();
    BlockHandle handle =
        BlockHandle.newBuilder()
            .setOffset(start)
            .setLength(end - start)
            .setFirstHash(LogRecords.getHash(records.getFirst()))
            .setLastHash(LogRecords.getHash(records.getLast()))
            .setPageStartKey(ByteString.copyFrom(first.getPageStartKey().toByteArray()))
            .build();
    return Optional.of(new Block(handle, !first.getPageEndKey().isEmpty()));
  }

  private static boolean lacksContent(LogRecord record) {
    return !record.hasChange()
        && !record.hasTransfer()
        && record.getReference().getBlocksCount() == 0;
  }
}
