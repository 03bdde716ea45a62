package io.cellfleet.bench.load;

import io.cellfleet.client.CellReference;
import io.cellfleet.client.FleetClient;
import io.cellfleet.client.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * The load of {@code bench/overload}. A {@link FleetClient} with its default settings sends half of
 * the fleet's capacity, then 2.5 times that capacity, and then half of it again.
 *
 * <p>The main thread sends. The client's threads update the counters.
 */
public final class ClientOverload {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int CELL_COUNT = 9_000;
  private static final int CLOSED_LOOP_CALLS_PER_NODE = 1_000;
  private static final int OVERLOAD_START_SECOND = 5;
  private static final int OVERLOAD_END_SECOND = 15;
  private static final int END_SECOND = 45;

  private final FleetClient client;
  private final AtomicLongArray acknowledgedCountsByCell = new AtomicLongArray(CELL_COUNT);
  private final AtomicLongArray sentCountsByCell = new AtomicLongArray(CELL_COUNT);

  private ClientOverload(FleetClient client) {
    this.client = client;
  }

  /** {@code nodeUrls} are the cell APIs of a new fleet with the example application. */
  public static void main(String[] nodeUrls) throws InterruptedException {
    try (FleetClient client = FleetClient.builder(nodeUrls).build()) {
      var overload = new ClientOverload(client);
      int concurrency = CLOSED_LOOP_CALLS_PER_NODE * nodeUrls.length;
      long _ = overload.measureCapacity(concurrency, /* seconds= */ 15);
      overload.runOpenLoop(overload.measureCapacity(concurrency, /* seconds= */ 8));
      overload.checkVersions();
    }
  }

  private long measureCapacity(int concurrency, int seconds) throws InterruptedException {
    var permits = new Semaphore(concurrency);
    var servedCount = new AtomicLong();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < seconds * SECOND_NANOS) {
      permits.acquire();
      var _ =
          sendCall()
              .thenAccept(isServed -> {
                servedCount.addAndGet(isServed ? 1 : 0);
                permits.release();
              });
    }
    long capacity = servedCount.get() / seconds;
    permits.acquire(concurrency);
    return capacity;
  }

  /** A second is normal if at most 1% of the calls scheduled in it fail or take over a second. */
  private void runOpenLoop(long capacity) {
    long[] scheduledCounts = new long[END_SECOND];
    var slowCounts = new AtomicLongArray(END_SECOND);
    var servedCounts = new AtomicLongArray(END_SECOND + 1);
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (double seconds = 0; seconds < END_SECOND; ) {
      int second = (int) seconds;
      long scheduledNanos = startNanos + (long) (seconds * SECOND_NANOS);
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      scheduledCounts[second]++;
      calls.add(
          sendCall()
              .whenComplete((isServed, _) -> {
                long nowNanos = System.nanoTime();
                boolean isSlow = !isServed || nowNanos - scheduledNanos > SECOND_NANOS;
                slowCounts.addAndGet(second, isSlow ? 1 : 0);
                servedCounts.addAndGet(
                    Math.clamp((nowNanos - startNanos) / SECOND_NANOS, 0, END_SECOND),
                    isServed ? 1 : 0);
              }));
      boolean isOverload = second >= OVERLOAD_START_SECOND && second < OVERLOAD_END_SECOND;
      seconds +=
          ThreadLocalRandom.current().nextExponential() / (capacity * (isOverload ? 2.5 : 0.5));
    }
    long failedCount = calls.stream().filter(call -> !call.join()).count();
    long servedCount = 0;
    int normalSecond = OVERLOAD_END_SECOND;
    for (int second = 0; second < END_SECOND; second++) {
      System.out.printf(
          "Second %d: %d scheduled, %d of them slow; %d served%n",
          second, scheduledCounts[second], slowCounts.get(second), servedCounts.get(second));
      if (second >= OVERLOAD_END_SECOND && slowCounts.get(second) * 100 > scheduledCounts[second]) {
        normalSecond = second + 1;
      } else if (second >= OVERLOAD_START_SECOND && second < OVERLOAD_END_SECOND) {
        servedCount += servedCounts.get(second);
      }
    }
    System.out.printf(
        "Capacity %d/s; served %d%% of it in the overload; normal after %d s; %d of %d calls failed%n",
        capacity,
        100 * servedCount / (capacity * (OVERLOAD_END_SECOND - OVERLOAD_START_SECOND)),
        normalSecond - OVERLOAD_END_SECOND,
        failedCount,
        calls.size());
  }

  /** Sends a command or a query to a random cell, and completes with whether it succeeded. */
  private CompletableFuture<Boolean> sendCall() {
    int index = ThreadLocalRandom.current().nextInt(CELL_COUNT);
    if (ThreadLocalRandom.current().nextBoolean()) {
      return queryCell(index).handle((_, failure) -> failure == null);
    }
    sentCountsByCell.incrementAndGet(index);
    return getCell(index)
        .sendCommandAsync("addStock", Map.of("quantity", 1), Map.class)
        .thenRun(() -> acknowledgedCountsByCell.incrementAndGet(index))
        .handle((_, failure) -> failure == null);
  }

  private void checkVersions() {
    List<CompletableFuture<Long>> versions = new ArrayList<>();
    for (int index = 0; index < CELL_COUNT; index++) {
      versions.add(queryCell(index));
    }
    for (int index = 0; index < CELL_COUNT; index++) {
      long version = versions.get(index).join();
      if (version < acknowledgedCountsByCell.get(index) || version > sentCountsByCell.get(index)) {
        throw new IllegalStateException(
            "The cell with index=%d has version=%d, expected %d to %d"
                .formatted(
                    index,
                    version,
                    acknowledgedCountsByCell.get(index),
                    sentCountsByCell.get(index)));
      }
    }
  }

  private CompletableFuture<Long> queryCell(int index) {
    return getCell(index).sendQueryAsync("getStock", Map.class).thenApply(Reply::version);
  }

  private CellReference getCell(int index) {
    return client.getCell("inventory", "overload-" + index);
  }
}
