package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SweepLagTest {
  private final SweepLag lag = new SweepLag(Duration.ofMillis(250));
  private long nowNanos = System.nanoTime();

  @Test
  void reportsStarvationFromLongInputUntilNextSweep() {
    lag.recordSweep(nowNanos);
    recordInputs(1_000, Duration.ofMillis(300));
    assertThat(lag.isSweepStarved()).isFalse();

    recordInputs(1_000, Duration.ofMillis(100));
    assertThat(lag.isSweepStarved()).isTrue();

    lag.recordSweep(nowNanos);
    assertThat(lag.isSweepStarved()).isFalse();
    recordInputs(1_000, Duration.ofMillis(300));
    assertThat(lag.isSweepStarved()).isFalse();
  }

  @Test
  void ignoresPauseBeforeInput() {
    lag.recordSweep(nowNanos);
    nowNanos += Duration.ofSeconds(5).toNanos();
    recordInputs(2_000, Duration.ofMillis(90));

    assertThat(lag.isSweepStarved()).isFalse();
  }

  @Test
  void ignoresFewSlowRequests() {
    lag.recordSweep(nowNanos);
    recordInputs(512, Duration.ofSeconds(5));

    assertThat(lag.isSweepStarved()).isFalse();
  }

  private void recordInputs(int inputCount, Duration duration) {
    for (int index = 0; index < inputCount; index++) {
      nowNanos += duration.toNanos() / inputCount;
      lag.recordInput(nowNanos);
    }
  }
}
