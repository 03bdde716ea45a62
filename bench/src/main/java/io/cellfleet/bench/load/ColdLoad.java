package io.cellfleet.bench.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends the requests of a {@link ColdWorkload} at Poisson arrival times, and checks each response.
 * Each cell gets one request, so its result is known. Latency counts from the scheduled time and
 * includes retries. Thread-safe.
 */
public final class ColdLoad implements AutoCloseable {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(12);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int READ_BACK_CONCURRENCY = 32;
  private static final int MAX_LISTED_FAILURES = 5;
  private static final String SKU = DormantCart.formatSku(0);

  private enum Kind {
    DORMANT_READ,
    DORMANT_WRITE,
    NEW_CELL,
    DELETION
  }

  /** {@code expected} is the result of {@code getItem} after the request. */
  private record ColdRequest(Kind kind, String id, ObjectNode expected) {}

  private static final class StepFigures {
    final String name;
    final long startNanos = System.nanoTime();
    final JsonNode startCounters;
    final Map<Kind, Histogram> latenciesMs =
        Maps.toMap(List.of(Kind.values()), _ -> new ConcurrentHistogram(3));
    final LongAdder refusalCount = new LongAdder();
    String traffic = "";

    StepFigures(String name, JsonNode startCounters) {
      this.name = name;
      this.startCounters = startCounters;
    }
  }

  private final ColdWorkload workload;
  private final Fleet fleet;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
  private final List<StepFigures> steps = new CopyOnWriteArrayList<>();
  private final Queue<ColdRequest> answeredCommands = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean stopped;

  public ColdLoad(ColdWorkload workload, Fleet fleet, long seed) {
    this.workload = workload;
    this.fleet = fleet;
    thread =
        Thread.ofPlatform()
            .name("cold-load")
            .daemon()
            .unstarted(() -> runSchedule(new SplittableRandom(seed)));
  }

