package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.retryRequest;
import static io.cellfleet.faults.ProbeClient.runConcurrently;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.client.CellClient;
import io.cellfleet.client.CellRequest;
import io.cellfleet.client.ClientOptions;
import io.cellfleet.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Two nodes share one core, so that this process can send twice what they can serve. */
@Isolated
class OverloadScenarios extends FleetScenario {
  private static final int CELL_COUNT = 500;
  private static final int PHASE_SECONDS = 15;

  private final Multiset<String> outcomes = ConcurrentHashMultiset.create();
  private final Histogram refusalLatencyMs = new ConcurrentHistogram(2);
  private final Histogram latencyMs = new ConcurrentHistogram(2);
  private final AtomicLongArray acknowledgedCounts = new AtomicLongArray(CELL_COUNT);
  private final AtomicLongArray unknownCounts = new AtomicLongArray(CELL_COUNT);
  private CellClient client;

  @Test
  void refusesExcessLoadQuicklyAndRecovers() throws Exception {
    settings.nodeCount = 2;
    settings.requestRate = 50;
    settings.optimizesCode = true;
    settings.maxHeap = "1g";
    startFleet();
    // Each node gets more connections than the 8,192 requests that it keeps in progress.
    client = new CellClient(new ClientOptions("", 4, 9_000, Duration.ofSeconds(12), Duration.ZERO));
    resources.register(client::close);
    results.recordValue(
        "writes/s during warm-up", List.of(measureThroughput(), measureThroughput()));
    // On one core, the compiler would outlast the warm-up, and the capacity would be understated.
    var speedProbe = new CoreSpeedProbe(pinNodesToOneCore());
    resources.register(speedProbe::close);
    long sustainableRate = measureThroughput();
    double ratePerSpeed = sustainableRate / speedProbe.getMeanSpeed();
    results.recordValue("sustainable writes/s", sustainableRate);

    outcomes.clear();
    latencyMs.reset();
    refusalLatencyMs.reset();
    var requests = new ArrayList<CompletableFuture<Outcome>>();
    long startUs = history.getTimeUs();
    // The offered rate follows the core's speed, so that it stays at twice the capacity.
    for (double seconds = 0;
        seconds < PHASE_SECONDS;
        seconds += 1 / (2 * ratePerSpeed * speedProbe.getRecentSpeed())) {
      long scheduledUs = startUs + (long) (seconds * 1e6);
      LockSupport.parkNanos(1_000 * (scheduledUs - history.getTimeUs()));
      requests.add(sendWrite(scheduledUs));
    }
    long endUs = history.getTimeUs();
    long capacity = requests.size() / (2L * PHASE_SECONDS);
    results.recordValue("capacity during the overload, writes/s", capacity);
    runConcurrently(
        64, index -> retryRequest(fleet.getNodes(), node -> probes.writeCell(node, index)));
    results.expectWithinMs(
        "ms from the end of the overload to service", getElapsedMs(endUs), 3_000);
    requests.forEach(CompletableFuture::join);
    results.recordCheck("outcomes", outcomes, Set.of("200", "429", "503").containsAll(outcomes));
    results.expectAtLeast("refusals", refusalLatencyMs.getTotalCount(), 1);
    results.expectWithinMs("p99 of refusals, ms", refusalLatencyMs.getValueAtPercentile(99), 1_000);
    results.expectWithinMs("slowest answer, ms", latencyMs.getMaxValue(), SERVICE_DEADLINE_MS);
    results.expectAtLeast(
        "writes/s during the overload", outcomes.count("200") / PHASE_SECONDS, capacity / 2);
    List<Boolean> verdicts =
        runConcurrently(
            CELL_COUNT,
            index -> {
              long unacknowledgedCount =
                  sendRequest("inventory/overload-" + index + "/getStock", "").version()
                      - acknowledgedCounts.get(index);
              return unacknowledgedCount >= 0 && unacknowledgedCount <= unknownCounts.get(index);
            });
    results.expectAtMost(
        "cells with a lost write or an applied refusal", Collections.frequency(verdicts, false), 0);
  }

  /** Returns the number of the core. */
  private String pinNodesToOneCore() throws Exception {
    String affinity =
        Host.runCommand("taskset", "-cp", Long.toString(ProcessHandle.current().pid()));
    String core = affinity.strip().replaceFirst(".*\\D", "");
    for (NodeMonitor node : fleet.getNodes()) {
      Host.runCommand("taskset", "-acp", core, inspector.getProcessId(node));
    }
    return core;
  }

  private long measureThroughput() throws InterruptedException {
    int concurrency = 2_000;
    var permits = new Semaphore(concurrency);
    outcomes.clear();
    long startUs = history.getTimeUs();
    while (getElapsedMs(startUs) < PHASE_SECONDS * 1_000) {
      permits.acquire();
      // Immediate retries would spend the nodes' time on refusals, and understate the capacity.
      var _ =
          sendWrite(history.getTimeUs())
              .thenAccept(outcome ->
                  CompletableFuture.delayedExecutor(outcome.isRetryable() ? 1 : 0, TimeUnit.SECONDS)
                      .execute(permits::release));
    }
    long rate = outcomes.count("200") * 1_000L / getElapsedMs(startUs);
    permits.acquire(concurrency);
    return rate;
  }

  private CompletableFuture<Outcome> sendWrite(long scheduledUs) {
    int index = ThreadLocalRandom.current().nextInt(CELL_COUNT);
    NodeMonitor node = fleet.getNodes().get(index % settings.nodeCount);
    return client
        .sendRequest(
            CellRequest.createCommand(
                "inventory", "overload-" + index, "addStock", "{\"quantity\":1}"),
            _ -> node.getAddress().endpoint(),
            _ -> {})
        .thenApply(outcome -> {
          String name =
              switch (outcome) {
                case Outcome.Response response -> Integer.toString(response.status());
                case Outcome.Failure failure -> failure.kind().name();
              };
          outcomes.add(name);
          latencyMs.recordValue(Math.max(0, getElapsedMs(scheduledUs)));
          switch (name) {
            case "200" -> acknowledgedCounts.incrementAndGet(index);
            case "429", "503" ->
                refusalLatencyMs.recordValue(Math.max(0, getElapsedMs(scheduledUs)));
            case "NOT_SENT" -> {}
            default -> unknownCounts.incrementAndGet(index);
          }
          return outcome;
        });
  }
}
