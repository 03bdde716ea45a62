package io.cellfleet.bench.report;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cellfleet.bench.report.StepReport.TailGroup;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Attributes the slowest reads or writes to nodes and to node ages. Each group has a histogram,
 * because the percentiles are known only after all partitions are merged. Thread-safe.
 */
record TailStatistics(
    ConcurrentMap<String, ConcurrentMap<String, LatencyRecorder>> groupsByDimension) {
  private static final int MAX_LISTED_GROUPS = 8;
  private static final int MAX_EXACT_GROUPS = 64;
  private static final int RETAINED_GROUPS = 16;

  TailStatistics() {
    this(new ConcurrentHashMap<>());
  }

  void addSample(RequestSample sample) {
    long latencyUs = sample.operation().getLatencyUs();
    getRecorder("entry age", sample.classifyEntryAge()).recordDuration(latencyUs);
    getRecorder("entry node", sample.getEntryNode()).recordDuration(latencyUs);
    getRecorder("owner age", sample.classifyOwnerAge()).recordDuration(latencyUs);
    getRecorder("owner node", sample.getOwner()).recordDuration(latencyUs);
  }

  /**
   * In a large fleet, merges all nodes except those with the most requests in the tail of {@code
   * total}. A histogram per node would make each step of each generator's summary about a megabyte.
   */
  void mergeMinorGroups(Latency total) {
    groupsByDimension.forEach((dimension, groups) -> {
      if (groups.size() > MAX_EXACT_GROUPS) {
        rankGroups(groups, total).stream()
            .skip(RETAINED_GROUPS)
            .forEach(group ->
                getRecorder(dimension, "(other)")
                    .addAll(requireNonNull(groups.remove(group.name()))));
      }
    });
  }

  void addAll(TailStatistics other) {
    other.groupsByDimension.forEach((dimension, groups) ->
        groups.forEach((name, recorder) -> getRecorder(dimension, name).addAll(recorder)));
  }

  /**
   * Returns, by dimension, the groups with the most requests at or above the p99 of {@code total}.
   */
  Map<String, List<TailGroup>> toReport(Latency total) {
    var report = new TreeMap<String, List<TailGroup>>();
    groupsByDimension.forEach((dimension, groups) ->
        report.put(
            dimension, rankGroups(groups, total).stream().limit(MAX_LISTED_GROUPS).toList()));
    return report;
  }

  private static List<TailGroup> rankGroups(Map<String, LatencyRecorder> groups, Latency total) {
    Map<String, Double> all = computePercentages(groups, 0);
    Map<String, Double> p99 = computePercentages(groups, total.p99Ms());
    Map<String, Double> p999 = computePercentages(groups, total.p999Ms());
    return groups.entrySet().stream()
        .map(group ->
            new TailGroup(
                group.getKey(),
                all.getOrDefault(group.getKey(), 0.0),
                p99.getOrDefault(group.getKey(), 0.0),
                p999.getOrDefault(group.getKey(), 0.0),
                group.getValue().toLatency()))
        .sorted(
            Comparator.<TailGroup>comparingDouble(
                    group -> -group.p99TailPercent() - group.p999TailPercent())
                .thenComparing(TailGroup::name))
        .toList();
  }

  private static Map<String, Double> computePercentages(
      Map<String, LatencyRecorder> groups, double thresholdMs) {
    long totalCount =
        groups.values().stream().mapToLong(recorder -> recorder.countAtLeast(thresholdMs)).sum();
    return Maps.transformValues(
        groups, recorder -> 100.0 * recorder.countAtLeast(thresholdMs) / Math.max(1, totalCount));
  }

  private LatencyRecorder getRecorder(String dimension, String name) {
    return groupsByDimension
        .computeIfAbsent(dimension, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(name.isEmpty() ? "none" : name, _ -> LatencyRecorder.createCoarse());
  }
}
