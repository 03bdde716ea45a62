package io.cellfleet.core.storage.layer;

import com.google.common.collect.Range;
import io.cellfleet.core.proto.Layer;
import java.util.ArrayList;
import java.util.List;

/**
 * The layers of a shard by run, so that a load need not visit each of more than a hundred.
 * Immutable.
 */
public final class LayerRuns {
  private final List<List<Layer>> runs;
  private final List<Layer> layersWithWakeups;
  private final long totalBytes;

  /** {@code layers} are oldest first. */
  public LayerRuns(List<Layer> layers) {
    this.runs = Layers.listRuns(layers);
    this.layersWithWakeups =
        layers.stream()
            .filter(layer ->
                layer.getBlocksList().stream().anyMatch(block -> block.getWakeupDateSeconds() > 0))
            .toList();
    this.totalBytes = Layers.sumBytes(layers);
  }

  public List<Layer> getLayersWithWakeups() {
    return layersWithWakeups;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  /** Returns, oldest first, the layers whose span of hashes overlaps {@code hashes}. */
  public List<Layer> selectLayers(Range<Long> hashes) {
    List<Layer> selected = new ArrayList<>();
    for (List<Layer> run : runs) {
      selected.addAll(
          LayerBlocks.selectOverlapping(
              run,
              hashes,
              layer -> layer.getBlocks(0).getFirstHash(),
              layer -> layer.getBlocksList().getLast().getLastHash()));
    }
    return selected;
  }

  public List<Layer> selectLayers(long hash) {
    return selectLayers(Layers.toRange(hash));
  }
}
