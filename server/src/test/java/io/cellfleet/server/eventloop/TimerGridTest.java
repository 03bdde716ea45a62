package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class TimerGridTest {
  @Test
  void movesDeadlinesToOnePhaseByAtMostHalfOfPeriod() {
    Set<Long> phases = new HashSet<>();
    for (long nowNanos = -100_000_000; nowNanos < 100_000_000; nowNanos += 1_234_567) {
      for (Duration delay :
          Set.of(Duration.ofMillis(40), Duration.ofMillis(113), Duration.ofDays(1))) {
        Duration aligned = TimerGrid.alignDelay(nowNanos, delay);

        assertThat(aligned).isCloseTo(delay, Duration.ofNanos(TimerGrid.PERIOD_NANOS / 2));
        phases.add(Math.floorMod(nowNanos + aligned.toNanos(), TimerGrid.PERIOD_NANOS));
      }
    }

    assertThat(phases).hasSize(1);
  }

  @Test
  void keepsShortDelay() {
    assertThat(TimerGrid.alignDelay(7, Duration.ofMillis(20))).hasMillis(20);
  }
}
