package io.cellfleet.core.storage.layer;

import io.cellfleet.core.proto.Layer;
import java.util.List;

/**
 * Chooses the layers that a background merge replaces.
 *
 * <p>A run is merged with all newer ones once they have its size, so a byte is rewritten about once
 * for each doubling. The oldest run is merged once they have a quarter of its size, which bounds
 * the superseded bytes and the share of cells whose load reads several runs.
 */
public final class CompactionPolicy {
  private static final int OLDEST_RUN_RATIO = 4;

  /** A merge costs a PUT and a deletion, so it waits for this many runs. */
  private static final int MIN_RUN_COUNT = 4;

  private CompactionPolicy() {}

  /** Returns the number of runs among {@code layers} whose merge is due. */
  public static int countUnmergedRuns(List<Layer> layers) {
    return Layers.listRuns(selectLayers(layers, 0, /* usesFormat2= */ false)).size();
  }

  /**
   * Returns a suffix of {@code layers}, which is empty if no merge is due.
   *
   * @param startIndex the layers before this index are unavailable
   * @param usesFormat2 whether layers of format 1 must be converted into cell files
   */
  public static List<Layer> selectLayers(List<Layer> layers, int startIndex, boolean usesFormat2) {
    List<List<Layer>> runs = Layers.listRuns(layers.subList(startIndex, layers.size()));
    int index = startIndex;
    long newerBytes = Layers.sumBytes(layers.subList(startIndex, layers.size()));
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      List<Layer> run = runs.get(runIndex);
      long bytes = Layers.sumBytes(run);
      newerBytes -= bytes;
      if ((runs.size() - runIndex >= MIN_RUN_COUNT
              && bytes <= (index == 0 ? OLDEST_RUN_RATIO : 1) * newerBytes)
          || (usesFormat2 && run.stream().noneMatch(Layers::isCellFile))) {
        return layers.subList(index, layers.size());
      }
      index += run.size();
    }
    return List.of();
  }
}
