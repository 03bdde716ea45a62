package io.cellfleet.server.warmup;

import java.util.concurrent.CompletableFuture;

/**
 * Grows the heap while a node warms up.
 *
 * <p>ZGC commits memory on whichever thread allocates, and that thread then takes the page faults.
 * On a virtual machine, that stalls the event loop for over 100 ms at a time. One large array
 * commits and touches the memory beforehand, and the next collection frees it for other threads.
 * {@code -XX:+AlwaysPreTouch} would do the same before the warm-up, and so prolong every restart.
 *
 * <p>A commit delays safepoints, so this must not run while the node serves requests. {@code
 * journal/tail-latency.md} has the measurements.
 */
public final class HeapPreallocator {
  private static final long MAX_BYTES = 640 << 20;

  private HeapPreallocator() {}

  public static CompletableFuture<Void> preallocateHeap() {
    int bytes = (int) Math.min(MAX_BYTES, Runtime.getRuntime().maxMemory() / 8);
    return CompletableFuture.runAsync(
        () -> {
          var _ = new byte[bytes];
        },
        Thread.ofPlatform().name("heap-preallocator").daemon()::start);
  }
}
