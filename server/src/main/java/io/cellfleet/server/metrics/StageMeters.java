package io.cellfleet.server.metrics;

import static io.cellfleet.server.metrics.MetricDefinition.PREFIX;
import static java.util.Objects.requireNonNull;

import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * The histograms of request stages. They bypass Micrometer, whose timers also maintain a decaying
 * maximum, because each request updates several of them.
 *
 * <p>Thread-safe.
 */
final class StageMeters {
  private final Map<Stage, DistributionDataPoint> commandStages = new EnumMap<>(Stage.class);
  private final Map<Stage, DistributionDataPoint> queryStages = new EnumMap<>(Stage.class);

  StageMeters(PrometheusRegistry registry, Duration[] buckets) {
    Histogram histogram =
        Histogram.builder()
            .name(PREFIX + "request_stage_duration_seconds")
            .help("Time in one stage, of the requests that entered at this node and had that stage")
            .labelNames("kind", "stage")
            .classicOnly()
            .classicUpperBounds(
                Arrays.stream(buckets).mapToDouble(bucket -> bucket.toNanos() / 1e9).toArray())
            .withoutExemplars()
            .register(registry);
    for (Stage stage : Stage.ALL) {
      commandStages.put(stage, histogram.labelValues("command", stage.getLabel()));
      queryStages.put(stage, histogram.labelValues("query", stage.getLabel()));
    }
  }

  void recordStages(boolean isCommand, StageDurations durations) {
    Map<Stage, DistributionDataPoint> histograms = isCommand ? commandStages : queryStages;
    for (Stage stage : Stage.ALL) {
      int micros = durations.getMicros(stage);
      if (micros > 0) {
        requireNonNull(histograms.get(stage)).observe(micros / 1e6);
      }
    }
  }
}
