package io.cellfleet.core.storage.layer;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Selects, by their handles, the blocks of a layer that a read must fetch. */
final class LayerBlocks {
  private LayerBlocks() {}

  static List<BlockHandle> selectBlocks(Layer layer, Range<Long> hashes) {
    List<BlockHandle> blocks = layer.getBlocksList();
    return blocks.subList(
        countLeadingBlocks(blocks, block -> block.getLastHash() < hashes.lowerEndpoint()),
        countLeadingBlocks(blocks, block -> block.getFirstHash() < hashes.upperEndpoint()));
  }

  /** Like {@link #selectBlocks}, and applies the filters if {@code hashes} is a single hash. */
  static List<BlockHandle> selectCandidates(Layer layer, Range<Long> hashes) {
    List<BlockHandle> blocks = selectBlocks(layer, hashes);
    return countHashes(hashes) == 1
            && blocks.stream()
                .noneMatch(block -> CellFileFormat.passesFilter(block, hashes.lowerEndpoint()))
        ? List.of()
        : blocks;
  }

  /** Returns those of the consecutive {@code blocks} whose key range contains {@code dataKey}. */
  static List<BlockHandle> selectPages(List<BlockHandle> blocks, ByteString dataKey) {
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    List<BlockHandle> selected = new ArrayList<>();
    for (int index = 0; index < blocks.size(); index++) {
      ByteString endKey =
          index + 1 < blocks.size() ? blocks.get(index + 1).getPageStartKey() : ByteString.EMPTY;
      if (order.compare(blocks.get(index).getPageStartKey(), dataKey) <= 0
          && (endKey.isEmpty() || order.compare(dataKey, endKey) < 0)) {
        selected.add(blocks.get(index));
      }
    }
    return selected;
  }

  static long sumLengths(List<BlockHandle> blocks) {
    return blocks.isEmpty()
        ? 0
        : blocks.getLast().getOffset()
            + blocks.getLast().getLength()
            - blocks.getFirst().getOffset();
  }

  static long countHashes(Range<Long> hashes) {
    return hashes.upperEndpoint() - hashes.lowerEndpoint();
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
}
