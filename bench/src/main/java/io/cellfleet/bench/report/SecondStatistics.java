package io.cellfleet.bench.report;

import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Operation;
import java.util.concurrent.atomic.AtomicLong;

/** Accumulates the requests that were scheduled in one second. Thread-safe. */
record SecondStatistics(
    LatencyRecorder writes,
    LatencyRecorder reads,
    AtomicLong refusalCount,
    SlowestRequests slowestWrite,
    SlowestRequests slowestRead) {
  SecondStatistics() {
    this(
        LatencyRecorder.createCoarse(),
        LatencyRecorder.createCoarse(),
        new AtomicLong(),
        new SlowestRequests(1),
        new SlowestRequests(1));
  }

  void addSample(RequestSample sample) {
    Operation operation = sample.operation();
    AttemptRecord last = operation.attempts().getLast();
    if (last.status() != 409) {
      (operation.key() == null ? reads : writes).recordDuration(operation.getLatencyUs());
      (operation.key() == null ? slowestRead : slowestWrite).addSample(sample);
    }
    refusalCount.addAndGet(operation.attempts().stream().filter(AttemptRecord::isRefused).count());
  }

  void addAll(SecondStatistics other) {
    writes.addAll(other.writes);
    reads.addAll(other.reads);
    refusalCount.addAndGet(other.refusalCount.get());
    slowestWrite.addAll(other.slowestWrite.requests());
    slowestRead.addAll(other.slowestRead.requests());
  }

  Report.Second toReport(long second) {
    return new Report.Second(
        second,
        writes.toLatency(),
        reads.toLatency(),
        refusalCount.get(),
        slowestWrite.findSlowest(),
        slowestRead.findSlowest());
  }
}
