package io.cellfleet.core.base.async;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TaskScopeTest {
  private final TestEnvironment environment = new TestEnvironment(1);

  @Test
  void reportsErrorOfRepeatingTimerAndRunsItAgain() {
    environment.scope.repeat(
        Duration.ofSeconds(1),
        () -> {
          throw new StackOverflowError();
        });

    environment.loop.runFor(Duration.ofSeconds(10));

    assertThat(environment.invariantViolations)
        .hasSizeGreaterThan(5)
        .hasOnlyElementsOfType(StackOverflowError.class);
  }
}
