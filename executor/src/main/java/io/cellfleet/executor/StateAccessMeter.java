package io.cellfleet.executor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;

/**
 * Measures what the runtime allocates to read and write one execution's state, which is mostly
 * garbage and does not count towards its allocation limit. The {@link HeapGuard} bounds the values
 * that cell code retains.
 *
 * <p>The worker owns each instance. The event loop may call {@link #getAllocatedBytes}.
 */
final class StateAccessMeter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private long completedBytes;
  private volatile long maxAllocatedBytes;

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

  /** Returns an upper bound, which is {@link Long#MAX_VALUE} during an access. */
  long getAllocatedBytes() {
    return maxAllocatedBytes;
  }
}
