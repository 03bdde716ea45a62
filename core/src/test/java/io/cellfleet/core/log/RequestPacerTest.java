package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class RequestPacerTest {
  private final Random random = new Random(1);
  private boolean throttled;
  private final RequestPacer pacer =
      new RequestPacer(
          () -> Duration.ofNanos(2_700_000), () -> throttled, RequestPacer.COMMIT_PRICE);

  @Test
  void usesMinimumIntervalForBusyLogOnStoreWithWideSpread() {
    assertThat(computeIntervalMillis(1_500, _ -> random.nextDouble(20, 150))).isEqualTo(2.7);
  }

  @Test
  void lengthensIntervalAtLowLoad() {
    assertThat(computeIntervalMillis(300, _ -> random.nextDouble(20, 150))).isBetween(3.0, 7.0);
    assertThat(computeIntervalMillis(50, _ -> random.nextDouble(20, 150))).isGreaterThan(7.0);
  }

  @Test
  void repeatsRequestsOfLoneArrivalAtMinimumInterval() {
    assertThat(computeIntervalMillis(0, _ -> random.nextDouble(20, 150))).isEqualTo(2.7);
  }

  @Test
  void keepsIntervalShortOnFastStore() {
    assertThat(computeIntervalMillis(500, _ -> random.nextDouble(4, 10))).isEqualTo(2.7);
    assertThat(pacer.getMinAttemptCount()).isEqualTo(1);
  }

  @Test
  void lengthensIntervalIfLatenciesAreAlike() {
    assertThat(computeIntervalMillis(1_500, _ -> random.nextDouble(80, 90))).isGreaterThan(5);
    assertThat(pacer.getMinAttemptCount()).isEqualTo(1);
  }

  @Test
  void lengthensIntervalIfLatenciesAreSpreadButCorrelated() {
    assertThat(computeIntervalMillis(1_500, index -> 85 + 65 * Math.sin(index / 200.0)))
        .isGreaterThan(5);
  }

  @Test
  void repeatsRequestsOnStoreWithWideSpreadUnlessThrottled() {
    computeIntervalMillis(0, _ -> random.nextDouble(20, 150));
    assertThat(pacer.getMinAttemptCount()).isEqualTo(3);

    throttled = true;

    assertThat(pacer.getMinAttemptCount()).isEqualTo(1);
  }

  @Test
  void usesMinimumIntervalWithoutSamples() {
    assertThat(pacer.computeInterval(0, 0)).isEqualTo(Duration.ofNanos(2_700_000));
  }

  private long nowNanos;

  private double computeIntervalMillis(int recordsPerSecond, IntToDoubleFunction latencyMillis) {
    Duration interval = Duration.ZERO;
    for (int index = 0; index < 2_000; index++) {
      pacer.addDemand(recordsPerSecond / 50, nowNanos + 10_000_000);
      pacer.recordLatency((long) (latencyMillis.applyAsDouble(index) * 1e6));
      nowNanos += 20_000_000;
      interval = pacer.computeInterval(nowNanos, 0);
    }
    return interval.toNanos() / 1e6;
  }
}
