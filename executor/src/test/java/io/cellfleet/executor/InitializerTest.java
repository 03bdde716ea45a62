package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A static initializer fails on the stack of one call. */
class InitializerTest {
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private TestHost host;

  @BeforeEach
  void startHost(@TempDir Path directory) throws IOException {
    Application application =
        Application.load(List.of(TestJars.createJar(directory, InitializerCell.class.getName())));
    // As a node does. Loading a class needs more stack than its initializer.
    application.preloadClasses(() -> false);
    host = new TestHost(application, ExecutionLimits.DEFAULT);
  }

  @Test
  void stackOverflowInInitializerAffectsOnlyItsCell() throws InterruptedException {
    assertThat(callUntilUnblocked("cyclic/useValidClass", "depth=-1"))
        .contains("cell_stack_overflow");
    assertThat(callUntilUnblocked("valid/useValidClass", "depth=1")).isEqualTo("{'depth':1000}");
  }

  @Test
  void initializerThatAlwaysFailsIsAnErrorOfTheCell() throws InterruptedException {
    assertThat(host.callMethod("initializer/1/useInvalidClass", ""))
        .contains("cell_exception", "ExceptionInInitializerError");
    assertThat(callUntilUnblocked("2/useInvalidClass", ""))
        .contains("cell_exception", "Could not initialize class");
    assertThat(callUntilUnblocked("3/useValidClass", "depth=1")).isEqualTo("{'depth':1000}");
  }

  /** Has its own process, in which it leaves a class of the JDK unusable. */
  @Test
  @ExpectedToFail(
      value = "KI-25: A class of the JDK cannot be loaded again",
      withExceptions = AssertionError.class)
  void stackOverflowInInitializerOfJdkAffectsOnlyItsCell(@TempDir Path directory) throws Exception {
    assertThat(ChildJvm.runMain(InitializerTest.class, directory)).isEqualTo("{'depth':2}");
  }

  static void main(String[] arguments) throws Exception {
    var test = new InitializerTest();
    Path directory = Path.of(arguments[0]);
    test.startHost(directory);
    try (var _ = test.host) {
      var _ = test.callUntilUnblocked("cyclic/useJdkClass", "depth=-1");
      ChildJvm.writeResult(directory, test.callUntilUnblocked("valid/useJdkClass", "depth=1"));
    }
  }

  private String callUntilUnblocked(String path, String argument) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      String result = host.callMethod("initializer/" + path, argument);
      if (!result.startsWith("UNAVAILABLE method_blocked")) {
        return result;
      }
      checkState(System.nanoTime() - startNanos < RELOAD_TIMEOUT.toNanos(), "Still %s", result);
      Thread.sleep(10);
    }
  }
}
