package io.cellfleet.simulator.scale;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Sums by name. Not thread-safe; one actor owns each instance. */
final class Totals {
  private final Map<String, long[]> sums = new HashMap<>();

  void addAmount(String name, long amount) {
    sums.computeIfAbsent(name, _ -> new long[1])[0] += amount;
  }

  /** Adds every sum to {@code target}, and resets it. */
  void transferTo(Totals target) {
    sums.forEach((name, sum) -> target.addAmount(name, sum[0]));
    sums.clear();
  }

  long getSum(String name) {
    return sums.getOrDefault(name, new long[1])[0];
  }

  long getSum() {
    return sums.values().stream().mapToLong(sum -> sum[0]).sum();
  }

  /** Lists the sums other than zero, divided by {@code divisor}, in descending order. */
  String formatSums(String numberFormat, double divisor) {
    return new TreeMap<>(sums)
        .entrySet().stream()
            .filter(entry -> entry.getValue()[0] != 0)
            .sorted(Comparator.comparingLong(entry -> -entry.getValue()[0]))
            .map(entry ->
                entry.getKey()
                    + "="
                    + String.format(Locale.ROOT, numberFormat, entry.getValue()[0] / divisor))
            .collect(Collectors.joining(" "));
  }
}
