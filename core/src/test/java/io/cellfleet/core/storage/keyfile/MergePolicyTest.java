package io.cellfleet.core.storage.keyfile;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.LayerRun;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergePolicyTest {
  private static final long RETENTION_SECONDS = 86_400;

  /** The first shard has the hottest cell of the customer's load, and the second a typical rate. */
  @ParameterizedTest
  @CsvSource({"2, 4000, 10, 26", "90, 1300, 6, 20"})
  void boundsRewritesRunsAndExpiredEntriesOverTwoDays(
      long intervalSeconds, int meanEntryCount, double maxWriteAmplification, int maxRunCount) {
    var random = new SplittableRandom(1);
    List<LayerRun> runs = new ArrayList<>();
    long addedCount = 0;
    long writtenCount = 0;
    for (long now = intervalSeconds; now < 2 * RETENTION_SECONDS; now += intervalSeconds) {
      var retention = new KeyRetention(RETENTION_SECONDS, now);
      long entryCount = random.nextInt(meanEntryCount / 2, meanEntryCount * 3 / 2);
      runs.add(buildRun(entryCount, now - intervalSeconds, now));
      addedCount += entryCount;
      writtenCount += entryCount;
      runs.removeIf(retention::hasExpired);
      for (List<LayerRun> inputs = MergePolicy.selectRuns(runs, retention);
          !inputs.isEmpty();
          inputs = MergePolicy.selectRuns(runs, retention)) {
        LayerRun merged =
            buildRun(
                inputs.stream().mapToLong(LayerRun::getEntryCount).sum(),
                inputs.getFirst().getOldestDateSeconds(),
                inputs.getLast().getNewestDateSeconds());
        writtenCount += merged.getEntryCount();
        int index = runs.indexOf(inputs.getFirst());
        runs.subList(index + 1, index + inputs.size()).clear();
        runs.set(index, merged);
      }
      assertThat(runs).hasSizeLessThanOrEqualTo(maxRunCount);
      assertThat(now - runs.getFirst().getOldestDateSeconds())
          .isLessThanOrEqualTo(RETENTION_SECONDS * 9 / 8);
    }
    assertThat((double) writtenCount / addedCount).isLessThan(maxWriteAmplification);
  }

  private static LayerRun buildRun(long entryCount, long oldestSeconds, long newestSeconds) {
    return LayerRun.newBuilder()
        .setEntryCount(entryCount)
        .setOldestDateSeconds(oldestSeconds)
        .setNewestDateSeconds(newestSeconds)
        .setExpiryDateSeconds(newestSeconds + RETENTION_SECONDS)
        .build();
  }
}
