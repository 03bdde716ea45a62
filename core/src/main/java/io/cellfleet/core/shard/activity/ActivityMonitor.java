package io.cellfleet.core.shard.activity;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.HotCell;
import io.cellfleet.core.proto.MethodSamples;
import io.cellfleet.core.storage.state.CellId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * The latencies and the busiest cells of the requests that this node answered as their owner in the
 * last few seconds.
 */
public final class ActivityMonitor {
  private static final Duration WINDOW = Duration.ofSeconds(2);
  private static final int SAMPLE_PERIOD = 7;

  /** The first requests of a window are all counted, because a sample would miss light traffic. */
  private static final int UNSAMPLED_REQUEST_COUNT = 100;

  private static final int HOT_CELL_COUNT = 5;
  private static final int SIGNIFICANT_DIGITS = 2;

  private final TaskScope scope;
  private final Counters counters;
  private final MethodStatistics methods;
  private final Histogram commandMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram queryMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Map<CellId, Integer> sampleCounts = new LinkedHashMap<>();
  private final Map<String, Long> gauges = new TreeMap<>();
  private List<HotCell> hotCells = List.of();
  private OptionalLong joinNanos = OptionalLong.empty();

  /** A fixed stride would always sample the same cells of a periodic workload. */
  private final SplittableRandom sampler = new SplittableRandom(0);

  public ActivityMonitor(TaskScope scope, Counters counters, MethodStatistics methods) {
    this.counters = counters;
    this.scope = scope;
    this.methods = methods;
  }

  /** Is called when the incarnation has joined. */
  public void startTimers() {
    joinNanos = OptionalLong.of(scope.readNanos());
    closeWindow();
  }

  /** Ignores a response after {@code timeout}, which no client receives. */
  public void recordRequest(CellId cell, boolean command, long arrivalNanos, Duration timeout) {
    long latencyNanos = Math.max(0, scope.readNanos() - arrivalNanos);
    if (latencyNanos > timeout.toNanos()) {
      return;
    }
    (command ? commandMicros : queryMicros).recordValue(latencyNanos / 1_000);
    if (commandMicros.getTotalCount() + queryMicros.getTotalCount() <= UNSAMPLED_REQUEST_COUNT) {
      sampleCounts.merge(cell, 1, Integer::sum);
    } else if (sampler.nextInt(SAMPLE_PERIOD) == 0) {
      sampleCounts.merge(cell, SAMPLE_PERIOD, Integer::sum);
    }
  }

  /**
   * Passes {@code methods} a duration instead of {@code arrivalNanos}, because the statistics
   * outlive the incarnation and use a clock with another origin.
   */
  public void recordResponse(
      CellRequest request, long cellHash, CellResponse response, long arrivalNanos) {
    methods.recordResponse(
        request, cellHash, response, Math.max(0, scope.readNanos() - arrivalNanos));
  }

  public void countResponse(CellResponse response) {
    counters.increment(Counters.Event.OWNER_RESPONSES);
    switch (response.getError().getKind()) {
      case CELL_FAILED, DATA_CORRUPT -> counters.increment(Counters.Event.OWNER_FAILURES);
      case OVERLOADED -> counters.increment(Counters.Event.OWNER_REFUSALS);
      default -> {}
    }
  }

  public Map<String, Long> getGauges() {
    return gauges;
  }

  public MethodStatistics getMethods() {
    return methods;
  }

  public MethodSamples buildSamples(Duration window) {
    long nowNanos = scope.readNanos();
    return methods.buildSamples(window).toBuilder()
        .setJoinedMillis(Duration.ofNanos(nowNanos - joinNanos.orElse(nowNanos)).toMillis())
        .build();
  }

  public List<HotCell> getHotCells() {
    return hotCells;
  }

  private void closeWindow() {
    publishGauges("command", commandMicros);
    publishGauges("query", queryMicros);
    hotCells =
        sampleCounts.entrySet().stream()
            .collect(
                Comparators.greatest(HOT_CELL_COUNT, Map.Entry.<CellId, Integer>comparingByValue()))
            .stream()
            .map(entry ->
                HotCell.newBuilder()
                    .setType(entry.getKey().type())
                    .setId(entry.getKey().id())
                    .setRequestsPerSecond(Math.ceilDiv(entry.getValue(), WINDOW.toSeconds()))
                    .build())
            .toList();
    sampleCounts.clear();
    scope.schedule(WINDOW, this::closeWindow);
  }

  private void publishGauges(String kind, Histogram micros) {
    gauges.put("owner_" + kind + "_rate", micros.getTotalCount() / WINDOW.toSeconds());
    gauges.put("owner_" + kind + "_responses", micros.getTotalCount());
    gauges.put("owner_" + kind + "_p50_microseconds", micros.getValueAtPercentile(50));
    gauges.put("owner_" + kind + "_p99_microseconds", micros.getValueAtPercentile(99));
    micros.reset();
  }
}
