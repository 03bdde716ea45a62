package io.cellfleet.core.shard.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.proto.HotCell;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActivityMonitorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void reportsSingleRequest() {
    var environment = new TestEnvironment(1);
    var monitor =
        new ActivityMonitor(
            environment.scope, new Counters(), new MethodStatistics(environment.scope::readNanos));
    monitor.startTimers();

    monitor.recordRequest(
        new CellId(1, "cart", "only"), /* command= */ true, environment.scope.readNanos(), TIMEOUT);
    environment.loop.runFor(Duration.ofSeconds(3));

    assertThat(monitor.getHotCells()).map(HotCell::getRequestsPerSecond).containsExactly(1L);
    assertThat(monitor.getGauges()).containsEntry("owner_command_responses", 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7, 8, 14})
  void findsBusiestCellOfPeriodicWorkload(int period) {
    var environment = new TestEnvironment(1);
    var monitor =
        new ActivityMonitor(
            environment.scope, new Counters(), new MethodStatistics(environment.scope::readNanos));
    monitor.startTimers();

    for (int index = 0; index < 2_000 * period; index++) {
      String id = index % period < 3 ? "hot" : "other-" + index % period;
      monitor.recordRequest(
          new CellId(id.hashCode() & 0xffff, "cart", id),
          /* command= */ true,
          environment.scope.readNanos(),
          TIMEOUT);
    }
    environment.loop.runFor(Duration.ofSeconds(3));

    assertThat(monitor.getHotCells().getFirst().getId()).isEqualTo("hot");
    assertThat(monitor.getHotCells().getFirst().getRequestsPerSecond()).isBetween(2_600L, 3_400L);
  }
}
