package io.cellfleet.faults;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import java.io.PrintWriter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** The JVM in which {@link ScenarioScheduler} runs one scenario method. */
final class ScenarioProcess {
  private ScenarioProcess() {}

  /**
   * Exits with 1 if an invocation of the method fails.
   *
   * @param arguments the names of the class, of the method and of its parameter types
   */
  static void main(String[] arguments) {
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectMethod(arguments[0], arguments[1], arguments[2]))
                .build(),
            listener);
    TestExecutionSummary summary = listener.getSummary();
    summary.printFailuresTo(new PrintWriter(System.out, true, System.out.charset()), 40);
    System.out.printf(
        "invocations: succeeded=%d failed=%d aborted=%d skipped=%d%n",
        summary.getTestsSucceededCount(),
        summary.getTestsFailedCount(),
        summary.getTestsAbortedCount(),
        summary.getTestsSkippedCount());
    System.exit(summary.getTotalFailureCount() == 0 && summary.getTestsFoundCount() > 0 ? 0 : 1);
  }
}
