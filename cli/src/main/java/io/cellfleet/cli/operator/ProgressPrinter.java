package io.cellfleet.cli.operator;

import com.google.common.base.Stopwatch;
import java.time.Duration;

/** Counts the cells of a long operation, and prints the count every few seconds. Thread-safe. */
public final class ProgressPrinter {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Output output;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private long cellCount;

  public ProgressPrinter(Output output) {
    this.output = output;
  }

  /** {@code activity} starts the line, as in "Importing". */
  public synchronized void countCell(String activity) {
    cellCount++;
    if (stopwatch.elapsed().compareTo(INTERVAL) >= 0) {
      stopwatch.reset().start();
      output.printProgress("%s: %d cells so far".formatted(activity, cellCount));
    }
  }
}
