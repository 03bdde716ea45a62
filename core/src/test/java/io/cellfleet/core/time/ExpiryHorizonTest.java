package io.cellfleet.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryHorizonTest {
  private static final long START_DATE_SECONDS = 1_800_000_000;

  /** The ratio is the store's clock rate over the node's, so either clock can be the racing one. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 10, 3_600})
  void expiresRecordOnlyWhenItIsOldByBothClocks(double clockRateRatio) {
    var environment = new TestEnvironment(1);
    environment.storeClock.advanceTo(START_DATE_SECONDS);
    var horizon = new ExpiryHorizon(environment.scope, environment.storeClock, _ -> {});

    int seconds = 0;
    while (horizon.getDateSeconds() <= START_DATE_SECONDS && seconds < 10_000) {
      seconds++;
      environment.storeClock.advanceTo(START_DATE_SECONDS + (long) (seconds * clockRateRatio));
      environment.loop.runFor(Duration.ofSeconds(1));
    }

    assertThat(Math.min(seconds, seconds * clockRateRatio)).isBetween(120.0, 200.0);
  }
}
