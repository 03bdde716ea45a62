package io.cellfleet.faults;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Samples the open file descriptors of the test's JVM. At their limit, its clients and its relay
 * fail requests, which a history cannot distinguish from failures of the fleet. Thread-safe.
 */
final class FileDescriptorMonitor implements Closeable {
  private final UnixOperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
  private final long limit = system.getMaxFileDescriptorCount();
  private final long initialCount = system.getOpenFileDescriptorCount();
  private final AtomicLong peakCount = new AtomicLong(initialCount);
  private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();

  FileDescriptorMonitor() {
    var _ = sampler.scheduleWithFixedDelay(this::sampleCount, 0, 500, TimeUnit.MILLISECONDS);
  }

  void recordCounts(Results results) throws IOException {
    results.recordValue(
        "file descriptors of the test's JVM",
        "%,d at the start, %,d at the peak (limit %,d)"
            .formatted(initialCount, peakCount.get(), limit));
  }

  @Override
  public void close() {
    sampler.shutdownNow();
  }

  private void sampleCount() {
    try {
      peakCount.accumulateAndGet(system.getOpenFileDescriptorCount(), Math::max);
    } catch (InternalError _) {
      // Counting needs a descriptor too.
      peakCount.set(limit);
    }
  }
}
