package io.cellfleet.bench.report;

import io.cellfleet.bench.fleet.Counter;
import io.cellfleet.bench.fleet.NodeStatus;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventTimeline;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.load.NetworkProbe;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives one step's figures from its operations, events and counters. Only {@link #addCell} is
 * thread-safe.
 */
final class StepStatistics {
  private static final double DOLLARS_PER_STORE_WRITE = 0.005 / 1_000;
  private static final double DOLLARS_PER_STORE_READ = 0.0004 / 1_000;
  private static final int SECONDS_PER_DAY = 86_400;

  private final Event start;
  private final Event end;
  private final EventLog events;
  private final RequestStatistics requests;
  private double generatorCores;
  private @Nullable Double stealPercent;

  StepStatistics(Event start, Event end, EventLog events, RequestStatistics requests) {
    this.requests = requests;
    this.start = start;
    this.end = end;
    this.events = events;
    generatorCores = getIncrease(Counter.GENERATOR_CPU_MS) * 1e3 / (end.timeUs() - start.timeUs());
    stealPercent =
        computeRatio(100 * getIncrease(Counter.HOST_STEAL_TICKS), getIncrease(Counter.HOST_TICKS));
  }

  void addPartition(StepStatistics other) {
    requests.addAll(other.requests);
    generatorCores = Math.max(generatorCores, other.generatorCores);
    if (stealPercent == null || (other.stealPercent != null && other.stealPercent > stealPercent)) {
      stealPercent = other.stealPercent;
    }
  }

  void addCell(List<RequestSample> samples) {
    for (RequestSample sample : samples) {
      if (containsTime(sample.operation().scheduledUs())) {
        requests.addSample(sample);
      }
    }
  }

  void addSubscription(Operation subscription, List<EventTimeline.Delay> delays) {
    for (EventTimeline.Delay delay : delays) {
      if (delay.hasEvent() && containsTime(delay.startUs())) {
        requests.eventDelays().recordDuration(delay.endUs() - delay.startUs());
      }
    }
    for (AttemptRecord connection : subscription.attempts()) {
      if (connection.isRefused() && containsTime(connection.endUs())) {
        requests.disconnections().merge(connection.describeOutcome(), 1L, Long::sum);
      }
    }
  }

  void addProbeSample(NetworkProbe.Sample sample) {
    if (containsTime(sample.scheduledUs())) {
      requests.networkProbe().recordDuration(sample.latencyUs());
    }
  }

  StepReport toReport(List<ShardMove> allMoves) {
    double seconds = (end.timeUs() - start.timeUs()) / 1e6;
    StepReport.Requests requestReport = requests.toReport();
    return new StepReport(
        start.detail(),
        (start.timeUs() - events.findOriginUs()) / 1e6,
        seconds,
        requestReport,
        summarizeNodes(allMoves),
        hasValidStoreCounters()
            ? summarizeStore(requestReport.acknowledgedWriteCount(), seconds)
            : null,
        summarizeResources(requestReport.count()));
  }

  private StepReport.Nodes summarizeNodes(List<ShardMove> allMoves) {
    List<ShardMove> moves = allMoves.stream().filter(move -> containsTime(move.timeUs())).toList();
    long unexpectedIncarnationCount =
        events.findUnexpectedIncarnations().stream()
            .filter(event -> containsTime(event.timeUs()))
            .count();
    return new StepReport.Nodes(
        measureTimeUntil(EventType.DRAINED, EventType.TERMINATED, EventType.DRAINING),
        measureTimeUntil(EventType.EXITED, EventType.TERMINATED),
        measureTimeUntil(EventType.READY, EventType.STARTED),
        moves.stream().mapToDouble(move -> NodeStatus.getShardShare(move.shard())).sum(),
        moves.stream().filter(move -> move.isReturn() && !move.isForced()).count(),
        moves.stream().filter(move -> move.isReturn() && move.isForced()).count(),
        unexpectedIncarnationCount);
  }

  /** Measures the intervals that end within this step. */
  private Latency measureTimeUntil(EventType endType, EventType... startTypes) {
    var intervals = new LatencyRecorder();
    for (Event first : events.findAll(startTypes)) {
      events
          .findNext(first, endType)
          .filter(second -> containsTime(second.timeUs()))
          .ifPresent(second -> intervals.recordDuration(second.timeUs() - first.timeUs()));
    }
    return intervals.toLatency();
  }

  private StepReport.Store summarizeStore(long acknowledgedWriteCount, double seconds) {
    long writeCount = getIncrease(Counter.STORE_WRITES);
    long readCount = getIncrease(Counter.STORE_READS);
    double dollars = writeCount * DOLLARS_PER_STORE_WRITE + readCount * DOLLARS_PER_STORE_READ;
    return new StepReport.Store(
        writeCount,
        readCount,
        getIncrease(Counter.STORE_THROTTLED),
        getIncrease(Counter.STORE_LATE_RESPONSES),
        getIncrease(Counter.STORE_BYTES_WRITTEN),
        getIncrease(Counter.STORE_BYTES_READ),
        computeRatio(writeCount, acknowledgedWriteCount),
        dollars / seconds * SECONDS_PER_DAY);
  }

  private StepReport.Resources summarizeResources(long requestCount) {
    return new StepReport.Resources(
        hasCounter(Counter.NODE_CPU_MS)
            ? computeRatio(getIncrease(Counter.NODE_CPU_MS), 1_000 * requestCount)
            : null,
        generatorCores,
        stealPercent,
        getValue(end, Counter.MIN_MEMORY_PERCENT),
        getValue(end, Counter.MAX_MEMORY_PERCENT));
  }

  private boolean containsTime(long timeUs) {
    return timeUs >= start.timeUs() && timeUs < end.timeUs();
  }

  /** A store that restarts resets its counters, so their increase in that step is unknown. */
  private boolean hasValidStoreCounters() {
    return hasCounter(Counter.STORE_WRITES)
        && EnumSet.range(Counter.STORE_WRITES, Counter.STORE_BYTES_READ).stream()
            .allMatch(counter -> getIncrease(counter) >= 0);
  }

  private boolean hasCounter(Counter counter) {
    return start.counters().containsKey(counter.getKey())
        && end.counters().containsKey(counter.getKey());
  }

  private long getIncrease(Counter counter) {
    return getValue(end, counter) - getValue(start, counter);
  }

  private static long getValue(Event event, Counter counter) {
    return event.counters().getOrDefault(counter.getKey(), 0L);
  }

  private static @Nullable Double computeRatio(long numerator, long denominator) {
    return denominator == 0 ? null : (double) numerator / denominator;
  }
}
