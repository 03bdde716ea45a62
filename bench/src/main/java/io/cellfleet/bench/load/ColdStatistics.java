package io.cellfleet.bench.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.MinMaxPriorityQueue;
import io.cellfleet.bench.load.ColdRequest.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** The latencies of the cold requests of one step, and its traffic of layers. Thread-safe. */
final class ColdStatistics {
  private static final int LISTED_SLOW_REQUESTS = 3;
  private static final Comparator<SlowRequest> SLOWEST_FIRST =
      Comparator.comparingLong(SlowRequest::latencyMs).reversed();

  private record SlowRequest(
      long latencyMs, long scheduledNanos, ColdRequest request, String serverTiming) {}

  private final String stepName;
  private final long startNanos = System.nanoTime();
  private final JsonNode startCounters;
  private final Map<Kind, Histogram> latenciesMs =
      Maps.toMap(List.of(Kind.values()), _ -> new Histogram(3));
  private final Histogram writeLatenciesMs = new Histogram(3);
  private final Map<String, Long> refusals = new TreeMap<>();
  private final MinMaxPriorityQueue<SlowRequest> slowest =
      MinMaxPriorityQueue.orderedBy(SLOWEST_FIRST).maximumSize(LISTED_SLOW_REQUESTS).create();
  private String traffic = "";

  /** {@code startCounters} are the store's counters of layers, or missing if they are unknown. */
  ColdStatistics(String stepName, JsonNode startCounters) {
    this.stepName = stepName;
    this.startCounters = startCounters;
  }

  synchronized void addRequest(ColdRequest request, long scheduledNanos, String serverTiming) {
    long latencyMs = (System.nanoTime() - scheduledNanos) / 1_000_000;
    requireNonNull(latenciesMs.get(request.kind())).recordValue(latencyMs);
    if (request.kind() != Kind.DORMANT_READ) {
      writeLatenciesMs.recordValue(latencyMs);
    }
    slowest.add(new SlowRequest(latencyMs, scheduledNanos, request, serverTiming));
  }

  synchronized void addRefusal(String outcome) {
    refusals.merge(outcome, 1L, Long::sum);
  }

  synchronized void endStep(JsonNode counters) {
    if (counters.isMissingNode()) {
      return;
    }
    ToLongFunction<String> getIncrease =
        name -> counters.path(name).asLong(0) - startCounters.path(name).asLong(0);
    traffic =
        "; in %.0f s, layers had %,d reads of %,.1f MB and %,d writes of %,.1f MB"
            .formatted(
                (System.nanoTime() - startNanos) / 1e9,
                getIncrease.applyAsLong("readCount"),
                getIncrease.applyAsLong("bytesRead") / 1e6,
                getIncrease.applyAsLong("writeCount"),
                getIncrease.applyAsLong("bytesWritten") / 1e6);
  }

  synchronized String formatReport() {
    var text =
        new StringBuilder(
            "Cold cells in %s: refusals %s%s\n"
                .formatted(stepName, refusals.isEmpty() ? "none" : refusals, traffic));
    text.append(formatLatencies("all writes", writeLatenciesMs));
    latenciesMs.forEach((kind, latencies) ->
        text.append(formatLatencies(kind.name().toLowerCase(Locale.ROOT), latencies)));
    slowest.stream()
        .sorted(SLOWEST_FIRST)
        .forEach(slow ->
            text.append(
                "  slow: %d ms at %.3f s of the step, %s; %s\n"
                    .formatted(
                        slow.latencyMs(),
                        (slow.scheduledNanos() - startNanos) / 1e9,
                        slow.request().id(),
                        slow.serverTiming())));
    return text.toString();
  }

  private static String formatLatencies(String label, Histogram latenciesMs) {
    return latenciesMs.getTotalCount() == 0
        ? ""
        : "  %-14s %,7d requests, p50 %d, p99 %d, p99.9 %d, max %d ms\n"
            .formatted(
                label,
                latenciesMs.getTotalCount(),
                latenciesMs.getValueAtPercentile(50),
                latenciesMs.getValueAtPercentile(99),
                latenciesMs.getValueAtPercentile(99.9),
                latenciesMs.getMaxValue());
  }
}
