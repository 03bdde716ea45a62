package io.cellfleet.bench.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.history.Operation.Origin;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The closed-loop phases of a run: writing every cell before the load, and reading it after. */
public final class BulkTransfer {
  private static final int PAGE_ENTRIES = 128;
  private static final long OVERLOAD_LATENCY_US = 3_000_000;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** The checker accepts unknown outcomes, so a few missing entries need not end a long run. */
  private static final double MAX_UNANSWERED_PRELOAD_SHARE = 0.001;

  private final CellPopulation population;
  private final RecordingClient client;
  private final int[] cellIndexes;
  private final OverloadShedder concurrency;
  private final Consumer<String> progress;

  public BulkTransfer(
      CellPopulation population, RecordingClient client, int nodeCount, Partition partition) {
    this(population, client, partition, getDefaultConcurrency(nodeCount, partition), _ -> {});
  }

  public BulkTransfer(
      CellPopulation population,
      RecordingClient client,
      Partition partition,
      int maxConcurrency,
      Consumer<String> progress) {
    this.population = population;
    this.progress = progress;
    this.client = client;
    cellIndexes =
        IntStream.range(0, population.getCellCount()).filter(partition::containsCell).toArray();
    concurrency = new OverloadShedder(maxConcurrency);
  }

  /** Returns one generator's share of 32 to 128 requests per node. */
  public static int getDefaultConcurrency(int nodeCount, Partition partition) {
    return Math.ceilDiv(
        Math.clamp(4_096, 32 * nodeCount, 128 * nodeCount), partition.countSenders());
  }

  /** Writes all entries in random order, so that a large cell is not one burst on one node. */
  public void preloadCells(RandomGenerator random) throws InterruptedException {
    long[] entries =
        IntStream.of(cellIndexes)
            .boxed()
            .flatMapToLong(cellIndex ->
                LongStream.range(0, population.getEntryCount(cellIndex))
                    .map(entryIndex -> (entryIndex << 32) | cellIndex))
            .toArray();
    Collections.shuffle(Longs.asList(entries), random);
    var requests = new RequestFactory(population, random);
    var unansweredCount = new AtomicInteger();
    runTasks(
        entries.length,
        index -> {
          Request command =
              requests.createPreloadCommand((int) entries[index], (int) (entries[index] >> 32));
          return () -> {
            Operation operation = sendRequest(command, Origin.PRELOAD);
            int status = operation.attempts().getLast().status();
            boolean isUnanswered = status == 0 || status == 429 || status >= 500;
            if (!isUnanswered
                || unansweredCount.incrementAndGet()
                    > MAX_UNANSWERED_PRELOAD_SHARE * entries.length) {
              requireOutput(operation);
            }
          };
        });
  }

  /** Reads the full state of every cell into the history. */
  public void readBackCells() throws InterruptedException {
    runTasks(cellIndexes.length, index -> () -> readCell(cellIndexes[index]));
  }

  private void readCell(int cellIndex) {
    switch (population.getType(cellIndex)) {
      case CART -> readPages(cellIndex, "listItems", "items", "sku");
      case CALENDAR -> readPages(cellIndex, "listBookings", "bookings", "slot");
      case INVENTORY -> {
        fetchOutput(new Request(cellIndex, "getStock", null, Json.createObject()));
        fetchOutput(new Request(cellIndex, "getDescription", null, Json.createObject()));
      }
    }
  }

  private void readPages(int cellIndex, String method, String arrayName, String keyName) {
    ObjectNode input = Json.createObject().put("limit", PAGE_ENTRIES);
    while (true) {
      JsonNode page = fetchOutput(new Request(cellIndex, method, null, input)).path(arrayName);
      String lastKey = page.path(PAGE_ENTRIES - 1).path(keyName).asString("");
      if (lastKey.compareTo(input.path("from").asString("")) <= 0) {
        return;
      }
      input = input.deepCopy().put("from", lastKey);
    }
  }

  private JsonNode fetchOutput(Request query) {
    return requireOutput(sendRequest(query, Origin.READ_BACK));
  }

  private Operation sendRequest(Request request, Origin origin) {
    Operation operation = client.sendRequest(request, origin).join();
    concurrency.recordAnswer(
        operation.attempts().size() > 1 || operation.getLatencyUs() > OVERLOAD_LATENCY_US,
        operation.attempts().getLast().endUs());
    return operation;
  }

  private static JsonNode requireOutput(Operation operation) {
    AttemptRecord last = operation.attempts().getLast();
    checkState(
        last.status() == 200,
        "%s: %s on cell=%s ended with '%s' from node=%s after %s attempts",
        operation.origin(),
        operation.method(),
        operation.cell(),
        last.describeOutcome(),
        last.node(),
        operation.attempts().size());
    return requireNonNull(requireNonNull(last.reply()).output());
  }

  /** Creates the tasks on this thread and runs them on virtual threads, until one fails. */
  private void runTasks(int taskCount, IntFunction<Runnable> taskFactory)
      throws InterruptedException {
    long reportedNanos = System.nanoTime();
    var failure = new AtomicReference<@Nullable RuntimeException>();
    for (int index = 0; index < taskCount && failure.get() == null; index++) {
      concurrency.acquirePermit();
      if (System.nanoTime() - reportedNanos > PROGRESS_INTERVAL.toNanos()) {
        reportedNanos = System.nanoTime();
        progress.accept(
            "%,d of %,d started, concurrency %d"
                .formatted(index, taskCount, concurrency.getLimit()));
      }
      Runnable task = taskFactory.apply(index);
      Thread.startVirtualThread(() -> {
        try {
          task.run();
        } catch (RuntimeException e) {
          failure.compareAndSet(null, e);
        } finally {
          concurrency.releasePermit();
        }
      });
    }
    concurrency.waitUntilIdle();
    RuntimeException firstFailure = failure.get();
    if (firstFailure != null) {
      throw firstFailure;
    }
  }
}
