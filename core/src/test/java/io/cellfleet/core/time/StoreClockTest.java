package io.cellfleet.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StoreClockTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private boolean incarnationEnded;
  private final ExpiryHorizon horizon =
      new ExpiryHorizon(environment.scope, environment.storeClock, _ -> incarnationEnded = true);
  private final CellClock cellClock = new CellClock(environment.scope, environment.storeClock);
  private long trueDateSeconds = 1_800_000_000;

  @Test
  void recoversFromOneHeaderInTheFuture() {
    observeHeaders(1, 3_600);
    observeHeaders(10, 0);

    assertThat(environment.storeClock.getDateSeconds()).isEqualTo(trueDateSeconds);
  }

  @Test
  void recoversFromFutureDatesThatWereThemselvesOutOfOrder() {
    observeHeaders(1, 3_600);
    observeHeaders(1, 3_590);
    observeHeaders(10, 0);

    assertThat(environment.storeClock.getDateSeconds()).isEqualTo(trueDateSeconds);
  }

  @Test
  void retainsRecordStampedWhileTheDateWasBehind() {
    observeHeaders(300, 0);
    observeHeaders(25, -3_600);
    long stampSeconds = horizon.getStampSeconds();
    observeHeaders(150, 0);

    assertThat(horizon.getDateSeconds()).isLessThanOrEqualTo(stampSeconds);
  }

  @Test
  void endsIncarnationThreeMinutesAfterFutureDateIsCorrected() {
    observeHeaders(300, 86_400);
    observeHeaders(150, 0);
    assertThat(incarnationEnded).isFalse();
    observeHeaders(60, 0);

    assertThat(incarnationEnded).isTrue();
  }

  @Test
  void cellClockForgetsWrongInitialDate() {
    observeHeaders(2, 3_600);
    observeHeaders(30, 0);
    observeHeaders(2, 600);

    assertThat(cellClock.getDateSeconds() - trueDateSeconds).isBetween(0L, 10L);
  }

  @Test
  void oneContradictingHeaderDelaysAlarms() {
    observeHeaders(20, 86_400);
    observeHeaders(1, 0);

    assertThat(cellClock.getDateSeconds()).isGreaterThan(trueDateSeconds + 86_000);
    assertThat(cellClock.getDueDateSeconds()).isEqualTo(trueDateSeconds);
  }

  @Test
  void delayedResponseDelaysAlarmsOnlyUntilTheNextHeader() {
    observeHeaders(20, 0);
    observeHeaders(1, -60);
    observeHeaders(1, 0);

    assertThat(cellClock.getDueDateSeconds()).isEqualTo(trueDateSeconds);
  }

  @Test
  void cellClockIsCurrentAfterPauseDespiteResponseFromBeforeIt() {
    observeHeaders(20, 0);
    environment.loop.runFor(Duration.ofHours(1));
    trueDateSeconds += 3_600;
    observeHeaders(1, -3_600);
    environment.loop.runFor(Duration.ofSeconds(10));
    trueDateSeconds += 10;
    observeHeaders(1, 0);

    assertThat(cellClock.getDateSeconds()).isEqualTo(trueDateSeconds);
  }

  @Test
  void cellClockFollowsJumpThatPeerConfirms() {
    observeHeaders(20, 0);
    trueDateSeconds += 3_600;
    observeHeaders(2, 0);
    assertThat(cellClock.getDateSeconds()).isLessThan(trueDateSeconds - 3_500);

    cellClock.catchUpWithPeer(trueDateSeconds + 600);

    assertThat(cellClock.getDateSeconds()).isEqualTo(trueDateSeconds);
    observeHeaders(1, 600);
    assertThat(cellClock.getDateSeconds()).isLessThan(trueDateSeconds + 10);
  }

  @Test
  void cellClockFollowsJumpThatWallClockConfirms() {
    observeHeaders(20, 0);
    trueDateSeconds += 3_600;
    environment.loop.wallOffsetMillis += 3_600_000;
    observeHeaders(1, 0);

    assertThat(cellClock.getDateSeconds()).isEqualTo(trueDateSeconds);
  }

  private void observeHeaders(int seconds, long errorSeconds) {
    for (int second = 0; second < seconds; second++) {
      environment.storeClock.observeHeader(++trueDateSeconds + errorSeconds);
      cellClock.getDateSeconds();
      environment.loop.runFor(Duration.ofSeconds(1));
    }
  }
}
