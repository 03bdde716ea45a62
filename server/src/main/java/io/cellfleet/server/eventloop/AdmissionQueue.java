package io.cellfleet.server.eventloop;

import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * The one queue in which requests for cells, from clients or forwarded by peers, wait for the event
 * loop. It refuses them for lack of CPU time, as {@link OverloadShedder} does before they reach it.
 *
 * <p>Each iteration of the event loop starts requests for only a short time slice. Heartbeats, log
 * appends, timers and the requests in progress therefore come first, and all excess load shows as
 * delay in this queue. A request whose delay exceeds the limit is refused. As in CoDel, the limit
 * absorbs a burst, and is lower for a standing queue, which adds latency but no throughput. While a
 * queue stands, {@link #isFull} predicts that refusal, so that an I/O loop can make it instead.
 *
 * <p>Invariant: each request is either started or refused, once, on the event loop.
 *
 * <p>{@link #submitRequest} and {@link #isFull} are thread-safe. The event loop owns the other
 * state.
 */
public final class AdmissionQueue {
  /** The two outcomes of a request. */
  public interface Request {
    void start();

    void refuse();
  }

  /** Where a request comes from. */
  public enum Source {
    CLIENT,
    /** Refused last, because its entry node has already spent time on it. */
    PEER
  }

  /** A queue that has not been empty for this long is a standing queue. */
  static final Duration BURST_DURATION = Duration.ofSeconds(1);

  private static final Duration MAX_BURST_DELAY = Duration.ofMillis(300);
  static final Duration MAX_STANDING_DELAY = Duration.ofMillis(100);

  /** Below the limit, so that the event loop starts what an I/O loop has admitted. */
  private static final Duration TARGET_STANDING_DELAY =
      MAX_STANDING_DELAY.multipliedBy(3).dividedBy(4);

  /** A delay in a shorter queue comes from a stall or a cold JVM, and refusals would not help. */
  static final int MIN_OVERLOAD_LENGTH = 512;

  /** A shorter queue is a light load, which a cold JVM on a busy machine delays for seconds. */
  private static final int MAX_LIGHT_LENGTH = 128;

  private static final long MIN_SLICE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(4).toNanos();

  /**
   * A slice starts at least this many requests. On a busy machine, it can lose its CPU during the
   * first, and a light load would otherwise wait for one iteration per request.
   */
  private static final int MIN_SLICE_REQUESTS = 10;

  /** A slice is this many times shorter than the wait for it, so other work cannot starve it. */
  private static final int WAIT_PER_SLICE = 8;

  private record Entry(Request request, Source source, long submitNanos) {}

  private final Scheduler scheduler;
  private final Clock clock;
  private final boolean shedsLoad;
  private final OverloadShedder shedder;
  private final LongConsumer delayObserver;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicInteger length = new AtomicInteger();
  private final AtomicBoolean sliceScheduled = new AtomicBoolean();
  private long backlogStartNanos;
  private long sliceEndNanos;
  private long windowStartNanos;
  private int windowStartedCount;

  /** The length from which a client's request would wait too long. */
  private volatile int fullLength = Integer.MAX_VALUE;

  /**
   * Creates an empty queue.
   *
   * @param shedsLoad if false, no request is refused, however long it waits
   * @param delayObserver gets the delay in nanoseconds of the first request of each slice
   */
  public AdmissionQueue(
      Scheduler scheduler, Clock clock, boolean shedsLoad, LongConsumer delayObserver) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.shedsLoad = shedsLoad;
    this.shedder = new OverloadShedder(clock);
    this.delayObserver = delayObserver;
    this.sliceEndNanos = clock.readNanos();
  }

  /** Returns the limit on requests in progress, which applies once a loop reports lag to it. */
  public OverloadShedder getShedder() {
    return shedder;
  }

  /** Returns whether a client's request that is submitted now would probably be refused. */
  public boolean isFull() {
    return shedsLoad && length.get() >= fullLength;
  }

  public void submitRequest(Source source, Request request) {
    length.incrementAndGet();
    entries.add(new Entry(request, source, clock.readNanos()));
    scheduleFirstSlice();
  }

  private void scheduleFirstSlice() {
    if (!sliceScheduled.get() && sliceScheduled.compareAndSet(false, true)) {
      scheduler.schedule(
          Duration.ZERO,
          () -> {
            backlogStartNanos = clock.readNanos();
            windowStartNanos = backlogStartNanos;
            windowStartedCount = 0;
            runSlice();
          });
    }
  }

  private void runSlice() {
    Entry first = entries.peek();
    if (first != null) {
      long nowNanos = clock.readNanos();
      long delayNanos = nowNanos - first.submitNanos();
      delayObserver.accept(delayNanos);
      updateFullLength(nowNanos);
      long waitNanos = Math.min(delayNanos, nowNanos - sliceEndNanos);
      if (processEntries(
          Math.clamp(waitNanos / WAIT_PER_SLICE, MIN_SLICE_NANOS, MAX_SLICE_NANOS))) {
        scheduler.schedule(NodeEventLoop.AFTER_NEXT_POLL, this::runSlice);
        return;
      }
    }
    fullLength = Integer.MAX_VALUE;
    sliceScheduled.set(false);
    if (!entries.isEmpty()) {
      scheduleFirstSlice();
    }
  }

  /**
   * Starts requests for {@code sliceNanos}, and returns whether any are left. Refusals do not count
   * against the slice, which bounds the queue whatever the arrival rate.
   */
  private boolean processEntries(long sliceNanos) {
    long startNanos = clock.readNanos();

    long remainingNanos = sliceNanos;
    sliceEndNanos = startNanos;
    int remainingCount = MIN_SLICE_REQUESTS;
    Entry entry;
    while ((remainingNanos > 0 || remainingCount > 0) && (entry = entries.poll()) != null) {
      boolean isAdmitted =
          startNanos - entry.submitNanos()
              <= computeMaxDelayNanos(entry.source(), length.decrementAndGet(), startNanos);
      NodeEventLoop.runGuarded(isAdmitted ? entry.request()::start : entry.request()::refuse);
      long nowNanos = clock.readNanos();
      if (isAdmitted) {
        remainingNanos -= nowNanos - sliceEndNanos;
        remainingCount--;
        windowStartedCount++;
      }
      sliceEndNanos = nowNanos;
    }
    return remainingNanos <= 0 && !entries.isEmpty();
  }

  /** Converts the limit of the delay to a length, at the rate of the latest window. */
  private void updateFullLength(long nowNanos) {
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos < MAX_STANDING_DELAY.toNanos()) {
      return;
    }
    if (isStanding(nowNanos)) {
      long startedCount = windowStartedCount * TARGET_STANDING_DELAY.toNanos() / windowNanos;
      fullLength = (int) Math.max(MIN_OVERLOAD_LENGTH, startedCount);
    }
    windowStartNanos = nowNanos;
    windowStartedCount = 0;
  }

  private boolean isStanding(long nowNanos) {
    return nowNanos - backlogStartNanos > BURST_DURATION.toNanos();
  }

  private long computeMaxDelayNanos(Source source, int queueLength, long nowNanos) {
    if (!shedsLoad) {
      return Long.MAX_VALUE;
    }
    if (queueLength < MAX_LIGHT_LENGTH) {
      return RequestDeadline.LIGHT_LOAD_QUEUE_TIMEOUT.toNanos();
    }
    boolean isForwarded = source == Source.PEER;
    if (queueLength < (isForwarded ? 2 : 1) * MIN_OVERLOAD_LENGTH) {
      return RequestDeadline.QUEUE_TIMEOUT.toNanos();
    }
    return (isStanding(nowNanos) ? MAX_STANDING_DELAY : MAX_BURST_DELAY).toNanos()
        + (isForwarded ? MAX_STANDING_DELAY.toNanos() : 0);
  }
}
