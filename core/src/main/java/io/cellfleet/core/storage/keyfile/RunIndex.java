package io.cellfleet.core.storage.keyfile;

import io.cellfleet.core.proto.IndexedBlock;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerIndex;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.layer.BlockFilter;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The resident index and filters of one run of key files. Immutable. */
public final class RunIndex {
  public static final RunIndex EMPTY = new RunIndex(List.of());

  /** The filter's 18 bits, and an entry's part of the objects for a block of 1,024 entries. */
  public static final double HEAP_BYTES_PER_ENTRY = 2.35;

  private static final long HEAP_BYTES_PER_FILE = 500;

  /** A data block of the file {@code fileKey}. */
  @SuppressWarnings("ArrayRecordComponent") // Blocks are not compared, and filter never changes.
  public record Block(
      String fileKey, int offset, int length, int entryCount, SortKey firstKey, byte[] filter) {}

  private final List<Block> blocks;
  private final long entryCount;

  /** Both halves of each block's first key, so that a search dereferences no block. */
  private final long[] firstKeys;

  RunIndex(List<Block> blocks) {
    this.blocks = List.copyOf(blocks);
    this.entryCount = blocks.stream().mapToLong(Block::entryCount).sum();
    this.firstKeys = new long[2 * blocks.size()];
    for (int index = 0; index < blocks.size(); index++) {
      firstKeys[2 * index] = blocks.get(index).firstKey().high();
      firstKeys[2 * index + 1] = blocks.get(index).firstKey().low();
    }
  }

  /** Returns the heap size of the index of {@code runs}, whether or not it is resident. */
  public static long estimateHeapBytes(List<LayerRun> runs) {
    long bytes = 0;
    for (LayerRun run : runs) {
      bytes +=
          (long) (run.getEntryCount() * HEAP_BYTES_PER_ENTRY)
              + run.getFilesCount() * HEAP_BYTES_PER_FILE;
    }
    return bytes;
  }

  static List<Block> listBlocks(LayerFile file, LayerIndex index) {
    List<Block> blocks = new ArrayList<>();
    int offset = 0;
    for (IndexedBlock block : index.getBlocksList()) {
      blocks.add(
          new Block(
              file.getKey(),
              offset,
              block.getLength(),
              block.getEntryCount(),
              SortKey.decode(block.getFirstSortKey()),
              block.getFilter().toByteArray()));
      offset += block.getLength();
    }
    return blocks;
  }

  /** Returns the only block that may have {@code key}, or null if the run does not have it. */
  public @Nullable Block findCandidateBlock(SortKey key) {
    int index = countBlocksUpTo(key) - 1;
    if (index < 0) {
      return null;
    }
    Block block = blocks.get(index);
    return BlockFilter.mayContain(block.filter(), block.entryCount(), key.low()) ? block : null;
  }

  /** Returns the index of those blocks that may have an entry of {@code shard}. */
  public RunIndex selectShard(ShardId shard) {
    return new RunIndex(
        blocks.subList(
            Math.max(0, countBlocksUpTo(SortKey.getLowest(shard)) - 1),
            countBlocksUpTo(SortKey.getHighest(shard))));
  }

  public long countEntries() {
    return entryCount;
  }

  List<Block> getBlocks() {
    return blocks;
  }

  /** Returns the number of blocks whose first key is at most {@code key}. */
  private int countBlocksUpTo(SortKey key) {
    int start = 0;
    int end = blocks.size();
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (key.compareTo(firstKeys[2 * middle], firstKeys[2 * middle + 1]) >= 0) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }
}
