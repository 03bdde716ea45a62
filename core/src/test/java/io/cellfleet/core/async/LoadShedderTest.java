package io.cellfleet.core.async;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final TestEnvironment environment = new TestEnvironment(1);

  @Test
  void refusesNothingWhileTimersAreOnTime() {
    assertThat(startRequests(1).isOverLimit()).isFalse();
  }

  @Test
  void countsOnlyRecentRequestsWhileTimersAreLate() {
    LoadShedder shedder = startRequests(2);
    assertThat(shedder.isOverLimit()).isTrue();

    environment.loop.runFor(Duration.ofSeconds(1));
    assertThat(shedder.isOverloaded()).isTrue();
    assertThat(shedder.isOverLimit()).isFalse();
  }

  /** Starts 1,000 requests on a node whose timers take {@code timerFactor} times their delay. */
  private LoadShedder startRequests(int timerFactor) {
    NodeEnvironment services = environment.services;
    var scope =
        new TaskScope(
            new NodeEnvironment(
                () -> timerFactor * services.clock().readNanos(),
                services.scheduler(),
                services.random(),
                services.store(),
                services.transport(),
                services.executor(),
                services.invariantViolationHandler()),
            services.invariantViolationHandler());
    var shedder = new LoadShedder(scope, new EventLoopMonitor(scope), 1);
    environment.loop.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 1_000; index++) {
      shedder.startRequest(scope.readNanos());
    }
    return shedder;
  }
}
