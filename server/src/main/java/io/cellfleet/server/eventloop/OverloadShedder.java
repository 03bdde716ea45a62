package io.cellfleet.server.eventloop;

import io.cellfleet.core.spi.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * Bounds the clients' requests in progress while the node lacks CPU time. Further ones wait in the
 * {@link AdmissionQueue}.
 *
 * <p>Starting a request is a small part of its cost, so that queue alone lets work accumulate
 * behind it: at the workers, the peers and the log. That work lengthens each iteration of the
 * loops, and so delays the refusals too. Waiting clients then open more connections, which cost
 * more CPU time than their requests.
 *
 * <p>A shortage shows as late timers. A stall causes one late timer, and an overload a series.
 *
 * <p>Invariant: nothing waits unless a loop has run a timer late within the last {@link
 * #OVERLOAD_RETENTION}. Requests that are older than two windows do not count, so those that wait
 * for a takeover or a slow store cannot exclude all others.
 *
 * <p>Thread-safe.
 */
public final class OverloadShedder {
  /** An admitted request. */
  public interface Permit {
    /** Called once, when the request has its response. */
    void release();
  }

  /** For a request that does not count against the limit. */
  public static final Permit NO_PERMIT = () -> {};

  /** Enough to keep a core busy while each request waits for the store. */
  static final int MIN_LIMIT = AdmissionQueue.MIN_OVERLOAD_LENGTH;

  /**
   * The limit is the number of requests that the node finishes in this time. It exceeds a write's
   * two round trips to the store, or else the limit would fall to its minimum.
   */
  private static final Duration TARGET_LATENCY = Duration.ofMillis(400);

  /** Two consecutive timers of a loop that are this late begin an overload. */
  private static final Duration OVERLOAD_LAG = Duration.ofMillis(50);

  /** The limit shortens the lag, so a lower one shows that the overload continues. */
  private static final Duration CONTINUATION_LAG = Duration.ofMillis(10);

  private static final Duration OVERLOAD_RETENTION = Duration.ofSeconds(1);
  private static final Duration WINDOW = Duration.ofMillis(500);

  private final Clock clock;
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final AtomicInteger loopCount = new AtomicInteger();
  private volatile Window currentWindow = new Window();
  private volatile Window previousWindow = new Window();
  private volatile int limit = MIN_LIMIT;
  private volatile boolean overloaded;

  // The monitor guards these.
  private long windowStartNanos;
  private long lastLagNanos;
  private int previousWindowLimit;

  public OverloadShedder(Clock clock) {
    this.clock = clock;
    windowStartNanos = clock.readNanos();
  }

  /** Returns whether a further request must wait. */
  public boolean isAtLimit() {
    return overloaded
        && currentWindow.pendingCount.get() + previousWindow.pendingCount.get() >= limit;
  }

  /**
   * Returns whether the number of waiting requests is limited. I/O loops can read them faster than
   * the event loop refuses them, and each holds a connection. A single loop cannot, and only loses
   * CPU time to a limit.
   */
  boolean limitsQueue() {
    return overloaded && loopCount.get() > 1;
  }

  int getQueueLimit() {
    return limitsQueue() ? limit : Integer.MAX_VALUE;
  }

  /** Counts a request as in progress, whatever the limit is. */
  public Permit acquirePermit() {
    Window window = currentWindow;
    window.pendingCount.incrementAndGet();
    return window;
  }

  /** Returns the observer for the {@link LagProbe} of one loop. */
  public LongConsumer createLagObserver() {
    loopCount.incrementAndGet();
    return new LongConsumer() {
      private long previousLagNanos;

      @Override
      public void accept(long lagNanos) {
        recordSustainedLag(Math.min(previousLagNanos, lagNanos));
        previousLagNanos = lagNanos;
      }
    };
  }

  private synchronized void recordSustainedLag(long lagNanos) {
    long nowNanos = clock.readNanos();
    if (lagNanos > (overloaded ? CONTINUATION_LAG : OVERLOAD_LAG).toNanos()) {
      lastLagNanos = nowNanos;
      overloaded = true;
    } else if (nowNanos - lastLagNanos > OVERLOAD_RETENTION.toNanos()) {
      overloaded = false;
    }
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW.toNanos()) {
      int windowLimit = (int) (finishedCount.getAndSet(0) * TARGET_LATENCY.toNanos() / windowNanos);
      limit = Math.max(MIN_LIMIT, Math.max(windowLimit, previousWindowLimit));
      previousWindowLimit = windowLimit;
      previousWindow = currentWindow;
      currentWindow = new Window();
      windowStartNanos = nowNanos;
    }
  }

  /** The requests that were admitted within one {@link #WINDOW}. */
  private final class Window implements Permit {
    final AtomicInteger pendingCount = new AtomicInteger();

    @Override
    public void release() {
      pendingCount.decrementAndGet();
      finishedCount.incrementAndGet();
    }
  }
}
