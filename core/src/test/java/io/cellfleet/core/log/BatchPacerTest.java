package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private final BatchPacer pacer = new BatchPacer();

  @Test
  void ignoresConstantNetworkDelay() {
    assertThat(recordCalls(1_000, 30)).isEqualTo(5);
  }

  @Test
  void ignoresOnePauseOfWriter() {
    recordCalls(1_000, 1);

    assertThat(recordCalls(10, 200)).isEqualTo(5);
  }

  @Test
  void followsQueueDelayUpToLimitAndBack() {
    recordCalls(100, 1);

    assertThat(recordCalls(1_000, 7)).isBetween(11L, 12L);
    assertThat(recordCalls(1_000, 100)).isEqualTo(20);
    assertThat(recordCalls(1_000, 1)).isEqualTo(5);
  }

  /** Returns the interval afterwards, in milliseconds. */
  private long recordCalls(int count, long hopMillis) {
    for (int index = 0; index < count; index++) {
      pacer.recordCall(Duration.ofMillis(hopMillis).toNanos());
    }
    return pacer.computeInterval(Duration.ofMillis(5)).toMillis();
  }
}
