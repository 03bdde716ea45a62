package io.cellfleet.bench.fleet;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that no event announces. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(25);

  /** A condition; an {@link IOException} counts as false. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  /** Returns true once {@code condition} is met, or false after {@code timeout}. */
  public static boolean waitAtMost(Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }

  /** Returns once {@code condition} is met, or throws {@link IllegalStateException}. */
  public static void waitUntil(String description, Duration timeout, Condition condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    IOException lastFailure = null;
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      try {
        if (condition.isMet()) {
          return;
        }
      } catch (IOException e) {
        lastFailure = e;
      }
      Thread.sleep(INTERVAL);
    }
    throw new IllegalStateException(
        "Timed out after %d s waiting until %s".formatted(timeout.toSeconds(), description),
        lastFailure);
  }
}
