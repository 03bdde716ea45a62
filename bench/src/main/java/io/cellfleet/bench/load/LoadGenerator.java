package io.cellfleet.bench.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.bench.fleet.NodeAddress;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.history.Operation.Origin;
import io.cellfleet.client.ClientOptions;
import java.time.Duration;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests at Poisson arrival times.
 *
 * <p>Invariant: the schedule depends on no response, and every scheduled request enters the history
 * with its scheduled time, even if it is sent late or not at all.
 *
 * <p>A dedicated thread owns the schedule; the public methods may be called from another.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final int MAX_REQUESTS_IN_FLIGHT = 500_000;

  /** Requests that are due within this interval share one wake-up of each thread. */
  private static final long MIN_SLEEP_US = 250;

  private static final long MAX_SLEEP_US = 100_000;
  private static final long DIRECT_INTERVAL_US = 20_000;
  private static final double REPEAT_SHARE = 0.005;

  /** Long enough to span a handoff or a recovery. */
  private static final long REPEAT_DELAY_US = 10_000_000;

  /** Exceeds the retry timeout plus the last backoff or attempt. */
  private static final Duration COMPLETION_TIMEOUT =
      ClientOptions.MAX_RETRY_TIMEOUT.plusSeconds(30);

  private static final long MAX_BACKLOG_US = 2_000_000;

  /** Further writes of {@code byteCount} each, to one cell. */
  public record Noise(double writeRate, int byteCount) {}

  private record Repeat(Request request, long dueUs) {}

  private final double writeFraction;
  private final RecordingClient client;
  private final HistoryWriter history;
  private final RandomGenerator random;
  private final ArrivalSchedule schedule;
  private final RequestFactory requests;
  private final AtomicReferenceArray<String> lastOwners;
  private final Queue<Repeat> repeats = new ArrayBlockingQueue<>(10_000);
  private final Semaphore permits = new Semaphore(MAX_REQUESTS_IN_FLIGHT);
  private final AtomicReference<RequestCounts> currentCounts =
      new AtomicReference<>(new RequestCounts());
  private final double requestRate;
  private final Supplier<Integer> noisyCellIndex;
  private final boolean hasCells;
  private final Thread thread;
  private volatile long nextScheduledUs;
  private volatile double rateMultiplier = 1;
  private volatile double hotCellWriteFraction;
  private volatile @Nullable NodeAddress directTarget;
  private volatile @Nullable Throwable failure;
  private volatile boolean stopped;
  private volatile @Nullable Noise noise;
  private long nextDirectUs;
  private double nextNoiseUs;

  /** Starts the load. */
  public LoadGenerator(
      Workload workload,
      CellPopulation population,
      RecordingClient client,
      HistoryWriter history,
      Partition partition,
      long seed) {
    writeFraction = workload.writeFraction();
    hotCellWriteFraction = writeFraction;
    requestRate = workload.sumRates() / partition.countSenders();
    noisyCellIndex = Suppliers.memoize(() -> findNoisyCell(population, partition));
    hasCells = partition.hasCells();
    this.client = client;
    this.history = history;
    random = new SplittableRandom(seed + 1 + partition.index());
    schedule = new ArrivalSchedule(workload, partition, seed);
    requests = new RequestFactory(population, random);
    lastOwners = new AtomicReferenceArray<>(workload.cellCount());
    thread =
        Thread.ofPlatform()
            .name("load-generator")
            .daemon()
            .uncaughtExceptionHandler((_, e) -> failure = e)
            .start(this::runSchedule);
  }

  /** Sets the share of commands for the cell that receives {@link Workload#hotCellRate}. */
  public void setHotCellWriteFraction(double fraction) {
    hotCellWriteFraction = fraction;
  }

  /** Null ends the noise. */
  public void setNoise(@Nullable Noise noise) {
    this.noise = noise;
  }

  public void setRateMultiplier(double multiplier) {
    rateMultiplier = multiplier;
  }

  /** Sends up to 50 extra requests a second to {@code node} for cells it owned; null ends that. */
  public void setDirectTarget(@Nullable NodeAddress node) {
    directTarget = node;
  }

  /** Returns whether more than two seconds of the schedule are unsent or unanswered. */
  public boolean hasBacklog() {
    return history.getTimeUs() - nextScheduledUs > MAX_BACKLOG_US
        || requireNonNull(currentCounts.get()).countInFlight()
            > requestRate * rateMultiplier * MAX_BACKLOG_US / 1e6;
  }

  /** Waits until the requests that are now in flight have ended, while the load goes on. */
  public RequestCounts waitForEarlierRequests() throws InterruptedException {
    // Requests that are due but not yet sent count too.
    long nowUs = history.getTimeUs();
    Polling.waitUntil(
        "the schedule has caught up",
        ClientOptions.MAX_RETRY_TIMEOUT,
        () -> nextScheduledUs > nowUs || !thread.isAlive());
    RequestCounts earlier = requireNonNull(currentCounts.getAndSet(new RequestCounts()));
    Polling.waitUntil(
        "all measured requests have ended", COMPLETION_TIMEOUT, () -> earlier.countInFlight() == 0);
    return earlier;
  }

  /** Schedules no more requests. Those in flight are still retried. */
  public void stopSchedule() {
    stopped = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runSchedule() {
    long startUs = history.getTimeUs();
    long awaitedUs = startUs;
    while (hasCells && !stopped) {
      ArrivalSchedule.Arrival arrival = schedule.sampleArrival(rateMultiplier);
      long scheduledUs = startUs + schedule.getElapsedUs();
      // Another partition's request needs no wake-up, but the schedule must not run far ahead.
      if (arrival != null || scheduledUs - awaitedUs > MAX_SLEEP_US) {
        nextScheduledUs = scheduledUs;
        awaitedUs = scheduledUs;
        sleepUntil(scheduledUs);
      }
      if (arrival != null && !stopped) {
        sendScheduledRequest(createRequest(arrival.cellIndex()), scheduledUs);
        sendDirectRequest(arrival.cellIndex(), scheduledUs);
        sendDueRepeat(scheduledUs);
        sendDueNoise(scheduledUs);
      }
    }
  }

  private void sleepUntil(long timeUs) {
    while (!stopped && history.getTimeUs() < timeUs) {
      LockSupport.parkNanos(
          1_000 * Math.clamp(timeUs - history.getTimeUs(), MIN_SLEEP_US, MAX_SLEEP_US));
    }
  }

  private Request createRequest(int cellIndex) {
    return random.nextDouble() < (cellIndex == 0 ? hotCellWriteFraction : writeFraction)
        ? requests.createWrite(cellIndex)
        : requests.createRead(cellIndex);
  }

  private void sendScheduledRequest(Request request, long scheduledUs) {
    if (!permits.tryAcquire()) {
      client.recordDroppedRequest(request, scheduledUs);
      return;
    }
    boolean isRepeated = request.key() != null && random.nextDouble() < REPEAT_SHARE;
    releasePermitAfter(
        client
            .sendRequest(request, Origin.LOAD, scheduledUs)
            .thenApply(operation -> {
              AttemptRecord last = operation.attempts().getLast();
              Reply reply = last.reply();
              // Owners are frozen during a fault, so that the target still gets requests after a
              // takeover.
              if (reply != null
                  && directTarget == null
                  && !reply.owner().equals(lastOwners.get(request.cellIndex()))) {
                lastOwners.set(request.cellIndex(), reply.owner());
              }
              // The repeat of a slower command could be retried beyond the deduplication window.
              if (isRepeated
                  && last.status() == 200
                  && operation.getLatencyUs() < REPEAT_DELAY_US) {
                repeats.offer(new Repeat(request, scheduledUs + REPEAT_DELAY_US));
              }
              return operation;
            }));
  }

  private void sendDirectRequest(int cellIndex, long nowUs) {
    NodeAddress target = directTarget;
    if (target != null
        && nowUs >= nextDirectUs
        && target.nodeId().equals(lastOwners.get(cellIndex))
        && permits.tryAcquire()) {
      nextDirectUs = nowUs + DIRECT_INTERVAL_US;
      releasePermitAfter(client.sendDirectRequest(createRequest(cellIndex), target));
    }
  }

  private void sendDueNoise(long nowUs) {
    Noise current = noise;
    if (current == null) {
      nextNoiseUs = nowUs;
      return;
    }
    for (; nextNoiseUs < nowUs; nextNoiseUs += 1e6 / current.writeRate()) {
      if (permits.tryAcquire()) {
        Request write = requests.createDescription(noisyCellIndex.get(), current.byteCount());
        releasePermitAfter(client.sendRequest(write, Origin.NOISE));
      }
    }
  }

  /** Searches from the middle, because the load's hottest cells are at both ends. */
  private static int findNoisyCell(CellPopulation population, Partition partition) {
    int cellCount = population.getCellCount();
    return IntStream.range(0, cellCount)
        .map(offset -> (cellCount / 2 + offset) % cellCount)
        .filter(index ->
            partition.containsCell(index) && population.getType(index) == CellType.INVENTORY)
        .findFirst()
        .orElseThrow(() ->
            new IllegalStateException(
                "The step noisy needs an inventory among cells=" + cellCount));
  }

  private void sendDueRepeat(long nowUs) {
    Repeat repeat = repeats.peek();
    if (repeat == null || repeat.dueUs() > nowUs) {
      return;
    }
    repeats.remove();
    if (history.getTimeUs() - repeat.dueUs() < REPEAT_DELAY_US && permits.tryAcquire()) {
      releasePermitAfter(client.sendRequest(repeat.request(), Origin.REPEAT));
    }
  }

  private void releasePermitAfter(CompletableFuture<Operation> completion) {
    RequestCounts counts = requireNonNull(currentCounts.get());
    counts.recordStart();
    var _ =
        completion.whenComplete((operation, error) -> {
          if (error != null) {
            failure = error;
          }
          counts.recordEnd(operation);
          permits.release();
        });
  }

  /** Stops the schedule and waits until every request is answered or has timed out. Idempotent. */
  @Override
  public void close() {
    stopSchedule();
    if (!Uninterruptibles.tryAcquireUninterruptibly(
        permits, MAX_REQUESTS_IN_FLIGHT, COMPLETION_TIMEOUT)) {
      // Closing the client then records them with an unknown outcome.
      throw new IllegalStateException(
          "%d requests have not ended %d s after the load stopped"
              .formatted(
                  MAX_REQUESTS_IN_FLIGHT - permits.availablePermits(),
                  COMPLETION_TIMEOUT.toSeconds()));
    }
    permits.release(MAX_REQUESTS_IN_FLIGHT);
    if (failure != null) {
      throw new IllegalStateException("The load generator failed: " + failure, failure);
    }
  }
}
