package io.cellfleet.executor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/**
 * Stops the attempt of a task before it takes the last of the heap, as {@link HeapGuard} stops a
 * call. The JVM does not count a virtual thread's allocation, so this guard samples the heap's
 * usage, and cannot tell which attempt retains the memory. The attempt fails, and is retried.
 *
 * <p>An attempt can run its code on any thread, also on one of a shared pool. So each thread that
 * runs application code and is no {@link WorkerThread} owns one instance. A platform thread may
 * belong to a library that nothing restarts, so it is stopped only if it goes on allocating while
 * the heap is full.
 */
final class TaskHeapGuard {
  /** No {@link OutOfMemoryError}, which ends the process if a thread does not catch it. */
  static final class HeapShortageError extends Error {
    private static final long serialVersionUID = 1;

    HeapShortageError() {
      super("The attempt was stopped, because the node's heap is nearly full");
    }
  }

  private static final ThreadLocal<TaskHeapGuard> CURRENT =
      ThreadLocal.withInitial(TaskHeapGuard::new);

  /** The number of checks between two samples, while the heap's usage grows slowly. */
  private static final int MAX_SAMPLE_INTERVAL = 32;

  private static final long FAST_GROWTH_BYTES = 1 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private int sampleInterval = 1;
  private int remainingCheckCount = 1;
  private long sampledBytes;

  /** The thread's allocated bytes at the first of its consecutive samples of a full heap, or -1. */
  private long shortageStartBytes = -1;

  private TaskHeapGuard() {}

  /** Called at each cancellation check. May wait, or throw {@link HeapShortageError}. */
  static void countCheck() {
    TaskHeapGuard guard = CURRENT.get();
    if (--guard.remainingCheckCount <= 0) {
      guard.sampleHeap();
    }
  }

  private void sampleHeap() {
    long usedBytes = HeapGuard.getUsedBytes();
    sampleInterval =
        usedBytes - sampledBytes >= FAST_GROWTH_BYTES
            ? 1
            : Math.min(2 * sampleInterval, MAX_SAMPLE_INTERVAL);
    remainingCheckCount = sampleInterval;
    sampledBytes = usedBytes;
    if (usedBytes <= ProcessMemory.MAX_USED_HEAP_BYTES) {
      shortageStartBytes = -1;
    } else if (Thread.currentThread().isVirtual() || isAllocatingDuringShortage()) {
      waitForReserve();
    }
  }

  private boolean isAllocatingDuringShortage() {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (shortageStartBytes < 0) {
      shortageStartBytes = allocatedBytes;
    }
    return allocatedBytes - shortageStartBytes >= FAST_GROWTH_BYTES;
  }

  /** An attempt that ignores its timeout's interrupt must wait too. */
  private static void waitForReserve() {
    boolean wasInterrupted = Thread.interrupted();
    try {
      new HeapGuard().waitForReserve(/* callBytes= */ 0);
    } catch (HeapGuard.SharedShortageError _) {
      throw new HeapShortageError();
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
