package io.cellfleet.bench.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.ImmutableLongArray;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.history.Operation.Origin;
import io.cellfleet.client.Attempt;
import io.cellfleet.client.CellClient;
import io.cellfleet.client.CellRequest;
import io.cellfleet.client.ClientOptions;
import io.cellfleet.client.EventStreamListener;
import io.cellfleet.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds subscriptions to the stock of inventories, each on a random ready node, and records their
 * events. With a hot cell, half of them are on it. The others are spread evenly over the
 * inventories that the load reaches most often.
 */
public final class SubscriptionLoad implements AutoCloseable {
  private static final String METHOD = "getStock";
  private static final int MAX_CONCURRENT_STARTS = 200;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int SUBSCRIPTIONS_PER_THREAD = 5_000;

  private final Fleet fleet;
  private final HistoryWriter history;
  private final Semaphore startPermits = new Semaphore(MAX_CONCURRENT_STARTS);
  private final List<Recorder> recorders = new ArrayList<>();
  private @Nullable CellClient client;

  public SubscriptionLoad(Fleet fleet, HistoryWriter history) {
    this.fleet = fleet;
    this.history = history;
  }

  /** Returns once each subscription to a cell of {@code partition} has had its first event. */
  public void startSubscriptions(
      int subscriptionCount,
      Workload workload,
      CellPopulation population,
      Partition partition,
      String apiToken)
      throws InterruptedException {
    List<Integer> cellIndexes = selectCells(subscriptionCount, workload, population);
    cellIndexes.removeIf(cellIndex -> !partition.containsCell(cellIndex));
    if (cellIndexes.isEmpty()) {
      return;
    }
    var options =
        new ClientOptions(
            apiToken,
            Math.ceilDiv(cellIndexes.size(), SUBSCRIPTIONS_PER_THREAD),
            /* maxConnectionsPerEndpoint= */ 1,
            RecordingClient.ATTEMPT_TIMEOUT,
            ClientOptions.MAX_RETRY_TIMEOUT);
    client = new CellClient(options);
    Map<Integer, Set<Result>> resultsByCell = new HashMap<>();
    for (int cellIndex : cellIndexes) {
      awaitStarts(1);
      String id = population.getId(cellIndex);
      var recorder =
          new Recorder(
              CellType.INVENTORY.pathName + "/" + id,
              resultsByCell.computeIfAbsent(cellIndex, _ -> ConcurrentHashMap.newKeySet()));
      recorders.add(recorder);
      var _ =
          client.subscribe(
              CellRequest.createQuery(CellType.INVENTORY.pathName, id, METHOD, Map.of()),
              _ -> fleet.selectEndpoint(),
              recorder);
    }
    awaitStarts(MAX_CONCURRENT_STARTS);
  }

  /** Ends the subscriptions, and writes them to the history. Idempotent. */
  @Override
  public void close() {
    recorders.forEach(Recorder::finishSubscription);
    recorders.clear();
    if (client != null) {
      client.close();
    }
  }

  private void awaitStarts(int permitCount) throws InterruptedException {
    checkState(
        startPermits.tryAcquire(permitCount, START_TIMEOUT.toSeconds(), TimeUnit.SECONDS),
        "Subscriptions have had no first event for %s s; check the nodes' --max-subscriptions and file limits",
        START_TIMEOUT.toSeconds());
  }

  /** The result is mutable, and equal in all partitions. */
  private static List<Integer> selectCells(
      int subscriptionCount, Workload workload, CellPopulation population) {
    int hotCount = workload.hotCellRate() > 0 ? subscriptionCount / 2 : 0;
    int[] inventories =
        IntStream.range(0, population.getCellCount())
            .filter(cellIndex -> population.getType(cellIndex) == CellType.INVENTORY)
            .limit(subscriptionCount - hotCount)
            .toArray();
    List<Integer> cellIndexes = new ArrayList<>();
    for (int index = 0; index < subscriptionCount; index++) {
      cellIndexes.add(index < hotCount ? 0 : inventories[(index - hotCount) % inventories.length]);
    }
    return cellIndexes;
  }

  private record Result(long version, boolean isRejection, String json) {}

  /** Collects one subscription. Its monitor guards its state. */
  private final class Recorder implements EventStreamListener {
    private final String cell;

    /** The results that are already in the history, from any subscriber of the cell. */
    private final Set<Result> recordedResults;

    private final long startUs = history.getTimeUs();
    private final List<AttemptRecord> connections = new ArrayList<>();
    private final ImmutableLongArray.Builder versions = ImmutableLongArray.builder();
    private final ImmutableLongArray.Builder timesUs = ImmutableLongArray.builder();

    /** The first event of the open connection. */
    private @Nullable Event firstEvent;

    private boolean hasStarted;
    private boolean isFinished;

    Recorder(String cell, Set<Result> recordedResults) {
      this.cell = cell;
      this.recordedResults = recordedResults;
    }

    @Override
    public synchronized void acceptEvent(Event event) {
      if (isFinished) {
        return;
      }
      long nowUs = history.getTimeUs();
      versions.add(event.version());
      timesUs.add(nowUs);
      if (recordedResults.add(new Result(event.version(), event.isRejection(), event.json()))
          || event.isFirst()) {
        recordRead(event, nowUs);
      }
      if (event.isFirst()) {
        firstEvent = event;
      }
      if (!hasStarted) {
        hasStarted = true;
        startPermits.release();
      }
    }

    @Override
    public synchronized void acceptDisconnection(Attempt attempt, boolean isFinal) {
      firstEvent = null;
      if (!isFinished) {
        connections.add(RecordingClient.toRecord(attempt, fleet, history));
      }
    }

    synchronized void finishSubscription() {
      isFinished = true;
      long nowUs = history.getTimeUs();
      connections.add(
          new AttemptRecord(
              firstEvent == null ? "" : fleet.getNodeId(firstEvent.endpoint()),
              firstEvent == null ? nowUs : history.toTimeUs(firstEvent.requestNanos()),
              nowUs,
              /* status= */ 0,
              Outcome.FailureKind.ABANDONED,
              /* code= */ null,
              /* reply= */ null));
      var events = new Operation.Events(versions.build().asList(), timesUs.build().asList());
      history.recordOperation(
          new Operation(
              cell,
              METHOD,
              null,
              Json.createObject(),
              Origin.SUBSCRIPTION,
              startUs,
              connections,
              events));
    }

    /** An event is a read that has lasted since the request of its connection. */
    private void recordRead(Event event, long nowUs) {
      long requestUs = history.toTimeUs(event.requestNanos());
      var reply =
          new AttemptRecord.Reply(
              event.version(),
              /* generation= */ -1,
              /* owner= */ "",
              /* handoff= */ false,
              /* replayed= */ false,
              /* rejectionRecorded= */ false,
              RecordingClient.parseBody(event.json()));
      var attempt =
          new AttemptRecord(
              fleet.getNodeId(event.endpoint()),
              requestUs,
              nowUs,
              event.isRejection() ? 409 : 200,
              /* failure= */ null,
              /* code= */ null,
              reply);
      history.recordOperation(
          new Operation(
              cell, METHOD, null, Json.createObject(), Origin.EVENT, requestUs, List.of(attempt)));
    }
  }
}
