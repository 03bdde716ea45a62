package io.cellfleet.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Repeats deploys and crashes for 30 minutes. The last node never restarts, so a leak shows. */
@Tag("soak")
class SoakScenarios extends FleetScenario {
  private static final Duration DURATION = Duration.ofMinutes(30);

  private record Sample(long heapBytes, long bucketBytes, long failoverMs) {}

  @Test
  @Timeout(value = 45, unit = TimeUnit.MINUTES)
  void boundsHeapBucketAndFailoverTime() throws Exception {
    settings.cellCount = 4_000;
    settings.requestRate = 300;
    startFleet();
    int restartedCount = settings.nodeCount - 1;
    var samples = new ArrayList<Sample>();
    long startUs = history.getTimeUs();
    while (getElapsedMs(startUs) < DURATION.toMillis()) {
      runSteps("deploy:" + restartedCount + ",steady:20s");
      long failoverMs = crashLargestOwner(fleet.getNodes().subList(0, restartedCount));
      runSteps("steady:45s");
      JsonNode statistics = bucket.fetchStatistics();
      samples.add(
          new Sample(
              inspector.measureLiveHeap(fleet.getNodes().getLast()),
              statistics.required("storedBytes").asLong(),
              failoverMs));
      results.recordValue(
          "after %d s".formatted(getElapsedMs(startUs) / 1_000),
          samples.getLast() + " objectCount=" + statistics.required("objectCount"));
    }
    expectLevel("heap bytes", samples, Sample::heapBytes, 1.15);
    expectLevel("bucket bytes", samples, Sample::bucketBytes, 1.15);
    expectLevel("failover ms", samples, Sample::failoverMs, 1.5);
  }

  /** Compares the mean of the last third of the samples with that of the middle third. */
  private void expectLevel(
      String name, List<Sample> samples, ToLongFunction<Sample> value, double maxRatio)
      throws IOException {
    int count = samples.size() / 3;
    long lastSum = samples.reversed().stream().limit(count).mapToLong(value).sum();
    long middleSum = samples.reversed().stream().skip(count).limit(count).mapToLong(value).sum();
    results.expectAtMost(
        "mean " + name + " in the last third",
        lastSum / count,
        (long) (maxRatio * middleSum / count));
  }
}
