package io.cellfleet.core.async;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private TaskScope scope;
  private long stalledNanos;
  private int extraPeriods;

  @Test
  void refusesNothingWhileTimersAreOnTime() {
    assertThat(startRequests(1).isOverLimit()).isFalse();
  }

  @Test
  void countsOnlyRecentRequestsWhileTimersAreLate() {
    LoadShedder shedder = startRequests(3);
    assertThat(shedder.isOverLimit()).isTrue();

    environment.loop.runFor(Duration.ofSeconds(1));
    assertThat(shedder.isOverloaded()).isTrue();
    assertThat(shedder.isOverLimit()).isFalse();
  }

  @Test
  void appliesWiderLimitFromFirstOverdueTimerUntilOneIsOnTime() {
    LoadShedder shedder = startRequests(1);
    stalledNanos = Duration.ofMillis(100).toNanos();
    assertThat(shedder.isOverLimit()).isFalse();

    startRequests(shedder, 24);
    assertThat(shedder.isOverLimit()).isTrue();
    environment.loop.runFor(Duration.ofMillis(40));
    assertThat(shedder.isOverLimit()).isTrue();
    assertThat(shedder.isOverloaded()).isFalse();

    environment.loop.runFor(Duration.ofMillis(40));
    assertThat(shedder.isOverLimit()).isFalse();
  }

  @Test
  void narrowsLimitOfOverloadedNodeAsDelayGrows() {
    LoadShedder shedder = startRequests(2);
    assertThat(shedder.isOverloaded()).isTrue();
    assertThat(shedder.isOverLimit()).isFalse();

    stalledNanos = Duration.ofMillis(100).toNanos();
    assertThat(shedder.isOverLimit()).isTrue();
  }

  @Test
  void addsExtraPeriodsToLimit() {
    extraPeriods = 2;
    LoadShedder shedder = startRequests(3);
    startRequests(shedder, 3 * 512 - 1_000 - 1);
    assertThat(shedder.isOverLimit()).isFalse();

    startRequests(shedder, 1);
    assertThat(shedder.isOverLimit()).isTrue();
  }

  @Test
  void keepsLimitWhenOldRequestsEndTogether() {
    LoadShedder shedder = startRequests(3);
    long arrivalNanos = scope.readNanos();
    environment.loop.runFor(Duration.ofSeconds(1));
    startRequests(shedder, 512);

    for (int index = 0; index < 1_000; index++) {
      shedder.finishRequest(arrivalNanos);
    }
    stalledNanos = Duration.ofMillis(300).toNanos();

    assertThat(shedder.isOverLimit()).isTrue();
  }

  /** Starts 1,000 requests on a node whose timers take {@code timerFactor} times their delay. */
  private LoadShedder startRequests(int timerFactor) {
    NodeEnvironment services = environment.services;
    scope =
        new TaskScope(
            new NodeEnvironment(
                () -> timerFactor * services.clock().readNanos() + stalledNanos,
                services.scheduler(),
                services.random(),
                services.store(),
                services.transport(),
                services.executor(),
                services.invariantViolationHandler()),
            services.invariantViolationHandler());
    var shedder = new LoadShedder(scope, new EventLoopMonitor(scope), extraPeriods);
    environment.loop.runFor(Duration.ofSeconds(1));
    startRequests(shedder, 1_000);
    return shedder;
  }

  private void startRequests(LoadShedder shedder, int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      shedder.startRequest(scope.readNanos());
    }
  }
}
