package io.cellfleet.bench.checkout;

import io.cellfleet.bench.report.Latency;
import java.util.List;
import java.util.Locale;

/**
 * The figures and the verdict of a run's checkouts, as written to {@code checkouts.json}.
 *
 * @param providerRequestCount includes the repeats of a key
 */
public record CheckoutReport(
    long orderCount, long providerRequestCount, List<Row> latencies, List<String> violations) {
  /** The latency of {@code placeOrder}, from its scheduled time, for one step and kind of order. */
  public record Row(String step, String kind, Latency latency) {}

  public String formatText() {
    var text =
        new StringBuilder(
            "Checkouts: %d orders, %d charge requests, %d violations"
                .formatted(orderCount, providerRequestCount, violations.size()));
    for (Row row : latencies) {
      Latency latency = row.latency();
      text.append(
          String.format(
              Locale.ROOT,
              "%n  %-14s %-16s %6d orders, p50 / p99 / max %.0f / %.0f / %.0f ms",
              row.step(),
              row.kind(),
              latency.count(),
              latency.p50Ms(),
              latency.p99Ms(),
              latency.maxMs()));
    }
    return text.toString();
  }
}
