package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cancellation of one call must not affect the calls of other cells. */
class CancellationTest {
  private static final Duration SHORT = Duration.ofMillis(600);
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

  private Application application;

  @BeforeEach
  void loadApplication(@TempDir Path directory) throws IOException {
    application =
        Application.load(List.of(TestJars.createJar(directory, CancellationCell.class.getName())));
    // Loads the classes of the request path, so that no short timeout includes that work.
    try (TestHost host = startHost(LONG)) {
      assertThat(host.callMethod("cancellation/1/getUsage", "")).contains("false");
    }
  }

  @AfterEach
  void clearProperty() {
    System.clearProperty(CancellationCell.RELEASE_PROPERTY);
  }

  @Test
  void slowCommandOfAnsweredBatchRunsToItsEnd() throws InterruptedException {
    try (TestHost host = startHost(LONG)) {
      Supplier<String> usage = () -> host.callMethod("cancellation/2/getUsage", "");
      assertThat(
              host.callBatch(
                  List.of(
                      host.createRequest("cancellation/1/doNothing", ""),
                      host.createRequest("cancellation/1/useLibrary", ""))))
          .containsExactly("{}");
      waitForResult(usage, "'userCount':1");

      releaseCellCode();

      waitForResult(usage, "'userCount':0");
    }
  }

  @Test
  void runningCallOfQuarantinedCellRunsToItsEnd() throws InterruptedException {
    try (TestHost host = startHost(LONG)) {
      Supplier<String> usage = () -> host.callMethod("cancellation/2/getUsage", "");
      var running = host.submitRequest("cancellation/1/useLibrary", "");
      waitForResult(usage, "'userCount':1");
      assertThat(host.callMethod("cancellation/1/overflowStack", ""))
          .contains("cell_stack_overflow");
      assertThat(TestHost.formatResult(running.join())).contains("cell_quarantined");

      releaseCellCode();

      waitForResult(usage, "'userCount':0");
    }
  }

  @Test
  void workerOfCancelledCallRunsNoOtherCall() {
    try (TestHost host = startHost(SHORT)) {
      assertThat(host.callMethod("cancellation/1/useLibrary", "")).contains("cell_timeout");
      for (int index = 2; index < 500; index++) {
        assertThat(host.callMethod("cancellation/" + index + "/getUsage", ""))
            .doesNotContain("'threadInUse':true");
      }
    }
  }

  @Test
  void cancelledInitializerDoesNotWalkItsStackAtEachCheck() {
    try (TestHost host = startHost(SHORT)) {
      assertThat(host.callMethod("cancellation/1/getInitializerAllocation", ""))
          .contains("cell_timeout");
    }
    releaseCellCode();
    try (TestHost host = startHost(LONG)) {
      String result = host.callMethod("cancellation/2/getInitializerAllocation", "");
      assertThat(result).startsWith("{'bytes':");
      assertThat(Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(result)))
          .isLessThan(5_000_000);
    }
  }

  private TestHost startHost(Duration runTimeout) {
    return new TestHost(application, new ExecutionLimits(runTimeout, LONG, LONG, 256 << 20, 1000));
  }

  private static void releaseCellCode() {
    System.setProperty(CancellationCell.RELEASE_PROPERTY, "true");
  }

  private static void waitForResult(Supplier<String> call, String expected)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!call.get().contains(expected)) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the wait for %s", expected)
          .isLessThan(WAIT_TIMEOUT);
      Thread.sleep(10);
    }
  }
}
