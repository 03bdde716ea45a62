package io.cellfleet.faults;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Samples the speed of one core, which on a shared host changes twofold within seconds. A sample is
 * the inverse of the CPU time of a fixed task, so other threads on the core do not affect it.
 */
final class CoreSpeedProbe implements AutoCloseable {
  private static final int SAMPLE_INTERVAL_MS = 50;
  private static final int RECENT_SAMPLE_COUNT = 5;

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final List<Double> samples = new CopyOnWriteArrayList<>();

  /** Keeps the compiler from removing the task. */
  private final AtomicLong checksum = new AtomicLong();

  private volatile double recentSpeed;

  CoreSpeedProbe(String core) throws Exception {
    executor
        .submit(() -> {
          // Compiles the task before the first sample.
          for (int index = 0; index < 2_000; index++) {
            measureSpeed();
          }
          String threadId = Path.of("/proc/thread-self").toRealPath().getFileName().toString();
          return Host.runCommand("taskset", "-cp", core, threadId);
        })
        .get();
    var _ =
        executor.scheduleWithFixedDelay(
            this::recordSample, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  double getMeanSpeed() {
    return computeMean(samples);
  }

  double getRecentSpeed() {
    return recentSpeed;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void recordSample() {
    samples.add(measureSpeed());
    int count = samples.size();
    recentSpeed = computeMean(samples.subList(Math.max(0, count - RECENT_SAMPLE_COUNT), count));
  }

  private double measureSpeed() {
    long startNanos = threads.getCurrentThreadCpuTime();
    checksum.set(computeFibonacci(25));
    return 1e9 / Math.max(1, threads.getCurrentThreadCpuTime() - startNanos);
  }

  /** Calls and branches slow down as much as a node does, whereas arithmetic loops do not. */
  private static int computeFibonacci(int index) {
    return index < 2 ? index : computeFibonacci(index - 1) + computeFibonacci(index - 2);
  }

  private static double computeMean(List<Double> speeds) {
    return speeds.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
  }
}
