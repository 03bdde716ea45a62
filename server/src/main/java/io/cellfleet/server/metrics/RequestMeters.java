package io.cellfleet.server.metrics;

import static io.cellfleet.server.metrics.MetricDefinition.PREFIX;

import io.cellfleet.server.http.RequestLabels;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The histograms of request durations.
 *
 * <p>Invariant: at most {@link #MAX_LABELED_HISTOGRAMS} of them name a method. Further requests are
 * counted without one, so totals stay correct.
 *
 * <p>Thread-safe.
 */
final class RequestMeters {
  static final int MAX_LABELED_HISTOGRAMS = 256;

  private record Key(RequestLabels request, int status) {}

  private final MeterRegistry registry;
  private final Duration[] buckets;
  private final Map<Key, Timer> timers = new ConcurrentHashMap<>();
  private final AtomicInteger labeledCount = new AtomicInteger();

  RequestMeters(MeterRegistry registry, Duration[] buckets) {
    this.registry = registry;
    this.buckets = buckets;
    // These series start at zero, and their classes load before the first request.
    registerTimer(RequestLabels.forNoMethod(/* isCommand= */ true), 200);
    registerTimer(RequestLabels.forNoMethod(/* isCommand= */ false), 200);
  }

  void recordResponse(RequestLabels request, int status, long durationNanos) {
    timers
        .computeIfAbsent(new Key(request, status), this::selectTimer)
        .record(durationNanos, TimeUnit.NANOSECONDS);
  }

  private Timer selectTimer(Key key) {
    RequestLabels request = key.request();
    boolean exceedsLimit =
        !request.method().isEmpty() && labeledCount.incrementAndGet() > MAX_LABELED_HISTOGRAMS;
    return registerTimer(
        exceedsLimit ? RequestLabels.forNoMethod(request.isCommand()) : request, key.status());
  }

  /** Returns the existing timer if there is one with these labels. */
  private Timer registerTimer(RequestLabels request, int status) {
    return Timer.builder(PREFIX + "request_duration")
        .description("Time from a cell API request's headers to its response")
        .tag("kind", request.isCommand() ? "command" : "query")
        .tag("type", request.type())
        .tag("method", request.method())
        .tag("status", Integer.toString(status))
        .serviceLevelObjectives(buckets)
        .register(registry);
  }
}
