package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.core.cell.execution.CellErrors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CurrentTimeTest {
  @Cell("clock")
  record Clock(CellContext context) {
    record Time(long seconds) {}

    @Command
    public Time readTimeOrZero() {
      try {
        return readTime();
      } catch (Throwable _) {
        return new Time(0);
      }
    }

    @Command
    public Time readTimeInFuture() {
      return CompletableFuture.supplyAsync(this::readTime, Runnable::run).join();
    }

    private Time readTime() {
      return new Time(context.getCurrentTime().getEpochSecond());
    }
  }

  @AutoClose
  private final TestHost host =
      new TestHost(Application.fromClasses(List.of(Clock.class)), ExecutionLimits.DEFAULT);

  @ParameterizedTest
  @ValueSource(strings = {"readTimeOrZero", "readTimeInFuture"})
  void callWithoutConfirmedTimeFailsEvenIfCellCodeCatchesTheError(String method) {
    host.dateUnconfirmed = true;

    assertThat(host.callMethod("clock/1/" + method, ""))
        .startsWith("UNAVAILABLE " + CellErrors.TIME_UNAVAILABLE_CODE);
  }
}
