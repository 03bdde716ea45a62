package io.cellfleet.core.shard.memory;

import io.cellfleet.core.shard.ownership.CellCache;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Random resident cells of one shard.
 *
 * @param weight how many of the shard's resident cells each of {@code cells} represents
 */
record CellSample(Shard shard, List<ResidentCell> cells, double weight) {
  /** Enough to include several of the rare large cells that hold most of the bytes. */
  private static final int CELL_COUNT = 2_000;

  /**
   * Samples every shard in proportion to its cell count. A sample of only some shards would be
   * biased, because a shard that has just arrived holds only cells in use.
   */
  static List<CellSample> sampleShards(OwnedShards shards, RandomGenerator random) {
    long totalCount = shards.sumOverShards(shard -> shard.getCache().getCells().size());
    List<CellSample> samples = new ArrayList<>();
    for (Shard shard : shards.listShards()) {
      CellCache cache = shard.getCache();
      long cellCount = cache.getCells().size();
      if (cellCount > 0) {
        List<ResidentCell> cells =
            cache.listCellsFrom(
                random.nextLong(shard.getId().getStartHash(), shard.getId().getEndHash()),
                (int) Math.ceilDiv(CELL_COUNT * cellCount, totalCount));
        samples.add(new CellSample(shard, cells, (double) cellCount / cells.size()));
      }
    }
    return samples;
  }
}
