package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TrafficMonitorTest {
  private final TrafficMonitor monitor = new TrafficMonitor();

  @Test
  void reportsCessationWithoutAnyRequest() {
    assertThat(countIntervalsUntilCessation()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "2, 8", "5, 15", "12, 36", "40, 48"})
  void waitsLongerAfterLongerGaps(int gapIntervals, int expectedSilentIntervals) {
    for (int request = 0; request < 100; request++) {
      for (int interval = 0; interval < gapIntervals; interval++) {
        monitor.endInterval();
      }
      monitor.recordRequest();
      assertThat(monitor.hasTrafficCeased()).isFalse();
      monitor.endInterval();
    }

    assertThat(countIntervalsUntilCessation()).isEqualTo(expectedSilentIntervals);
  }

  @Test
  void reportsSteadyTrafficAfterTwoSecondsWithoutGap() {
    for (int interval = 0; interval < 16; interval++) {
      assertThat(monitor.isSteady()).isFalse();
      monitor.recordRequest();
      monitor.endInterval();
    }
    assertThat(monitor.isSteady()).isTrue();

    monitor.endInterval();

    assertThat(monitor.isSteady()).isFalse();
  }

  @Test
  void reportsInterruptionFromHalfSecondOfSilenceUntilNextRequest() {
    monitor.recordRequest();
    for (int interval = 0; interval < 5; interval++) {
      assertThat(monitor.isInterrupted()).isFalse();
      monitor.endInterval();
    }
    assertThat(monitor.isInterrupted()).isTrue();

    monitor.recordRequest();

    assertThat(monitor.isInterrupted()).isFalse();
  }

  private int countIntervalsUntilCessation() {
    int intervalCount = 0;
    for (; !monitor.hasTrafficCeased(); intervalCount++) {
      monitor.endInterval();
    }
    return intervalCount;
  }
}
