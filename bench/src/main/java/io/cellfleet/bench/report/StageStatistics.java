package io.cellfleet.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cellfleet.bench.report.StepReport.StageShare;
import io.cellfleet.bench.report.StepReport.TailStages;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Attributes the slowest writes to stages. The percentiles are known only after all partitions are
 * merged, so it keeps totals for each range of latencies, and adds up the highest ranges at the
 * end.
 *
 * <p>{@link #addSample} is thread-safe.
 */
record StageStatistics(ConcurrentMap<Integer, Totals> totalsByRange) {
  /** Each range ends 1% above its start. */
  private static final double LOG_RANGE_RATIO = Math.log(1.01);

  private static final int MAX_LISTED_NODES = 8;

  /** Sums over a set of writes. */
  static final class Totals {
    @JsonProperty private long writeCount;
    @JsonProperty private long latencyUs;
    @JsonProperty private final Map<String, Long> stageUs = new HashMap<>();
    @JsonProperty private final Map<String, Long> excessUs = new HashMap<>();
    @JsonProperty private final Map<String, Long> largestExcessCounts = new HashMap<>();
    @JsonProperty private final Map<String, Long> markCounts = new HashMap<>();
    @JsonProperty private final Map<String, Long> nodeCounts = new HashMap<>();

    private synchronized void addWrite(long writeLatencyUs, WriteStages write) {
      writeCount++;
      latencyUs += writeLatencyUs;
      write
          .stages()
          .forEach((name, time) -> {
            stageUs.merge(name, time.durationUs(), Long::sum);
            excessUs.merge(name, time.durationUs() - time.medianUs(), Long::sum);
          });
      largestExcessCounts.merge(write.findLargestExcess(), 1L, Long::sum);
      write.marks().forEach(mark -> markCounts.merge(mark, 1L, Long::sum));
      write.nodes().forEach(node -> nodeCounts.merge(node, 1L, Long::sum));
    }

    private void addAll(Totals other) {
      writeCount += other.writeCount;
      latencyUs += other.latencyUs;
      addValues(stageUs, other.stageUs);
      addValues(excessUs, other.excessUs);
      addValues(largestExcessCounts, other.largestExcessCounts);
      addValues(markCounts, other.markCounts);
      addValues(nodeCounts, other.nodeCounts);
    }

    private static void addValues(Map<String, Long> target, Map<String, Long> source) {
      source.forEach((name, value) -> target.merge(name, value, Long::sum));
    }

    private TailStages toReport(double tailPercent) {
      List<StageShare> stages =
          stageUs.keySet().stream()
              .map(name ->
                  new StageShare(
                      name,
                      computeMean(stageUs, name) / 1e3,
                      computeMean(excessUs, name) / 1e3,
                      100 * computeMean(largestExcessCounts, name)))
              .sorted(
                  Comparator.comparingDouble(StageShare::meanExcessMs)
                      .reversed()
                      .thenComparing(StageShare::name))
              .toList();
      return new TailStages(
          tailPercent,
          writeCount,
          latencyUs / 1e3 / writeCount,
          stages,
          rankPercentages(markCounts, markCounts.size()),
          rankPercentages(nodeCounts, MAX_LISTED_NODES));
    }

    private double computeMean(Map<String, Long> sums, String name) {
      return (double) sums.getOrDefault(name, 0L) / writeCount;
    }

    private Map<String, Double> rankPercentages(Map<String, Long> counts, int limit) {
      var percentages = new LinkedHashMap<String, Double>();
      counts.keySet().stream()
          .sorted(
              Comparator.<String>comparingDouble(name -> -computeMean(counts, name))
                  .thenComparing(Comparator.naturalOrder()))
          .limit(limit)
          .forEach(name -> percentages.put(name, 100 * computeMean(counts, name)));
      return percentages;
    }
  }

  StageStatistics() {
    this(new ConcurrentHashMap<>());
  }

  void addSample(RequestSample sample) {
    long latencyUs = sample.operation().getLatencyUs();
    getTotals((int) (Math.log((double) Math.max(1, latencyUs)) / LOG_RANGE_RATIO))
        .addWrite(latencyUs, WriteStages.divideLatency(sample));
  }

  void addAll(StageStatistics other) {
    other.totalsByRange.forEach((range, totals) -> getTotals(range).addAll(totals));
  }

  /** Returns the figures of the slowest 0.1% and 1% of the writes, or nothing if there are none. */
  List<TailStages> toReport() {
    return totalsByRange.isEmpty() ? List.of() : List.of(summarizeTail(0.1), summarizeTail(1));
  }

  private TailStages summarizeTail(double tailPercent) {
    long writeCount = totalsByRange.values().stream().mapToLong(totals -> totals.writeCount).sum();
    var tail = new Totals();
    for (Totals totals : new TreeMap<>(totalsByRange).descendingMap().values()) {
      if (tail.writeCount >= writeCount * tailPercent / 100) {
        break;
      }
      tail.addAll(totals);
    }
    return tail.toReport(tailPercent);
  }

  private Totals getTotals(int range) {
    return totalsByRange.computeIfAbsent(range, _ -> new Totals());
  }
}
