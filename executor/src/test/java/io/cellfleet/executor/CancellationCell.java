package io.cellfleet.executor;

import com.sun.management.ThreadMXBean;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/** Uses thread-local and static state as libraries do: it is restored before each call returns. */
@Cell("cancellation")
public record CancellationCell(CellContext context) {
  /** Its initializer, or a command, runs until a test sets this system property. */
  static final String RELEASE_PROPERTY = "io.cellfleet.executor.CancellationCell.release";

  private static final ThreadLocal<Boolean> THREAD_IN_USE = ThreadLocal.withInitial(() -> false);
  private static final AtomicInteger USER_COUNT = new AtomicInteger();

  public record Usage(boolean threadInUse, int userCount) {}

  public record Allocation(long bytes) {}

  private static final class Table {
    static final long ALLOCATED_BYTES = measureLoopAfterRelease();
  }

  @Query
  public Usage getUsage() {
    return new Usage(THREAD_IN_USE.get(), USER_COUNT.get());
  }

  @Command
  public void doNothing() {}

  @Command
  public void useLibrary() {
    THREAD_IN_USE.set(true);
    USER_COUNT.incrementAndGet();
    try {
      waitForRelease();
    } finally {
      resetLibrary();
    }
  }

  @Query
  public Allocation getInitializerAllocation() {
    return new Allocation(Table.ALLOCATED_BYTES);
  }

  @Query
  public Allocation overflowStack() {
    return new Allocation(countDepth(Integer.MAX_VALUE));
  }

  private static long countDepth(int remaining) {
    return remaining == 0 ? 0 : 1 + countDepth(remaining - 1);
  }

  private static void resetLibrary() {
    THREAD_IN_USE.remove();
    USER_COUNT.decrementAndGet();
  }

  private static void waitForRelease() {
    while (System.getProperty(RELEASE_PROPERTY) == null) {
      Thread.onSpinWait();
    }
  }

  /** The loop allocates nothing itself, but each stack walk does. */
  private static long measureLoopAfterRelease() {
    waitForRelease();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int count = 0; count < 100_000; count++) {
      Thread.onSpinWait();
    }
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
