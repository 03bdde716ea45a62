package io.cellfleet.server.eventloop;

import io.cellfleet.core.base.tenant.FairQueue;
import io.cellfleet.core.cell.execution.RequestDeadline;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * The one queue in which requests for cells, from clients or forwarded by peers, wait for the event
 * loop. It refuses them for lack of CPU time.
 *
 * <p>Each iteration of the event loop starts requests for only a short time slice, and those of
 * clients only while the {@link OverloadShedder} permits. Heartbeats, log appends, timers and the
 * requests in progress therefore come first, and all excess load shows as delay in this queue. A
 * request whose delay exceeds the limit is refused. As in CoDel, the limit absorbs a burst, and is
 * lower for a standing queue, which adds latency but no throughput. While a queue stands or the
 * loops lag, {@link #isFull} bounds its length, so that an I/O loop can refuse instead, even if the
 * event loop gets no CPU time. While lagging loops do that, the clients' requests that they have
 * passed get the longest limit.
 *
 * <p>Tenants take turns, so the delay and the refusals fall on those with the most requests.
 *
 * <p>Invariant: each request is either started or refused, once, on the event loop.
 *
 * <p>{@link #submitRequest} and {@link #isFull} are thread-safe. The event loop owns the other
 * state.
 */
public final class AdmissionQueue {
  /** The two outcomes of a request. */
  public interface Request {
    /** A client's request must release {@code permit} when it has its response. */
    void start(OverloadShedder.Permit permit);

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

  /** Keeps a transient backlog close to arrival order, and lets a busy cell batch its commands. */
  private static final int REQUESTS_PER_TURN = 16;

  /** How often the queue checks whether the requests in progress have fallen below their limit. */
  private static final Duration PERMIT_POLL_INTERVAL = Duration.ofMillis(2);

  /** A backlog of fewer tenants does not exclude the retries of the others. */
  private static final int MIN_GENERAL_OVERLOAD_TENANTS = 8;

  /** With fewer requests per tenant on average, no tenant is the cause of a backlog. */
  private static final int MIN_SKEWED_REQUESTS_PER_TENANT = 8;

  private record Entry(Request request, Source source, int tenantHash, long submitNanos) {}

  private final Scheduler scheduler;
  private final Clock clock;
  private final boolean shedsLoad;
  private final OverloadShedder shedder;
  private final LongConsumer delayObserver;
  private final Queue<Entry> submitted = new ConcurrentLinkedQueue<>();
  private long turnCount;
  private final FairQueue<Entry> clientEntries =
      new FairQueue<>(REQUESTS_PER_TURN, () -> turnCount++);
  private final FairQueue<Entry> peerEntries =
      new FairQueue<>(REQUESTS_PER_TURN, () -> turnCount++);
  private final AtomicInteger length = new AtomicInteger();
  private final AtomicBoolean sliceScheduled = new AtomicBoolean();
  private boolean isPermitPollScheduled;
  private boolean hasBacklog;
  private long backlogStartNanos;
  private long sliceEndNanos;
  private long windowStartNanos;
  private int windowStartedCount;
  private boolean hasClassifiedTenants;

  /** The length from which a client's request would wait too long in a standing queue. */
  private volatile int fullLength = Integer.MAX_VALUE;

  /** Tests whether a full queue refuses a tenant. */
  private volatile IntPredicate refusesTenant = _ -> true;

  /** Tests whether a tenant's retry would delay requests that the latest slice has left waiting. */
  private volatile IntPredicate refusesRetry = _ -> false;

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

  /**
   * Returns whether a client's request should be refused without being submitted.
   *
   * @param isRetry whether it repeats a refused one. It then gets only the capacity that first
   *     attempts leave, so the backlog of an overload does not prolong that overload
   */
  public boolean isFull(int tenantHash, boolean isRetry) {
    return shedsLoad
        && ((isRetry && refusesRetry.test(tenantHash))
            || (length.get() >= Math.min(fullLength, shedder.getQueueLimit())
                && refusesTenant.test(tenantHash)));
  }

  public void submitRequest(Source source, int tenantHash, Request request) {
    length.incrementAndGet();
    submitted.add(new Entry(request, source, tenantHash, clock.readNanos()));
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!sliceScheduled.get() && sliceScheduled.compareAndSet(false, true)) {
      scheduler.schedule(Duration.ZERO, this::runSlice);
    }
  }

  private void runSlice() {
    long nowNanos = clock.readNanos();
    if (!hasBacklog) {
      backlogStartNanos = nowNanos;
      windowStartNanos = nowNanos;
      windowStartedCount = 0;
    }
    for (Entry entry = submitted.poll(); entry != null; entry = submitted.poll()) {
      (entry.source() == Source.PEER ? peerEntries : clientEntries).add(entry.tenantHash(), entry);
    }
    Entry first = selectQueue(/* includesClients= */ true).peek();
    boolean isSliceExhausted = false;
    if (first != null) {
      long delayNanos = nowNanos - first.submitNanos();
      delayObserver.accept(delayNanos);
      updateFullLength(nowNanos);
      classifyTenants();
      long waitNanos = Math.min(delayNanos, nowNanos - sliceEndNanos);
      isSliceExhausted =
          processEntries(Math.clamp(waitNanos / WAIT_PER_SLICE, MIN_SLICE_NANOS, MAX_SLICE_NANOS));
    }
    hasBacklog = !clientEntries.isEmpty() || !peerEntries.isEmpty();
    refusesRetry =
        hasBacklog && (isStanding(nowNanos) || shedder.isAtLimit())
            ? selectTenants(/* minSize= */ 1, /* minCountForAll= */ MIN_GENERAL_OVERLOAD_TENANTS)
            : _ -> false;
    if (hasBacklog && isSliceExhausted) {
      scheduler.schedule(NodeEventLoop.AFTER_NEXT_POLL, this::runSlice);
      return;
    }
    if (hasBacklog) {
      schedulePermitPoll();
    } else {
      fullLength = Integer.MAX_VALUE;
      refusesTenant = _ -> true;
      hasClassifiedTenants = false;
    }
    sliceScheduled.set(false);
    if (!submitted.isEmpty()) {
      scheduleSlice();
    }
  }

  private void schedulePermitPoll() {
    if (!isPermitPollScheduled) {
      isPermitPollScheduled = true;
      scheduler.schedule(
          PERMIT_POLL_INTERVAL,
          () -> {
            isPermitPollScheduled = false;
            scheduleSlice();
          });
    }
  }

  /** Returns the queue whose turn comes first. It is empty if no entry qualifies. */
  private FairQueue<Entry> selectQueue(boolean includesClients) {
    return includesClients && clientEntries.getTurnNumber() < peerEntries.getTurnNumber()
        ? clientEntries
        : peerEntries;
  }

  /**
   * Starts requests for {@code sliceNanos}, and returns whether it has used that time. Refusals do
   * not count against the slice, which bounds the queue whatever the arrival rate.
   */
  private boolean processEntries(long sliceNanos) {
    long startNanos = clock.readNanos();
    long remainingNanos = sliceNanos;
    sliceEndNanos = startNanos;
    for (int count = 0; remainingNanos > 0 || count < MIN_SLICE_REQUESTS; count++) {
      refuseLateEntries(clientEntries, startNanos);
      refuseLateEntries(peerEntries, startNanos);
      Entry entry = selectQueue(/* includesClients= */ !shedder.isAtLimit()).poll();
      if (entry == null) {
        return false;
      }
      length.decrementAndGet();
      OverloadShedder.Permit permit =
          entry.source() == Source.CLIENT ? shedder.acquirePermit() : OverloadShedder.NO_PERMIT;
      NodeEventLoop.runGuarded(() -> entry.request().start(permit));
      long nowNanos = clock.readNanos();
      remainingNanos -= nowNanos - sliceEndNanos;
      sliceEndNanos = nowNanos;
      windowStartedCount++;
    }
    return true;
  }

  /** Refuses entries until the next one had not waited too long at {@code nowNanos}. */
  private void refuseLateEntries(FairQueue<Entry> entries, long nowNanos) {
    for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
      int queueLength = entries.estimateCompetingSize() - 1;
      if (nowNanos - entry.submitNanos()
          <= computeMaxDelayNanos(entry.source(), queueLength, nowNanos)) {
        return;
      }
      length.decrementAndGet();
      NodeEventLoop.runGuarded(entries.discardNext().request()::refuse);
      sliceEndNanos = clock.readNanos();
    }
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
    hasClassifiedTenants = false;
    windowStartNanos = nowNanos;
    windowStartedCount = 0;
  }

  /** Decides, once per window with a long queue, whether a few tenants have filled that queue. */
  private void classifyTenants() {
    int size = clientEntries.getSize() + peerEntries.getSize();
    if (!hasClassifiedTenants && size >= MIN_OVERLOAD_LENGTH / 2) {
      hasClassifiedTenants = true;
      refusesTenant =
          selectTenants(
              /* minSize= */ size / 4, /* minCountForAll= */ size / MIN_SKEWED_REQUESTS_PER_TENANT);
    }
  }

  /**
   * Selects every tenant if at least {@code minCountForAll} are waiting, and otherwise those whose
   * clients compete with {@code minSize} requests.
   */
  private IntPredicate selectTenants(int minSize, int minCountForAll) {
    return clientEntries.getTenantCount() + peerEntries.getTenantCount() >= minCountForAll
        ? _ -> true
        : clientEntries.findLargeTenants(minSize)::contains;
  }

  private boolean isStanding(long nowNanos) {
    return nowNanos - backlogStartNanos > BURST_DURATION.toNanos();
  }

  private long computeMaxDelayNanos(Source source, int queueLength, long nowNanos) {
    if (!shedsLoad) {
      return Long.MAX_VALUE;
    }
    boolean isForwarded = source == Source.PEER;
    // Where the I/O loops bound the queue, a refusal here would only be a slower one.
    if (queueLength < MAX_LIGHT_LENGTH || (!isForwarded && shedder.limitsQueue())) {
      return RequestDeadline.LIGHT_LOAD_QUEUE_TIMEOUT.toNanos();
    }
    if (queueLength < (isForwarded ? 2 : 1) * MIN_OVERLOAD_LENGTH) {
      return RequestDeadline.QUEUE_TIMEOUT.toNanos();
    }
    return (isStanding(nowNanos) ? MAX_STANDING_DELAY : MAX_BURST_DELAY).toNanos()
        + (isForwarded ? MAX_STANDING_DELAY.toNanos() : 0);
  }
}
