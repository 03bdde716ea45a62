package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Runs on simulated time. */
final class RefusalPacerTest {
  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private long nowNanos;
  private final RefusalPacer pacer = new RefusalPacer(() -> nowNanos, ticks::add);
  private int sentCount;

  @Test
  void sendsAtOnceBelowRate() {
    for (int index = 1; index <= 1000; index++) {
      pacer.submitRefusal(() -> sentCount++);
      assertThat(sentCount).isEqualTo(index);
      nowNanos += RefusalPacer.INTERVAL.toNanos();
    }
  }

  @Test
  void limitsRateOfClientsThatRetryAtOnce() {
    for (int index = 0; index < 1000; index++) {
      pacer.submitRefusal(this::retryRequest);
    }

    runTicks(Duration.ofSeconds(1));

    assertThat(sentCount).isBetween(9_900, 10_100);
  }

  @Test
  void exceedsRateInsteadOfMaxDelay() {
    for (int index = 0; index < 20_000; index++) {
      pacer.submitRefusal(() -> sentCount++);
    }

    runTicks(RefusalPacer.MAX_DELAY);

    assertThat(sentCount).isEqualTo(20_000);
    assertThat(ticks).isEmpty();
  }

  private void retryRequest() {
    sentCount++;
    pacer.submitRefusal(this::retryRequest);
  }

  private void runTicks(Duration duration) {
    while (nowNanos < duration.toNanos()) {
      nowNanos += RefusalPacer.TICK.toNanos();
      ticks.remove().run();
    }
  }
}
