package io.cellfleet.server.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StoreDateMonitorTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "suspension, 200, 1, true",
    "store outage, 200, 200, false",
    "suspension during an outage, 300, 200, true",
    "small step, 30, 1, false",
    "step backwards, -200, 1, false"
  })
  void reportsOnlyAdvanceThatMonotonicClockDoesNotExplain(
      String name, long dateStepSeconds, long elapsedSeconds, boolean expectsJump) {
    var monitor = new StoreDateMonitor();
    long elapsedNanos = Duration.ofSeconds(elapsedSeconds).toNanos();
    assertThat(monitor.observeDate(1_000, 0)).isFalse();
    assertThat(monitor.observeDate(1_000, elapsedNanos)).isFalse();

    assertThat(monitor.observeDate(1_000 + dateStepSeconds, elapsedNanos))
        .as(name)
        .isEqualTo(expectsJump);
  }
}
