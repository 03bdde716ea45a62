package io.cellfleet.simulator.scale;

import io.cellfleet.simulator.environment.Nanos;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** When the events of one phase occurred, by name. The controller owns each instance. */
final class Timeline {
  private final long startNanos;

  /** Each list is in ascending order. */
  private final Map<String, List<Double>> secondsByName = new LinkedHashMap<>();

  Timeline(long startNanos) {
    this.startNanos = startNanos;
  }

  void recordEvent(String name, long nowNanos) {
    secondsByName
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add((double) (nowNanos - startNanos) / Nanos.SECOND);
  }

  /** Lists the time of the first, median, 90th percentile and last event of each name. */
  String formatQuantiles() {
    return secondsByName.entrySet().stream()
        .map(entry -> {
          List<Double> seconds = entry.getValue();
          return String.format(
              Locale.ROOT,
              "%s=%.1f/%.1f/%.1f/%.1f",
              entry.getKey(),
              seconds.getFirst(),
              seconds.get(seconds.size() / 2),
              seconds.get(seconds.size() * 9 / 10),
              seconds.getLast());
        })
        .collect(Collectors.joining(" ", "first/median/p90/last, in s: ", ""));
  }
}
