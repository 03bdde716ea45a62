package io.cellfleet.core.shard.keys;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.IndexedBlock;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerIndex;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.RunIndex;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.layer.BlockFilter;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.testing.TestEnvironment;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Loads the filters of a shard in which one cell has nearly all keys, in virtual time. */
class ShardFiltersTest {
  private static final int RUN_COUNT = 8;
  private static final int BLOCKS_PER_FILE = 280;
  private static final int ENTRIES_PER_BLOCK = 1_024;

  /** A file's index has 650 KB, so 88 files per run are the 460 MB of the hottest cell. */
  private static final int FILES_PER_RUN = 8;

  private static final long HOT_CELL_PREFIX = 5L << Integer.SIZE;
  private static final SortKey NEIGHBOR_KEY = new SortKey(6L << Integer.SIZE, 7);
  private static final ByteString FILTER =
      ByteString.copyFrom(
          BlockFilter.encodeHashes(LongStream.range(0, ENTRIES_PER_BLOCK).toArray()));

  private final TestEnvironment environment = new TestEnvironment(1);

  @Test
  void findsBlocksOfAnotherCellBeforeTheFiltersOfTheHotCellAreLoaded() {
    var filters =
        new ShardFilters(
            environment.scope,
            new KeyFileStore(environment.scope, environment.createBucket(), 64 << 10),
            ShardId.ROOT);
    filters.setRuns(IntStream.range(0, RUN_COUNT).mapToObj(this::storeRun).toList());
    filters.startLoads();
    assertThat(filters.readIndexesFor(new SortKey(HOT_CELL_PREFIX + 1, 7))).isEmpty();

    List<RunIndex> indexes =
        environment.loop.awaitResult(filters.readIndexesFor(NEIGHBOR_KEY).orElseThrow());

    assertThat(indexes)
        .hasSize(RUN_COUNT)
        .allMatch(index -> index.findCandidateBlock(NEIGHBOR_KEY) != null);
    assertThat(filters.findLoadedRuns()).isNull();
    environment.loop.awaitResult(filters.awaitLoads());
    assertThat(filters.findLoadedRuns()).hasSize(RUN_COUNT);
  }

  /** Stores only the files' indexes. The last file also has {@link #NEIGHBOR_KEY}. */
  private LayerRun storeRun(int runId) {
    LayerRun.Builder run =
        LayerRun.newBuilder()
            .setId(runId)
            .setEntryCount((long) FILES_PER_RUN * BLOCKS_PER_FILE * ENTRIES_PER_BLOCK);
    for (int file = 0; file < FILES_PER_RUN; file++) {
      long firstKey = HOT_CELL_PREFIX + (long) file * BLOCKS_PER_FILE;
      LayerIndex.Builder index = LayerIndex.newBuilder();
      for (int block = 0; block < BLOCKS_PER_FILE; block++) {
        index.addBlocks(
            IndexedBlock.newBuilder()
                .setFirstSortKey(encodeKey(firstKey + block, 0))
                .setEntryCount(ENTRIES_PER_BLOCK)
                .setFilter(FILTER));
      }
      String key = "keys/" + runId + "-" + file;
      ByteString frame = Frames.encode(key, index.build());
      environment.store.putObject(key, frame);
      run.addFiles(
          LayerFile.newBuilder()
              .setKey(key)
              .setIndexLength(frame.size())
              .setFirstSortKey(encodeKey(firstKey, 0))
              .setLastSortKey(
                  file + 1 < FILES_PER_RUN
                      ? encodeKey(firstKey + BLOCKS_PER_FILE - 1, -1)
                      : encodeKey(NEIGHBOR_KEY.high(), NEIGHBOR_KEY.low())));
    }
    return run.build();
  }

  private static ByteString encodeKey(long high, long low) {
    return ByteString.copyFrom(Bytes.concat(Longs.toByteArray(high), Longs.toByteArray(low)));
  }
}
