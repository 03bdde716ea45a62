package io.cellfleet.executor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;

/**
 * Measures what the runtime allocates to read and write one execution's state, which is mostly
 * garbage. Only the decoded values, which cell code can retain, count towards its allocation limit.
 *
 * <p>The worker owns each instance. The event loop may call {@link #computeCountedBytes}.
 */
final class StateAccessMeter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The fixed allocation of one JSON parser. */
  private static final int PARSER_GARBAGE_BYTES = 850;

  /** The heap per JSON byte of a list of short strings. Further allocation is taken for garbage. */
  private static final long MAX_EXPANSION_FACTOR = 5;

  private long completedBytes;

  /** The allocation of all accesses, or {@link Long#MAX_VALUE} during one. */
  private volatile long maxAllocatedBytes;

  private volatile long decodedBytes;

  /** Runs {@code decoder} within an access, and counts the estimated size of its result. */
  <T> T measureDecoding(int jsonBytes, Supplier<T> decoder) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    T value = decoder.get();
    long valueBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes - PARSER_GARBAGE_BYTES;
    long totalBytes =
        decodedBytes + Math.clamp(valueBytes, jsonBytes, MAX_EXPANSION_FACTOR * jsonBytes);
    decodedBytes = totalBytes;
    return value;
  }

  <T> T measureAccess(Supplier<T> access) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    maxAllocatedBytes = Long.MAX_VALUE;
    try {
      return access.get();
    } finally {
      completedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      maxAllocatedBytes = completedBytes;
    }
  }

  void measureWrite(Runnable access) {
    var _ =
        measureAccess(() -> {
          access.run();
          return true;
        });
  }

  /**
   * Returns the part of the execution's {@code allocatedBytes} that counts towards its limit.
   * During an access, that is only the decoded values.
   */
  long computeCountedBytes(long allocatedBytes) {
    return decodedBytes + Math.max(0, Math.max(0, allocatedBytes) - maxAllocatedBytes);
  }
}
