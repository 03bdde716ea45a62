package io.cellfleet.server.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.JvmMonitor;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProcessMonitorTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowMillis;
  private long pausedMillis = 500;

  @Test
  void marksYoungJvmUntilItHasAged() {
    ProcessMonitor monitor = createMonitor(Duration.ofSeconds(1));
    assertThat(monitor.readMarks(MILLISECOND)).isEqualTo(JvmMonitor.YOUNG_JVM);

    nowMillis += 60_000;
    assertThat(monitor.readMarks(MILLISECOND)).isZero();
  }

  @Test
  void marksOnlyRequestsThatOverlapPause() {
    ProcessMonitor monitor = createMonitor(Duration.ofHours(1));
    nowMillis += 20;
    pausedMillis += 1;
    assertThat(monitor.readMarks(50 * MILLISECOND)).isZero();

    nowMillis += 20;
    pausedMillis += 15;
    assertThat(monitor.readMarks(MILLISECOND)).isEqualTo(JvmMonitor.COLLECTOR_PAUSE);

    nowMillis += 40;
    assertThat(monitor.readMarks(50 * MILLISECOND)).isEqualTo(JvmMonitor.COLLECTOR_PAUSE);
    assertThat(monitor.readMarks(30 * MILLISECOND)).isZero();
  }

  private ProcessMonitor createMonitor(Duration uptime) {
    return new ProcessMonitor(() -> nowMillis * MILLISECOND, () -> pausedMillis, uptime);
  }
}