  /** Attributes later requests to the step {@code name}. The first call starts the load. */
  public void beginStep(String name) throws InterruptedException {
    if (workload.isEnabled()) {
      endStep();
      steps.add(new StepFigures(name, fleet.getStore().fetchLayerCounters()));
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

  /** Reads each cell that a command has changed, and returns the failures of the whole run. */
  public List<String> readBackCells() {
    var _ =
        answeredCommands.stream()
            .gather(
                Gatherers.mapConcurrent(
                    READ_BACK_CONCURRENCY,
                    command ->
                        sendRequest(
                            new ColdRequest(Kind.DORMANT_READ, command.id(), command.expected()),
                            new LongAdder())))
            .toList();
    return failures.isEmpty()
        ? List.of()
        : List.of(
            "%d requests to cold cells failed: %s"
                .formatted(failures.size(), failures.stream().limit(MAX_LISTED_FAILURES).toList()));
  }

  public String formatReport() {
    var text = new StringBuilder();
    for (StepFigures step : steps) {
      text.append(
          "Cold cells in %s: %d refusals; %s\n"
              .formatted(step.name, step.refusalCount.sum(), step.traffic));
      step.latenciesMs.forEach((kind, latencies) ->
          text.append(
              "  %-14s %,7d requests, p50 %d, p99 %d, p99.9 %d, max %d ms\n"
                  .formatted(
                      kind.name().toLowerCase(Locale.ROOT),
                      latencies.getTotalCount(),
                      latencies.getValueAtPercentile(50),
                      latencies.getValueAtPercentile(99),
                      latencies.getValueAtPercentile(99.9),
                      latencies.getMaxValue())));
    }
    return text.toString();
  }

  @Override
  public void close() {
    stopped = true;
    requests.shutdownNow();
    client.shutdownNow();
  }

  private void endStep() throws InterruptedException {
    if (steps.isEmpty()) {
      return;
    }
    StepFigures step = steps.getLast();
    JsonNode counters = fleet.getStore().fetchLayerCounters();
    ToLongFunction<String> getIncrease =
        name -> counters.path(name).asLong(0) - step.startCounters.path(name).asLong(0);
    step.traffic =
        "in %.0f s, layers had %,d reads of %,.1f MB and %,d writes of %,.1f MB"
            .formatted(
                (System.nanoTime() - step.startNanos) / 1e9,
                getIncrease.applyAsLong("readCount"),
                getIncrease.applyAsLong("bytesRead") / 1e6,
                getIncrease.applyAsLong("writeCount"),
                getIncrease.applyAsLong("bytesWritten") / 1e6);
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
      dueNanos += (long) (random.nextExponential() / totalRate * 1e9);
      while (!stopped && dueNanos > System.nanoTime()) {
        LockSupport.parkNanos(Math.min(dueNanos - System.nanoTime(), RETRY_DELAY.toNanos()));
      }
      ColdRequest request = createRequest(index, random.nextDouble(totalRate));
      StepFigures step = steps.getLast();
      long scheduledNanos = dueNanos;
      if (!stopped) {
        requests.execute(() -> measureRequest(request, step, scheduledNanos));
      }
    }
  }

  /** {@code ratePosition} selects the kind of request, from 0 to the sum of all rates. */
  private ColdRequest createRequest(int index, double ratePosition) {
    DormantCart cart = DormantCart.create(index);
    ObjectNode item = Json.createObject().put("sku", SKU);
    if (ratePosition < workload.dormantRate()) {
      boolean isWrite = ratePosition < workload.dormantRate() / 2;
      return new ColdRequest(
          isWrite ? Kind.DORMANT_WRITE : Kind.DORMANT_READ,
          cart.formatId(),
          item.put("quantity", cart.getQuantity() + (isWrite ? 1L : 0L))
              .put("note", cart.createNote(0)));
    }
    return ratePosition < workload.dormantRate() + workload.newCellRate()
        ? new ColdRequest(Kind.NEW_CELL, "new-" + index, item.put("quantity", 1L))
        : new ColdRequest(Kind.DELETION, cart.formatId(), item.put("quantity", 0L));
  }

  private void measureRequest(ColdRequest request, StepFigures step, long scheduledNanos) {
    if (sendRequest(request, step.refusalCount) && request.kind() != Kind.DORMANT_READ) {
      answeredCommands.add(request);
    }
    requireNonNull(step.latenciesMs.get(request.kind()))
        .recordValue((System.nanoTime() - scheduledNanos) / 1_000_000);
  }

  /** Retries until a node answers, and returns whether the answer is right. */
  private boolean sendRequest(ColdRequest request, LongAdder refusalCount) {
    long startNanos = System.nanoTime();
    String outcome = "no ready node";
    while (System.nanoTime() - startNanos < RETRY_TIMEOUT.toNanos()) {
      InetSocketAddress endpoint = fleet.selectEndpoint();
      try {
        if (endpoint != null) {
          HttpResponse<String> response =
              client.send(buildRequest(request, endpoint), HttpResponse.BodyHandlers.ofString());
          int status = response.statusCode();
          if (status == 200 && isExpected(request, Json.MAPPER.readTree(response.body()))) {
            return true;
          }
          outcome = status + " " + Ascii.truncate(response.body(), 200, "...");
          if (status != 429 && status != 503 && status != 504) {
            break;
          }
          refusalCount.increment();
        }
      } catch (IOException failure) {
        outcome = failure.toString();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    failures.add("%s of cell=%s ended with %s".formatted(request.kind(), request.id(), outcome));
    return false;
  }

  private static boolean isExpected(ColdRequest request, JsonNode body) {
    return switch (request.kind()) {
      case DORMANT_READ -> body.equals(request.expected());
      case DORMANT_WRITE, NEW_CELL ->
          body.path("quantity").equals(request.expected().path("quantity"));
      case DELETION -> true;
    };
  }

  private static HttpRequest buildRequest(ColdRequest request, InetSocketAddress endpoint) {
    String method =
        switch (request.kind()) {
          case DORMANT_READ -> "getItem?sku=" + SKU;
          case DORMANT_WRITE, NEW_CELL -> "addItem";
          case DELETION -> "deleteCart";
        };
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(
                URI.create(
                    "http://%s:%d/v1/cells/%s/%s/%s"
                        .formatted(
                            endpoint.getHostString(),
                            endpoint.getPort(),
                            DormantCart.TYPE,
                            request.id(),
                            method)))
            .timeout(ATTEMPT_TIMEOUT);
    String token = System.getenv().getOrDefault("CELLFLEET_API_TOKEN", "").strip();
    if (!token.isEmpty()) {
      builder.header("Authorization", "Bearer " + token);
    }
    if (request.kind() != Kind.DORMANT_READ) {
      ObjectNode input = Json.createObject();
      if (request.kind() != Kind.DELETION) {
        input.put("sku", SKU).put("quantity", 1);
      }
      builder
          .header("Idempotency-Key", "cold-" + request.id())
          .POST(HttpRequest.BodyPublishers.ofString(input.toString()));
    }
    return builder.build();
  }
}
