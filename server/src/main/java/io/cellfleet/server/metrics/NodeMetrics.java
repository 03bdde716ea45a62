package io.cellfleet.server.metrics;

import static io.cellfleet.server.metrics.MetricDefinition.PREFIX;

import io.cellfleet.core.NodeReport;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.server.http.RequestLabels;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The node's meters.
 *
 * <p>Thread-safe.
 */
public final class NodeMetrics implements AutoCloseable {
  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 75, 100, 150, 200, 350, 500, 1000, 2500, 5000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MethodMeters methodMeters = new MethodMeters(registry);
  private final StageMeters stageMeters =
      new StageMeters(registry.getPrometheusRegistry(), LATENCY_BUCKETS);
  private final Timer eventLoopLag =
      Timer.builder(PREFIX + "event_loop_lag")
          .description("How late the event loop ran a periodic timer")
          .serviceLevelObjectives(LATENCY_BUCKETS)
          .register(registry);
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final MultiGauge nodeState =
      MultiGauge.builder(PREFIX + "node_state")
          .description("Always 1; the labels identify the node and its state")
          .register(registry);
  private final RequestMeters requestMeters = new RequestMeters(registry, LATENCY_BUCKETS);
  private final Map<String, Long> gaugeValues = new HashMap<>();
  private final Map<String, Long> counterValues = new HashMap<>();

  public NodeMetrics() {
    List.of(
            gcMetrics,
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
  }

  public void recordResponse(RequestLabels request, int status, long durationNanos) {
    requestMeters.recordResponse(request, status, durationNanos);
  }

  public void recordStages(boolean isCommand, StageDurations durations) {
    stageMeters.recordStages(isCommand, durations);
  }

  public void recordEventLoopLag(long lagNanos) {
    eventLoopLag.record(lagNanos, TimeUnit.NANOSECONDS);
  }

  /** Returns all meters, with the values in {@code report}, in the Prometheus text format. */
  public synchronized String scrape(NodeReport report) {
    Tags labels =
        Tags.of("node_id", report.nodeId(), "app_version", report.appVersion())
            .and("state", report.state());
    nodeState.register(List.of(MultiGauge.Row.of(labels, 1)));
    setGauge("owned_shards", report.ownedShards().size());
    setGauge("resident_cells", report.residentCellCount());
    setGauge("resident_bytes", report.residentBytes());
    setGauge("memory_limit_bytes", report.memoryLimitBytes());
    report.gauges().forEach(this::setGauge);
    report.counters().forEach(this::setCounter);
    report.methods().forEach(methodMeters::updateMeters);
    return registry.scrape();
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }

  private void setGauge(String name, long value) {
    if (gaugeValues.put(name, value) == null) {
      MetricDefinition metric = MetricDefinition.forReportName(name);
      Gauge.builder(metric.name(), () -> gaugeValues.getOrDefault(name, 0L) / metric.divisor())
          .description(metric.help())
          .register(registry);
    }
  }

  private void setCounter(String name, long value) {
    if (counterValues.put(name, value) == null) {
      MetricDefinition metric = MetricDefinition.forReportName(name);
      FunctionCounter.builder(
              metric.name(),
              counterValues,
              values -> values.getOrDefault(name, 0L) / metric.divisor())
          .description(metric.help())
          .register(registry);
    }
  }
}
