package io.cellfleet.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryHorizonTest {
  private static final long START_DATE_SECONDS = 1_800_000_000;

  /** The ratio is the store's clock rate over the node's, so either clock can be the racing one. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 10, 3_600})
  void expiresRecordOnlyWhenItIsOldByBothClocks(double clockRateRatio) {
    var environment = new TestEnvironment(1);
    StoreClock clock = environment.storeClock;
    clock.observeHeader(START_DATE_SECONDS, clock.readLocalClocks());
    var horizon = new ExpiryHorizon(environment.scope, clock, _ -> {});
    horizon.startTimers();

    int seconds = 0;
    while (horizon.getDateSeconds() <= START_DATE_SECONDS && seconds < 10_000) {
      seconds++;
      clock.observeHeader(
          START_DATE_SECONDS + (long) (seconds * clockRateRatio), clock.readLocalClocks());
      environment.loop.runFor(Duration.ofSeconds(1));
    }

    assertThat(Math.min(seconds, seconds * clockRateRatio)).isBetween(120.0, 200.0);
  }

  @Test
  void stampsRecordsWithTimeOfPeerThatIsAheadUntilItsReportsEnd() {
    var environment = new TestEnvironment(1);
    StoreClock clock = environment.storeClock;
    clock.observeHeader(START_DATE_SECONDS, clock.readLocalClocks());
    var horizon = new ExpiryHorizon(environment.scope, clock, _ -> {});
    horizon.startTimers();

    horizon.observePeerTime(START_DATE_SECONDS + 86_400);
    assertThat(horizon.getStampSeconds()).isEqualTo(START_DATE_SECONDS + 86_400);

    for (int seconds = 1; seconds <= 240; seconds++) {
      clock.observeHeader(START_DATE_SECONDS + seconds, clock.readLocalClocks());
      environment.loop.runFor(Duration.ofSeconds(1));
    }
    assertThat(horizon.getStampSeconds()).isEqualTo(START_DATE_SECONDS + 240);
  }
}
