package io.cellfleet.server.warmup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.time.Duration;

/**
 * Grows the heap ahead of demand, on a thread of its own.
 *
 * <p>ZGC commits memory on whichever thread allocates, and that thread then takes the page faults.
 * On a virtual machine both can stall the event loop for over 100 ms. An array that exceeds the
 * free memory must be committed and zeroed, and the next collection leaves its pages to other
 * threads. {@code journal/tail-latency.md} has the measurements.
 */
public final class HeapPreallocator {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final long MAX_STEP_BYTES = 512 << 20;

  private HeapPreallocator() {}

  /** Starts a daemon thread, which ends at half of the heap limit, or at once without ZGC. */
  public static void startThread() {
    Thread.ofPlatform()
        .name("heap-preallocator")
        .daemon()
        .start(() ->
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("ZGC Minor Cycles"))
                .forEach(HeapPreallocator::growHeap));
  }

  @SuppressWarnings("ReachabilityFenceUsage") // It only prevents dead code elimination.
  private static void growHeap(GarbageCollectorMXBean collector) {
    Runtime runtime = Runtime.getRuntime();
    int stepBytes = (int) Math.min(MAX_STEP_BYTES, runtime.maxMemory() / 8);
    long requiredCollectionCount = 0;
    while (runtime.totalMemory() < runtime.maxMemory() / 2) {
      if (runtime.freeMemory() < stepBytes / 2
          && collector.getCollectionCount() >= requiredCollectionCount) {
        Reference.reachabilityFence(new byte[stepBytes]);
        // A collection that has already started does not free the array.
        requiredCollectionCount = collector.getCollectionCount() + 2;
      }
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
    }
  }
}
