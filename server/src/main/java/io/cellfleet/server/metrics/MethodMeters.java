package io.cellfleet.server.metrics;

import static io.cellfleet.server.metrics.MetricDefinition.PREFIX;

import io.cellfleet.core.shard.activity.MethodTotals;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.Map;

/**
 * Exports the totals of each method with {@code type} and {@code method} labels. Not thread-safe.
 */
final class MethodMeters {
  private record Series(String name, String help, Tags labels) {}

  private final MeterRegistry registry;
  private final Map<Series, Double> values = new HashMap<>();

  MethodMeters(MeterRegistry registry) {
    this.registry = registry;
  }

  void updateMeters(MethodTotals totals) {
    Tags labels = Tags.of("type", totals.type(), "method", totals.method());
    setResponseCount(labels.and("outcome", "success"), totals.successCount());
    setResponseCount(labels.and("outcome", "rejection"), totals.rejectionCount());
    setResponseCount(labels.and("outcome", "failure"), totals.failureCount());
    setValue(
        new Series(
            "method_duration_seconds", "Time from arrival at the owner to the response", labels),
        totals.durationNanos() / 1e9);
  }

  private void setResponseCount(Tags labels, long count) {
    setValue(
        new Series("method_responses", "Responses of cell code on this node", labels),
        (double) count);
  }

  private void setValue(Series series, double value) {
    if (values.put(series, value) == null) {
      FunctionCounter.builder(
              PREFIX + series.name(), values, current -> current.getOrDefault(series, 0.0))
          .description(series.help())
          .tags(series.labels())
          .register(registry);
    }
  }
}
