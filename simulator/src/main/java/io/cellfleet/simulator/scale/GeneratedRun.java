package io.cellfleet.simulator.scale;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LayerIndex;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.layer.BlockFilter;
import io.cellfleet.core.storage.layer.CellFileFormat;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A run of cell files over all hashes, whose bytes are computed for each read, so that a terabyte
 * needs no memory. Each file and each block covers the hashes of one {@link ShardId}. A block has
 * the cells that clients use, and filler cells that bring it to a fixed length.
 *
 * @param fileDepth the depth of a file's range
 * @param blockDepth the depth of a block's range
 * @param fillerCount the filler cells of each block, at least 2
 * @param indexesByHash the cells that clients use, as arguments of {@link SaleBucket#formatId}
 * @param version the version of those cells
 */
record GeneratedRun(
    int fileDepth,
    int blockDepth,
    int fillerCount,
    NavigableMap<Long, Integer> indexesByHash,
    int version) {
  private static final int BLOCK_BYTES = 64_000;
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[BLOCK_BYTES]);

  /** An index without used cells is as long for every file. Each used cell adds a remainder. */
  private static final int FILTER_BYTES_PER_CELL = Character.BYTES;

  /** Returns the files of {@code shard}. */
  List<Layer> listFiles(ShardId shard) {
    List<ShardId> files = listRanges(shard, fileDepth);
    ShardId first = files.getFirst();
    int emptyIndexLength =
        encodeIndex("", first).size() - FILTER_BYTES_PER_CELL * selectCells(first).size();
    return files.stream()
        .map(file -> {
          int indexLength = emptyIndexLength + FILTER_BYTES_PER_CELL * selectCells(file).size();
          List<Long> hashes = listFillerHashes(listRanges(file, blockDepth).getLast());
          return Layer.newBuilder()
              .setKey(LayerKeys.formatKey(file, /* generation= */ 1, "%016x".formatted(version)))
              .setIndexLength(indexLength)
              .addBlocks(
                  BlockHandle.newBuilder()
                      .setLength((BLOCK_BYTES << (blockDepth - fileDepth)) + indexLength)
                      .setFirstHash(file.getStartHash())
                      .setLastHash(hashes.getLast()))
              .build();
        })
        .toList();
  }

  /** Returns the bytes of {@code file} from {@code offset} on, which are whole frames. */
  ByteString readRange(Layer file, long offset, int length) {
    long startHash = file.getBlocks(0).getFirstHash();
    var range = new ShardId(1L << fileDepth | startHash >>> (CellId.HASH_BITS - fileDepth));
    int blockCount = 1 << (blockDepth - fileDepth);
    List<ByteString> frames = new ArrayList<>();
    for (long start = offset; start < offset + length; start += BLOCK_BYTES) {
      long blockIndex = start / BLOCK_BYTES;
      frames.add(
          blockIndex == blockCount
              ? encodeIndex(file.getKey(), range)
              : encodeBlock(file.getKey(), new ShardId(range.bits() * blockCount + blockIndex)));
    }
    ByteString bytes = ByteString.copyFrom(frames);
    checkState(
        bytes.size() == length,
        "Generated %s bytes of key=%s, expected %s",
        bytes.size(),
        file.getKey(),
        length);
    return bytes;
  }

  private ByteString encodeIndex(String key, ShardId file) {
    LayerIndex.Builder index = LayerIndex.newBuilder();
    for (ShardId block : listRanges(file, blockDepth)) {
      List<Long> fillers = listFillerHashes(block);
      long[] hashes =
          Stream.concat(fillers.stream(), selectCells(block).keySet().stream())
              .mapToLong(CellFileFormat::computeFilterHash)
              .toArray();
      index
          .addBlocksBuilder()
          .setFirstSortKey(ByteString.copyFrom(Longs.toByteArray(fillers.getFirst())))
          .setLength(BLOCK_BYTES)
          .setEntryCount(hashes.length)
          .setFilter(ByteString.copyFrom(BlockFilter.encodeHashes(hashes)))
          .setLastHash(fillers.getLast());
    }
    return Frames.encode(key, index.build());
  }

  private ByteString encodeBlock(String key, ShardId block) {
    List<CellChange> changes = new ArrayList<>();
    listFillerHashes(block).forEach(hash -> changes.add(buildFiller(hash, 0)));
    selectCells(block)
        .forEach((hash, index) -> changes.add(SaleBucket.buildChange(hash, index, version)));
    changes.sort(Comparator.comparingLong(CellChange::getHash));
    // The lengths within the padded filler have the same width for any size that can result.
    int paddingBytes = BLOCK_BYTES / 2;
    changes.set(0, buildFiller(changes.getFirst().getHash(), paddingBytes));
    paddingBytes += BLOCK_BYTES - Frames.HEADER_BYTES - buildBlock(changes).getSerializedSize();
    changes.set(0, buildFiller(changes.getFirst().getHash(), paddingBytes));
    return Frames.encode(key, buildBlock(changes));
  }

  private static RecordBlock buildBlock(List<CellChange> changes) {
    return RecordBlock.newBuilder()
        .addAllRecords(changes.stream().map(LogRecords::wrapChange).toList())
        .build();
  }

  private CellChange buildFiller(long hash, int valueBytes) {
    return CellChange.newBuilder()
        .setType("filler")
        .setId(Integer.toString(version))
        .setHash(hash)
        .setVersion(1)
        .setData(SaleBucket.encodeValue(ZEROS.substring(0, valueBytes)))
        .build();
  }

  /** The first and the last are the bounds of {@code block}. */
  private List<Long> listFillerHashes(ShardId block) {
    long step = (block.getEndHash() - block.getStartHash()) / fillerCount;
    return LongStream.range(0, fillerCount)
        .mapToObj(index ->
            index == fillerCount - 1 ? block.getEndHash() - 1 : block.getStartHash() + index * step)
        .toList();
  }

  private NavigableMap<Long, Integer> selectCells(ShardId range) {
    return indexesByHash.subMap(range.getStartHash(), true, range.getEndHash(), false);
  }

  private static List<ShardId> listRanges(ShardId parent, int depth) {
    int shift = depth - parent.getDepth();
    return LongStream.range(parent.bits() << shift, (parent.bits() + 1) << shift)
        .mapToObj(ShardId::new)
        .toList();
  }
}
