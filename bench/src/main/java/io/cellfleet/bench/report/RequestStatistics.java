package io.cellfleet.bench.report;

import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.load.CellPopulation;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;

/** Accumulates the client-side figures of one step. Thread-safe. */
record RequestStatistics(
    LatencyRecorder writes,
    LatencyRecorder reads,
    LatencyRecorder hotCellWrites,
    LatencyRecorder hotCellReads,
    LatencyRecorder rejections,
    LatencyRecorder metHandoff,
    LatencyRecorder scheduleLag,
    LatencyRecorder networkProbe,
    LatencyRecorder eventDelays,
    ConcurrentMap<String, Long> disconnections,
    StageStatistics writeStages,
    TailStatistics writeTail,
    TailStatistics readTail,
    AtomicLong acknowledgedWriteCount,
    AtomicLong unansweredCount,
    ConcurrentMap<String, Long> refusals,
    SlowestRequests slowest) {
  private static final int SLOWEST_COUNT = 50;

  RequestStatistics() {
    this(
        new LatencyRecorder(),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new LatencyRecorder(),
        new ConcurrentHashMap<>(),
        new StageStatistics(),
        new TailStatistics(),
        new TailStatistics(),
        new AtomicLong(),
        new AtomicLong(),
        new ConcurrentHashMap<>(),
        new SlowestRequests(SLOWEST_COUNT));
  }

  void addSample(RequestSample sample) {
    Operation operation = sample.operation();
    AttemptRecord last = operation.attempts().getLast();
    long latencyUs = operation.getLatencyUs();
    boolean isHotCell = CellPopulation.isHotCell(operation.cell());
    if (isHotCell) {
      (operation.key() == null ? hotCellReads : hotCellWrites).recordDuration(latencyUs);
    } else if (operation.key() == null) {
      reads.recordDuration(latencyUs);
      readTail.addSample(sample);
    } else if (last.status() == 409) {
      rejections.recordDuration(latencyUs);
    } else {
      writes.recordDuration(latencyUs);
      writeTail.addSample(sample);
      writeStages.addSample(sample);
    }
    scheduleLag.recordDuration(operation.getFirstAttempt().startUs() - operation.scheduledUs());
    if (last.reply() == null) {
      unansweredCount.incrementAndGet();
    } else if (last.reply().handoff() && !isHotCell) {
      metHandoff.recordDuration(latencyUs);
    }
    if (operation.key() != null && last.status() == 200) {
      acknowledgedWriteCount.incrementAndGet();
    }
    for (AttemptRecord attempt : operation.attempts()) {
      if (attempt.isRefused()) {
        refusals.merge((isHotCell ? "hot cell: " : "") + attempt.describeOutcome(), 1L, Long::sum);
      }
    }
    slowest.addSample(sample);
  }

  void addAll(RequestStatistics other) {
    writes.addAll(other.writes);
    reads.addAll(other.reads);
    hotCellWrites.addAll(other.hotCellWrites);
    hotCellReads.addAll(other.hotCellReads);
    rejections.addAll(other.rejections);
    metHandoff.addAll(other.metHandoff);
    scheduleLag.addAll(other.scheduleLag);
    networkProbe.addAll(other.networkProbe);
    eventDelays.addAll(other.eventDelays);
    other.disconnections.forEach(
        (outcome, count) -> disconnections.merge(outcome, count, Long::sum));
    writeStages.addAll(other.writeStages);
    writeTail.addAll(other.writeTail);
    readTail.addAll(other.readTail);
    acknowledgedWriteCount.addAndGet(other.acknowledgedWriteCount.get());
    unansweredCount.addAndGet(other.unansweredCount.get());
    other.refusals.forEach((outcome, count) -> refusals.merge(outcome, count, Long::sum));
    slowest.addAll(other.slowest.requests());
  }

  StepReport.Requests toReport() {
    Latency lag = scheduleLag.toLatency();
    return new StepReport.Requests(
        lag.count(),
        writes.toLatency(),
        reads.toLatency(),
        hotCellWrites.toLatency(),
        hotCellReads.toLatency(),
        rejections.toLatency(),
        metHandoff.toLatency(),
        lag,
        networkProbe.toLatency(),
        eventDelays.toLatency(),
        new TreeMap<>(disconnections),
        acknowledgedWriteCount.get(),
        unansweredCount.get(),
        new TreeMap<>(refusals),
        writeTail.toReport(writes.toLatency()),
        readTail.toReport(reads.toLatency()),
        writeStages.toReport(),
        List.copyOf(slowest.requests()));
  }
}
