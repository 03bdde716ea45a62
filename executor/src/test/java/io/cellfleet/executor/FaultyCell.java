package io.cellfleet.executor;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;

/** Has one method for each way in which cell code can fail. */
@Cell("faulty")
public final class FaultyCell {
  public record Count(long count) {}

  /** The same object in the class loaders of the test and of the application. */
  static final Object MONITOR = Cell.class;

  private final StoredMap<Long, String> entries;

  public FaultyCell(CellContext context) {
    entries = context.openMap("entries", Long.class, String.class);
  }

  @Query
  public Count countEntries() {
    return new Count(entries.size());
  }

  @Command
  public void addEntry() {
    entries.put((long) entries.size(), "");
  }

  @Query
  public Count writeInQuery() {
    addEntry();
    return countEntries();
  }

  @Command
  public void throwException() throws IOException {
    addEntry();
    throw new IOException("injected");
  }

  @Command
  public void rejectCommand() {
    addEntry();
    throw new RejectionException("injected", "injected");
  }

  @Command
  public Count returnNull() {
    addEntry();
    return null;
  }

  @Command
  public void loopInCommand() {
    loopForever();
  }

  @Command
  public void overflowStackInCommand() {
    overflowStack();
  }

  @Command
  public void enterMonitorInCommand() {
    enterMonitor();
  }

  @Query
  public Count loopForever() {
    long odd = 1;
    while (odd != 0) {
      odd += 2;
    }
    return new Count(odd);
  }

  @Query
  public Count streamForever() {
    return new Count(LongStream.generate(() -> 1).sum());
  }

  @Query
  public Count recurseExponentially() {
    return new Count(computeFibonacci(90));
  }

  @Query
  public Count overflowStack() {
    return new Count(computeFibonacci(Integer.MAX_VALUE));
  }

  private static long computeFibonacci(int index) {
    return index < 2 ? index : computeFibonacci(index - 1) + computeFibonacci(index - 2);
  }

  @Query
  public Count blockForever() throws InterruptedException {
    new CountDownLatch(1).await();
    return countEntries();
  }

  @Query
  public Count suppressCancellation() {
    while (true) {
      try {
        return blockForever();
      } catch (Throwable _) {
        Thread.interrupted();
      }
    }
  }

  /** Ignores cancellation for as long as a test holds {@link #MONITOR}. */
  @Query
  public Count enterMonitor() {
    synchronized (MONITOR) {
      return countEntries();
    }
  }

  @Command
  public void writeUntilRefused() {
    String value = "x".repeat(1 << 20);
    try {
      while (true) {
        entries.put((long) entries.size(), value);
      }
    } catch (Throwable _) {
      // Returning normally must not commit the writes before the refused one.
    }
  }

  @Command
  public void allocateForever() {
    Queue<byte[]> buffers = new ArrayDeque<>();
    while (buffers.add(new byte[1 << 16])) {
      if (buffers.size() > 100) {
        buffers.remove();
      }
    }
  }
}
