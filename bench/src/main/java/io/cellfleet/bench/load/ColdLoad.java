package io.cellfleet.bench.load;

import com.google.common.base.Ascii;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.load.ColdRequest.Kind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Sends the requests of a {@link ColdWorkload} at Poisson arrival times, and checks each response.
 * Each cell gets one request, so its result is known. Latency counts from the scheduled time and
 * includes retries. Thread-safe.
 */
public final class ColdLoad implements AutoCloseable {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(12);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int READ_BACK_CONCURRENCY = 96;
  private static final int MAX_LISTED_FAILURES = 5;

  private final ColdWorkload workload;
  private final Fleet fleet;
  private final Partition partition;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
  private final List<ColdStatistics> steps = new CopyOnWriteArrayList<>();
  private final Queue<ColdRequest> answeredCommands = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean stopped;

  public ColdLoad(ColdWorkload workload, Fleet fleet, Partition partition, long seed) {
    this.partition = partition;
    this.workload = workload;
    this.fleet = fleet;
    thread =
        Thread.ofPlatform()
            .name("cold-load")
            .daemon()
            .unstarted(() -> runSchedule(new SplittableRandom(seed + partition.index())));
  }

  /** Attributes later requests to the step {@code name}. The first call starts the load. */
  public void beginStep(String name) throws InterruptedException {
    if (workload.isEnabled() && partition.hasCells()) {
      endStep();
      steps.add(new ColdStatistics(name, fetchLayerCounters()));
      if (steps.size() == 1) {
        thread.start();
      }
    }
  }

  /** Schedules no more requests, and waits until all have ended. */
  public void stopLoad() throws InterruptedException {
    endStep();
    stopped = true;
    thread.join();
    requests.close();
  }

  /**
   * Repeats the commands whose keys were seeded, and reads each cell that a command has changed.
   * Returns the failures of the whole run.
   */
  public List<String> readBackCells() {
    Stream<ColdRequest> repeats =
        IntStream.range(0, Math.min(workload.dormantCellCount(), DormantCart.SEEDED_KEY_COUNT))
            .filter(index -> workload.seedsKeys() && partition.containsCell(index))
            .mapToObj(index -> ColdRequest.create(Kind.LATE_REPEAT, index));
    var _ =
        Stream.concat(repeats, answeredCommands.stream().map(ColdRequest::toReadBack))
            .gather(
                Gatherers.mapConcurrent(
                    READ_BACK_CONCURRENCY, request -> sendRequest(request, _ -> {})))
            .toList();
    return failures.isEmpty()
        ? List.of()
        : List.of(
            "%d requests to cold cells failed: %s"
                .formatted(failures.size(), failures.stream().limit(MAX_LISTED_FAILURES).toList()));
  }

  public String formatReport() {
    return steps.stream().map(ColdStatistics::formatReport).collect(Collectors.joining());
  }

  @Override
  public void close() {
    stopped = true;
    requests.shutdownNow();
    client.shutdownNow();
  }

  private void endStep() throws InterruptedException {
    if (!steps.isEmpty()) {
      steps.getLast().endStep(fetchLayerCounters());
    }
  }

  private JsonNode fetchLayerCounters() throws InterruptedException {
    return fleet.hasStore() ? fleet.getStore().fetchLayerCounters() : MissingNode.getInstance();
  }

  private void runSchedule(RandomGenerator random) {
    double totalRate = workload.dormantRate() + workload.newCellRate() + workload.deletionRate();
    long dueNanos = System.nanoTime();
    // Hashing scatters consecutive indexes over all shards and files.
    for (int index = 0; totalRate > 0 && !stopped; index++) {
      if (index == workload.dormantCellCount()) {
        failures.add("all %d dormant cells are used; raise --dormant-cells".formatted(index));
        return;
      }
      if (!partition.containsCell(index)) {
        continue;
      }
      dueNanos += (long) (random.nextExponential() / totalRate * partition.countSenders() * 1e9);
      while (!stopped && dueNanos > System.nanoTime()) {
        LockSupport.parkNanos(Math.min(dueNanos - System.nanoTime(), RETRY_DELAY.toNanos()));
      }
      ColdRequest request = ColdRequest.create(selectKind(random.nextDouble(totalRate)), index);
      ColdStatistics step = steps.getLast();
      long scheduledNanos = dueNanos;
      if (!stopped) {
        requests.execute(() -> measureRequest(request, step, scheduledNanos));
      }
    }
  }

  /** {@code ratePosition} is from 0 to the sum of all rates. */
  private Kind selectKind(double ratePosition) {
    if (ratePosition < workload.dormantRate()) {
      return ratePosition < workload.dormantRate() / 2 ? Kind.DORMANT_WRITE : Kind.DORMANT_READ;
    }
    return ratePosition < workload.dormantRate() + workload.newCellRate()
        ? Kind.NEW_CELL
        : Kind.DELETION;
  }

  private void measureRequest(ColdRequest request, ColdStatistics step, long scheduledNanos) {
    Optional<HttpHeaders> headers = sendRequest(request, step::addRefusal);
    if (headers.isPresent() && request.kind() != Kind.DORMANT_READ) {
      answeredCommands.add(request);
    }
    step.addRequest(
        request,
        scheduledNanos,
        headers.flatMap(found -> found.firstValue("Server-Timing")).orElse("no stages"));
  }

  /** Retries until a node answers, and returns the headers of the response if it is right. */
  private Optional<HttpHeaders> sendRequest(ColdRequest request, Consumer<String> refusalListener) {
    long startNanos = System.nanoTime();
    String outcome = "no ready node";
    while (System.nanoTime() - startNanos < RETRY_TIMEOUT.toNanos()) {
      InetSocketAddress endpoint = fleet.selectEndpoint();
      try {
        if (endpoint != null) {
          HttpResponse<String> response =
              client.send(
                  request.toHttpRequest(endpoint).timeout(ATTEMPT_TIMEOUT).build(),
                  HttpResponse.BodyHandlers.ofString());
          int status = response.statusCode();
          if (request.isExpected(status, response.body())) {
            return Optional.of(response.headers());
          }
          outcome = status + " " + Ascii.truncate(response.body(), 200, "...");
          if (status != 429 && status != 503 && status != 504) {
            break;
          }
          refusalListener.accept(Integer.toString(status));
        }
      } catch (IOException failure) {
        outcome = failure.toString();
        refusalListener.accept(failure.getClass().getSimpleName());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    failures.add("%s of cell=%s ended with %s".formatted(request.kind(), request.id(), outcome));
    return Optional.empty();
  }
}
