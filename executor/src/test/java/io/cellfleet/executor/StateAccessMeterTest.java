package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateAccessMeterTest {
  private static final int ACCESS_COUNT = 200;
  private static final String TEXT = "x".repeat(200_000);

  /**
   * Each method makes the runtime allocate several times the limit, and allocates little itself.
   */
  @Cell("text")
  public record TextCell(CellContext context) {
    @Command
    public void rewriteValue() throws InterruptedException {
      StoredValue<String> value = context.openValue("value", String.class, TEXT);
      repeatAccess(() -> value.set(value.get()));
    }

    @Command
    public void rewriteEntry() throws InterruptedException {
      StoredMap<Long, String> map = context.openMap("map", Long.class, String.class);
      repeatAccess(() -> map.put(1L, map.get(1L).orElse(TEXT)));
    }

    @Command
    public void scanEntries() throws InterruptedException {
      StoredMap<Long, String> map = context.openMap("map", Long.class, String.class);
      map.put(1L, TEXT);
      repeatAccess(() -> map.scanFirst(1));
    }

    /** Sleeps so that the watchdog observes the call between its accesses. */
    private static void repeatAccess(Runnable access) throws InterruptedException {
      for (int count = 0; count < ACCESS_COUNT; count++) {
        access.run();
        Thread.sleep(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewriteValue", "rewriteEntry", "scanEntries"})
  void allocationOfTheRuntimeDoesNotCountTowardsTheLimit(String method) {
    Duration timeout = Duration.ofMinutes(1);
    var limits = new ExecutionLimits(timeout, timeout, timeout, 16 << 20, 1);
    try (var host = new TestHost(Application.fromClasses(List.of(TextCell.class)), limits)) {
      assertThat(host.callMethod("text/1/" + method, "")).isEqualTo("{}");
    }
  }
}
