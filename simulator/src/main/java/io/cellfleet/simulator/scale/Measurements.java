package io.cellfleet.simulator.scale;

import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import org.HdrHistogram.Histogram;

/** The figures of one phase. The controller owns each instance. */
final class Measurements {
  /** Admitted requests, by operation and key prefix. */
  final Totals storeWrites = new Totals();

  final Totals storeReads = new Totals();
  final Totals throttledRequests = new Totals();
  final Totals peerCalls = new Totals();
  final Totals coreEvents = new Totals();
  final Totals clientErrors = new Totals();
  final Histogram writeMillis = new Histogram(3);
  final LongSummaryStatistics contactedPeers = new LongSummaryStatistics();
  Timeline timeline = new Timeline(0);
  long peerBytes;
  long falseFenceCount;

  /** The sum of the hash space fractions of all shards that have got a new owner. */
  double movesPerCell;

  double minimumMovesPerCell;
  double seconds;

  /** The time from the start of the phase until its action was complete. */
  double actionSeconds;

  double lastMoveSeconds;
  boolean timedOut;
  int nodeCount;
  int shardCount;

  /** Each node's share of the hash space as a multiple of the mean, at the end of the phase. */
  DoubleSummaryStatistics relativeShares = new DoubleSummaryStatistics();

  String formatReport() {
    double nodeSeconds = nodeCount * seconds;
    return String.format(
        Locale.ROOT,
        """
          duration            %.1f s%s; action complete after %.1f s, last move after %.1f s
          timeline            %s
          ownership           %d nodes, %d shards, shares %.2f to %.2f of the mean
          moves per cell      %.3f, minimum %.3f
          store writes/s      %.0f: %s
          store reads/s       %.0f: %s
          throttled           %d: %s
          peer calls/s/node   %.1f (%.0f KB/s): %s
          peers called/node   mean %.0f, maximum %d
          write latency       p50 %d, p99 %d, p99.9 %d, maximum %d ms of %d writes
          client errors       %d: %s
          false fences        %d
          core events         %s
        """,
        seconds,
        timedOut ? " (TIMED OUT)" : "",
        actionSeconds,
        lastMoveSeconds,
        timeline.formatQuantiles(),
        nodeCount,
        shardCount,
        relativeShares.getMin(),
        relativeShares.getMax(),
        movesPerCell,
        minimumMovesPerCell,
        storeWrites.getSum() / seconds,
        storeWrites.formatSums("%.1f", seconds),
        storeReads.getSum() / seconds,
        storeReads.formatSums("%.1f", seconds),
        throttledRequests.getSum(),
        throttledRequests.formatSums("%.0f", 1),
        peerCalls.getSum() / nodeSeconds,
        peerBytes / nodeSeconds / 1000,
        peerCalls.formatSums("%.2f", nodeSeconds),
        contactedPeers.getAverage(),
        contactedPeers.getMax(),
        writeMillis.getValueAtPercentile(50),
        writeMillis.getValueAtPercentile(99),
        writeMillis.getValueAtPercentile(99.9),
        writeMillis.getMaxValue(),
        writeMillis.getTotalCount(),
        clientErrors.getSum(),
        clientErrors.formatSums("%.0f", 1),
        falseFenceCount,
        coreEvents.formatSums("%.0f", 1));
  }
}
