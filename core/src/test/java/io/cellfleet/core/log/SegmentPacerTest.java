package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class SegmentPacerTest {

  private static final Duration MIN_INTERVAL = Duration.ofMillis(2);

  private final Random random = new Random(1);

  @Test
  void usesTheMinimumIntervalForABusyLogOnAStoreWithWideSpread() {
    assertThat(computeIntervalMillis(15_000, _ -> random.nextDouble(20, 150))).isEqualTo(2);
  }

  @Test
  void slowsDownAtLowLoad() {
    assertThat(computeIntervalMillis(1_500, _ -> random.nextDouble(20, 150))).isBetween(3.0, 5.0);
    assertThat(computeIntervalMillis(50, _ -> random.nextDouble(20, 150))).isEqualTo(8);
  }

  @Test
  void slowsDownIfLatenciesAreAlike() {
    assertThat(computeIntervalMillis(15_000, _ -> random.nextDouble(80, 90))).isGreaterThan(4);
  }

  @Test
  void slowsDownIfLatenciesAreSpreadButCorrelated() {
    assertThat(computeIntervalMillis(15_000, index -> 85 + 65 * Math.sin(index / 200.0)))
        .isGreaterThan(4);
  }

  @Test
  void usesTheMinimumIntervalWithoutSamples() {
    assertThat(new SegmentPacer(() -> MIN_INTERVAL).computeInterval(0)).isEqualTo(MIN_INTERVAL);
  }

  private static double computeIntervalMillis(
      int recordsPerSecond, IntToDoubleFunction latencyMillis) {
    var pacer = new SegmentPacer(() -> MIN_INTERVAL);
    Duration interval = Duration.ZERO;
    for (int index = 0; index < 2_000; index++) {
      pacer.addRecords(recordsPerSecond / 50);
      pacer.recordPutLatency((long) (latencyMillis.applyAsDouble(index) * 1e6));
      interval = pacer.computeInterval(index * 20_000_000L);
    }
    return interval.toNanos() / 1e6;
  }
}
