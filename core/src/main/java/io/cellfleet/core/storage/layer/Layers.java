package io.cellfleet.core.storage.layer;

import com.google.common.collect.Range;
import io.cellfleet.core.proto.Layer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Properties of a shard's layers that their handles give without a read. */
public final class Layers {
  private Layers() {}

  /** Returns whether {@code layer} has a summary handle, and its index in its object. */
  public static boolean isCellFile(Layer layer) {
    return layer.getIndexLength() > 0;
  }

  /** Returns the span of the hashes of a layer that is in hash order and not empty. */
  public static Range<Long> getHashes(Layer layer) {
    return Range.closedOpen(
        layer.getBlocks(0).getFirstHash(), layer.getBlocksList().getLast().getLastHash() + 1);
  }

  public static Range<Long> toRange(long hash) {
    return Range.closedOpen(hash, hash + 1);
  }

  public static long sumBytes(List<Layer> layers) {
    return layers.stream().mapToLong(LayerStore::countBytes).sum();
  }

  /**
   * Groups {@code layers}, which are oldest first, into runs: consecutive layers with ascending,
   * disjoint hash ranges. A cell is in at most one layer of each run.
   */
  public static List<List<Layer>> listRuns(List<Layer> layers) {
    List<List<Layer>> runs = new ArrayList<>();
    long endHash = Long.MAX_VALUE;
    for (Layer layer : layers) {
      Range<Long> hashes = getHashes(layer);
      if (hashes.lowerEndpoint() < endHash) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(layer);
      endHash = hashes.upperEndpoint();
    }
    return runs;
  }

  /** Returns {@code layers}, with the layers in {@code replacements} in place of their key. */
  public static List<Layer> replaceLayers(
      List<Layer> layers, Map<String, List<Layer>> replacements) {
    return layers.stream()
        .flatMap(layer -> replacements.getOrDefault(layer.getKey(), List.of(layer)).stream())
        .toList();
  }
}
