package io.cellfleet.core.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"86400, true, 0", "-86400, false, 0", "-86400, true, -86400"})
  void peerDelaysExpiryOnlyIfItLagsAndShardHasJustArrived(
      long peerOffsetSeconds, boolean shardArrives, long expectedOffsetSeconds) {
    var environment = new TestEnvironment(1);
    StoreClock clock = environment.storeClock;
    var horizon = new ExpiryHorizon(environment.scope, clock, _ -> {});
    horizon.startTimers();
    environment.scope.repeat(
        Duration.ofMillis(500),
        () -> {
          clock.observeHeader(environment.store.getDateSeconds(), clock.readLocalClocks());
          horizon.observePeerTime(environment.store.getDateSeconds() + peerOffsetSeconds);
        });
    environment.loop.runFor(Duration.ofMinutes(5));
    if (shardArrives) {
      horizon.recordShardArrival();
    }

    environment.loop.runFor(Duration.ofSeconds(160));
    assertThat(
            environment.store.getDateSeconds() + expectedOffsetSeconds - horizon.getDateSeconds())
        .isBetween(160L, 190L);
    assertThat(horizon.getStampSeconds()).isLessThanOrEqualTo(environment.store.getDateSeconds());

    environment.loop.runFor(Duration.ofSeconds(40));
    assertThat(environment.store.getDateSeconds() - horizon.getDateSeconds()).isBetween(170L, 190L);
  }
}
