package io.cellfleet.core.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockRateEstimatorTest {
  private final ClockRateEstimator estimator = new ClockRateEstimator();
  private double trueSeconds = 1_800_000_000;
  private long monotonicMicros;

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.6, 0.79})
  void followsSlowClockAndItsRecovery(double rate) {
    observeHeaders(rate, _ -> 0);
    assertThat(estimator.getRate()).isBetween(rate, rate * 1.1);

    observeHeaders(1, _ -> 0);
    assertThat(estimator.getRate()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 10, 3_600, -10, -3_600})
  void ignoresJumpOfDateAndStoreServersThatDisagree(long offsetSeconds) {
    assertThat(observeHeaders(1, index -> index < 150 ? 0 : offsetSeconds)).containsOnly(1);
    assertThat(observeHeaders(1, index -> index % 2 * offsetSeconds)).containsOnly(1);
  }

  @Test
  void limitsEffectOfDateThatRunsFastAndEndsItWithTheCorrection() {
    observeHeaders(1, index -> 100L * index);
    assertThat(estimator.getRate()).isEqualTo(0.25);

    assertThat(observeHeaders(1, _ -> 0)).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.6})
  void keepsEstimateOfSlowClockAfterStorePause(double rate) {
    observeHeaders(rate, _ -> 0);

    observeHeader(rate, /* durationSeconds= */ 20, /* offsetSeconds= */ 0);

    assertThat(DoubleStream.of(observeHeaders(rate, _ -> 0)))
        .allSatisfy(estimate -> assertThat(estimate).isBetween(rate, rate * 1.1));
  }

  @Test
  void detectsRecoveryOfClockWhileEveryResponseIsSlow() {
    observeHeaders(0.3, _ -> 0);

    for (int index = 0; index < 20; index++) {
      observeHeader(1, /* durationSeconds= */ 3, /* offsetSeconds= */ 0);
    }

    assertThat(estimator.getRate()).isEqualTo(1);
  }

  @Test
  void ignoresSlowResponsesOfStoreServerThatIsAhead() {
    for (int index = 0; index < 1_000; index++) {
      boolean isSlow = index % 10 == 0;
      observeHeader(1, isSlow ? 2 : 0.3, isSlow ? 5 : 0);
      assertThat(estimator.getRate()).isEqualTo(1);
    }
  }

  /** Returns the estimate after each of 300 consecutive store requests of 0.3 s. */
  private double[] observeHeaders(double rate, IntToLongFunction offsetSecondsByIndex) {
    DoubleStream.Builder estimates = DoubleStream.builder();
    for (int index = 0; index < 300; index++) {
      observeHeader(rate, /* durationSeconds= */ 0.3, offsetSecondsByIndex.applyAsLong(index));
      estimates.add(estimator.getRate());
    }
    return estimates.build().toArray();
  }

  private void observeHeader(double rate, double durationSeconds, long offsetSeconds) {
    var requestReading = new ClockReading(0, monotonicMicros, 0);
    trueSeconds += durationSeconds;
    monotonicMicros += Math.round(durationSeconds * 1e6 * rate);
    estimator.observeHeader(
        (long) trueSeconds + offsetSeconds,
        requestReading,
        new ClockReading(0, monotonicMicros, 0));
  }
}
