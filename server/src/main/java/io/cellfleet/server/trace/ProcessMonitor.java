package io.cellfleet.server.trace;

import com.google.common.base.Suppliers;
import io.cellfleet.core.spi.JvmMonitor;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Observes the age and the collector pauses of a JVM. It polls, because the JVM's notification of a
 * pause arrives after the responses that the pause has delayed.
 *
 * <p>Thread-safe.
 */
public final class ProcessMonitor implements JvmMonitor {
  private static final long YOUNG_NANOS = Duration.ofSeconds(30).toNanos();

  /** A poll calls into the JVM for each collector. A shorter pause may be dated this much later. */
  private static final long MIN_POLL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** The total is in whole milliseconds, so any pause can add 1 to it. */
  private static final long MIN_PAUSE_MILLIS = 2;

  /** A request that waited in its socket during a pause is timed only from just after it. */
  private static final long PAUSE_MARGIN_NANOS = Duration.ofMillis(2).toNanos();

  private static final Supplier<ProcessMonitor> INSTANCE =
      Suppliers.memoize(ProcessMonitor::createForThisJvm);

  private final LongSupplier nanoClock;
  private final LongSupplier pausedMillisReader;
  private final long startNanos;
  private final AtomicLong pausedMillis;
  private volatile long pollNanos;
  private volatile long pauseEndNanos;

  ProcessMonitor(LongSupplier nanoClock, LongSupplier pausedMillisReader, Duration uptime) {
    this.nanoClock = nanoClock;
    this.pausedMillisReader = pausedMillisReader;
    pausedMillis = new AtomicLong(pausedMillisReader.getAsLong());
    startNanos = nanoClock.getAsLong() - uptime.toNanos();
    pollNanos = startNanos;
    pauseEndNanos = startNanos;
  }

  public static ProcessMonitor getInstance() {
    return INSTANCE.get();
  }

  private static ProcessMonitor createForThisJvm() {
    // ZGC and Shenandoah report their concurrent phases as collectors named "... Cycles".
    List<GarbageCollectorMXBean> collectors =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
    return new ProcessMonitor(
        System::nanoTime,
        () -> collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum(),
        Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime()));
  }

  @Override
  public int readMarks(long durationNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - pollNanos >= MIN_POLL_INTERVAL_NANOS) {
      pollCollectors();
    }
    return (nowNanos - startNanos < YOUNG_NANOS ? YOUNG_JVM : 0)
        | (nowNanos - pauseEndNanos <= durationNanos + PAUSE_MARGIN_NANOS ? COLLECTOR_PAUSE : 0);
  }

  /** A pause is dated by the poll that finds it, so an idle node calls this periodically. */
  public void pollCollectors() {
    long nowNanos = nanoClock.getAsLong();
    long totalMillis = pausedMillisReader.getAsLong();
    if (totalMillis - pausedMillis.getAndAccumulate(totalMillis, Math::max) >= MIN_PAUSE_MILLIS) {
      pauseEndNanos = nowNanos;
    }
    pollNanos = nowNanos;
  }
}
