package io.cellfleet.simulator.environment;

import io.cellfleet.simulator.history.TestCell;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The record of one simulation: a hash of its messages, counters and, if enabled, readable lines.
 *
 * <p>Invariant: enabling the lines changes neither the execution nor the hash.
 */
public final class Trace {
  private final EventQueue queue;
  private final @Nullable Consumer<String> output;
  private final Map<String, Long> counters = new HashMap<>();
  private String currentProcessName = "";
  private long hash;

  public Trace(EventQueue queue, @Nullable Consumer<String> output) {
    this.queue = queue;
    this.output = output;
  }

  /** Adds an event to the hash. {@code contentHash} must be equal in every JVM. */
  public void recordEvent(String source, long contentHash, Supplier<String> description) {
    hash = TestCell.mixHash(hash + source.hashCode(), queue.getNowNanos() ^ contentHash);
    printLine(source, description);
  }

  public void printLine(String source, Supplier<String> description) {
    if (output != null) {
      output.accept(
          "%13s %-8s %s"
              .formatted(Nanos.formatSeconds(queue.getNowNanos()), source, description.get()));
    }
  }

  /** Prints a line that the core logged, under the name of the process that is running. */
  void printLogLine(String line) {
    printLine(currentProcessName, () -> line);
  }

  void setCurrentProcessName(String name) {
    currentProcessName = name;
  }

  public void addToCounter(String name, long amount) {
    counters.merge(name, amount, Long::sum);
  }

  public Map<String, Long> getCounters() {
    return counters;
  }

  public long getHash() {
    return hash;
  }
}
