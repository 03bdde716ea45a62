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
import java.util.function.ToLongFunction;

/** Selects, by their handles, the blocks of a layer that a read must fetch. */
final class LayerBlocks {
  private LayerBlocks() {}

  static List<BlockHandle> selectBlocks(Layer layer, Range<Long> hashes) {
    return selectOverlapping(
        layer.getBlocksList(), hashes, BlockHandle::getFirstHash, BlockHandle::getLastHash);
  }

  /** Returns those of {@code sorted}, which is in hash order, that overlap {@code hashes}. */
  static <T> List<T> selectOverlapping(
      List<T> sorted,
      Range<Long> hashes,
      ToLongFunction<T> getFirstHash,
      ToLongFunction<T> getLastHash) {
    return sorted.subList(
        countBelow(sorted, getLastHash, hashes.lowerEndpoint()),
        countBelow(sorted, getFirstHash, hashes.upperEndpoint()));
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

  /** Binary search for the number of elements of {@code sorted} with a hash below {@code bound}. */
  private static <T> int countBelow(List<T> sorted, ToLongFunction<T> getHash, long bound) {
    return -1
        - Collections.binarySearch(
            Lists.transform(sorted, element -> getHash.applyAsLong(element) < bound ? -1 : 1), 0);
  }
}
