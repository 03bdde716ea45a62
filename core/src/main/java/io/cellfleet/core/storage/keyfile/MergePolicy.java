package io.cellfleet.core.storage.keyfile;

import io.cellfleet.core.proto.LayerRun;
import java.util.List;

/**
 * Chooses the runs of key files to merge.
 *
 * <p>Consecutive runs whose dates fit {@link KeyRetention#getMaxSpanSeconds} form a window, and
 * windows are never merged with each other, so that old keys expire as whole runs. Within the
 * newest window, a run is merged with all newer ones once they have 2.5 times its entries. That
 * merges equal runs in fours, and so rewrites an entry about log4(window entries / checkpoint
 * entries) times. An older window becomes one run.
 */
public final class MergePolicy {
  private static final double SIZE_RATIO = 2.5;

  private MergePolicy() {}

  /** Returns at least two consecutive elements of {@code runs}, which are oldest first, or none. */
  public static List<LayerRun> selectRuns(List<LayerRun> runs, KeyRetention retention) {
    int start = 0;
    for (int end = 1; end < runs.size(); end++) {
      // After the date has moved back, a later run can be the older one.
      long spanSeconds =
          Math.abs(runs.get(end).getNewestDateSeconds() - runs.get(start).getOldestDateSeconds());
      if (spanSeconds > retention.getMaxSpanSeconds()) {
        if (end - start > 1) {
          return runs.subList(start, end);
        }
        start = end;
      }
    }
    long newerCount =
        runs.subList(start, runs.size()).stream().mapToLong(LayerRun::getEntryCount).sum();
    for (int index = start; index < runs.size() - 1; index++) {
      newerCount -= runs.get(index).getEntryCount();
      if (SIZE_RATIO * runs.get(index).getEntryCount() <= newerCount) {
        return runs.subList(index, runs.size());
      }
    }
    return List.of();
  }
}
