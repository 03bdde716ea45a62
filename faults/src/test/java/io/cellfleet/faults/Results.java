package io.cellfleet.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A scenario's measurements and failures. A failure does not stop the scenario.
 *
 * <p>A timing check can fail for lack of CPU time alone; any other check must pass on a loaded
 * machine too. Not thread-safe.
 */
final class Results {
  private static final boolean IGNORES_TIMING = Boolean.getBoolean("faults.safetyOnly");

  private final StringBuilder text = new StringBuilder();
  private final Path file;
  private boolean failed;

  Results(Path directory) {
    file = directory.resolve("results.txt");
  }

  void recordValue(String name, Object value) throws IOException {
    text.append("  %s: %s%n".formatted(name, value));
    Files.writeString(file, text);
  }

  void expectAtMost(String name, long value, long maximum) throws IOException {
    recordCheck(name, "%,d (at most %,d)".formatted(value, maximum), value <= maximum);
  }

  void expectAtLeast(String name, long value, long minimum) throws IOException {
    recordCheck(name, "%,d (at least %,d)".formatted(value, minimum), value >= minimum);
  }

  void recordCheck(String name, Object value, boolean passed) throws IOException {
    failed |= !passed;
    recordValue(passed ? name : "FAILED " + name, value);
  }

  void expectWithinMs(String name, long elapsedMs, long deadlineMs) throws IOException {
    recordTimingCheck(
        name, "%,d (at most %,d)".formatted(elapsedMs, deadlineMs), elapsedMs <= deadlineMs);
  }

  void recordTimingCheck(String name, Object value, boolean passed) throws IOException {
    if (IGNORES_TIMING && !passed) {
      recordValue("MISSED " + name, value);
    } else {
      recordCheck(name, value, passed);
    }
  }

  /** Prints all results, and throws if a check failed. */
  void assertPassed() {
    System.out.printf("%s%n%s", file, text);
    if (failed) {
      throw new AssertionError(
          file + ": " + text.toString().lines().filter(line -> line.contains("FAILED")).toList());
    }
  }
}
