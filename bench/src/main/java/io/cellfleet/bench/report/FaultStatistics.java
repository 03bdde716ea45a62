package io.cellfleet.bench.report;

import com.google.common.base.Splitter;
import io.cellfleet.bench.fleet.NodeStatus;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.load.CellPopulation;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Measures the effect of one fault. A cell belongs to the node that last answered for it shortly
 * before the fault, and to a failed node that listed its shard. Thread-safe.
 */
final class FaultStatistics {
  private static final long WINDOW_BEFORE_US = 5_000_000;
  private static final long WINDOW_AFTER_US = 25_000_000;
  private static final long MAX_OWNER_AGE_US = 3_000_000;

  /** A cell that is first requested later would measure its request interval, not the recovery. */
  private static final long SAMPLE_INTERVAL_US = 500_000;

  /** What is derived from operations, in a form that can be stored and merged. */
  record Measurements(
      LatencyRecorder writes,
      LatencyRecorder failedCells,
      LatencyRecorder otherCells,
      LatencyRecorder hotCell,
      LatencyRecorder servedAgain,
      ConcurrentMap<String, Long> healthyEntryErrors,
      RecoveryTimeline timeline) {
    Measurements() {
      this(
          new LatencyRecorder(),
          new LatencyRecorder(),
          new LatencyRecorder(),
          new LatencyRecorder(),
          new LatencyRecorder(),
          new ConcurrentHashMap<>(),
          new RecoveryTimeline());
    }

    void addAll(Measurements other) {
      writes.addAll(other.writes);
      failedCells.addAll(other.failedCells);
      otherCells.addAll(other.otherCells);
      hotCell.addAll(other.hotCell);
      servedAgain.addAll(other.servedAgain);
      other.healthyEntryErrors.forEach(
          (outcome, count) -> healthyEntryErrors.merge(outcome, count, Long::sum));
      timeline.addAll(other.timeline);
    }
  }

  private final EventLog events;
  private final String name;
  private final List<String> failedNodes;
  private final List<String> failedShards;
  private final boolean hasShardLists;
  private final long faultUs;
  private final long faultEndUs;
  private final long startUs;
  private final long endUs;
  private final Measurements measurements;

  /** {@code starts} holds the fault's {@code FAULT_STARTED} event of each failed node. */
  FaultStatistics(List<Event> starts, EventLog events, long loadEndUs, Measurements measurements) {
    this.events = events;
    this.measurements = measurements;
    name = starts.getFirst().detail();
    faultUs = starts.getFirst().timeUs();
    long loadStartUs =
        events.findAll(EventType.STEP_STARTED).stream().mapToLong(Event::timeUs).min().orElse(0);
    startUs = Math.max(faultUs - WINDOW_BEFORE_US, loadStartUs);
    endUs = Math.min(faultUs + WINDOW_AFTER_US, loadEndUs);
    faultEndUs =
        events.findNext(starts.getFirst(), EventType.FAULT_ENDED).map(Event::timeUs).orElse(endUs);
    failedNodes = starts.stream().map(Event::node).toList();
    hasShardLists = !events.findAll(EventType.SHARDS).isEmpty();
    failedShards =
        failedNodes.stream()
            .flatMap(node -> events.findLatest(node, faultUs, EventType.SHARDS).stream())
            .flatMap(event -> Splitter.on(' ').omitEmptyStrings().splitToStream(event.detail()))
            .toList();
  }

  void addCell(List<Operation> allOperations) {
    List<Operation> operations =
        allOperations.stream().filter(operation -> containsTime(operation.scheduledUs())).toList();
    if (operations.isEmpty()) {
      return;
    }
    if (CellPopulation.isHotCell(operations.getFirst().cell())) {
      for (Operation operation : operations) {
        measurements.hotCell().recordDuration(operation.getLatencyUs());
        countErrors(operation, "hot cell: ");
      }
      return;
    }
    Optional<AttemptRecord.Reply> lastReply = findReplyBeforeFault(operations);
    Optional<AttemptRecord.Reply> failedReply =
        lastReply.filter(reply -> failedNodes.contains(reply.owner()));
    boolean isFailedCell =
        failedReply.isPresent()
            || NodeStatus.containsCell(failedShards, operations.getFirst().cell());
    for (Operation operation : operations) {
      addOperation(operation);
      if (operation.attempts().getLast().endUs() >= faultUs && enteredAtOtherNode(operation)) {
        if (isFailedCell) {
          measurements.failedCells().recordDuration(operation.getLatencyUs());
        } else if (hasShardLists || lastReply.isPresent()) {
          measurements.otherCells().recordDuration(operation.getLatencyUs());
        }
      }
    }
    failedReply.ifPresent(reply ->
        addFailedCell(
            allOperations.stream().filter(operation -> operation.scheduledUs() >= faultUs).toList(),
            reply.generation()));
  }

  private Optional<AttemptRecord.Reply> findReplyBeforeFault(List<Operation> operations) {
    return operations.stream()
        .map(operation -> operation.attempts().getLast())
        .filter(attempt ->
            attempt.reply() != null
                && attempt.endUs() < faultUs
                && attempt.endUs() >= faultUs - MAX_OWNER_AGE_US)
        .max(Comparator.comparingLong(AttemptRecord::endUs))
        .map(AttemptRecord::reply);
  }

  private void addOperation(Operation operation) {
    AttemptRecord last = operation.attempts().getLast();
    if (operation.key() != null && last.status() != 409) {
      measurements.writes().recordDuration(operation.getLatencyUs());
      // A write that is in flight at the fault must not raise the baseline.
      long offsetUs = operation.scheduledUs() - faultUs;
      measurements
          .timeline()
          .addWrite(
              last.endUs() < faultUs ? offsetUs : Math.max(0, offsetUs), operation.getLatencyUs());
    }
    countErrors(operation, "");
  }

  private void countErrors(Operation operation, String prefix) {
    for (AttemptRecord attempt : operation.attempts()) {
      if (attempt.isRefused()
          && attempt.endUs() >= faultUs
          && !failedNodes.contains(attempt.node())) {
        measurements.healthyEntryErrors().merge(prefix + attempt.describeOutcome(), 1L, Long::sum);
      }
    }
  }

  private void addFailedCell(List<Operation> operations, long failedGeneration) {
    // The fault takes effect a moment after its event, so the old owner can still answer at first.
    List<Operation> affected =
        operations.stream()
            .filter(operation -> {
              AttemptRecord last = operation.attempts().getLast();
              return last.reply() == null
                  || last.reply().generation() > failedGeneration
                  || last.endUs() > faultUs + SAMPLE_INTERVAL_US;
            })
            .toList();
    // A request that waits in a paused entry node says nothing about its cell.
    boolean isSampled =
        affected.stream()
            .anyMatch(operation ->
                operation.scheduledUs() < faultUs + SAMPLE_INTERVAL_US
                    && (enteredAtOtherNode(operation)
                        || operation.getFirstAttempt().endUs() < faultUs + SAMPLE_INTERVAL_US));
    if (isSampled) {
      long servedUs =
          affected.stream()
              .map(operation -> operation.attempts().getLast())
              .filter(attempt -> attempt.reply() != null)
              .mapToLong(AttemptRecord::endUs)
              .min()
              .orElse(affected.getLast().attempts().getLast().endUs());
      measurements.servedAgain().recordDuration(servedUs - faultUs);
    }
  }

  private boolean enteredAtOtherNode(Operation operation) {
    return !failedNodes.contains(operation.getFirstAttempt().node());
  }

  private boolean containsTime(long timeUs) {
    return timeUs >= startUs && timeUs < endUs;
  }

  FaultReport toReport() {
    return new FaultReport(
        name,
        failedNodes,
        (faultUs - events.findOriginUs()) / 1e6,
        Math.max(0, endUs - startUs) / 1e6,
        measurements.writes().toLatency(),
        measurements.failedCells().toLatency(),
        measurements.otherCells().toLatency(),
        measurements.hotCell().toLatency(),
        measurements.servedAgain().toLatency(),
        new TreeMap<>(measurements.healthyEntryErrors()),
        measurements.timeline().findSecondsUntilNormal(faultEndUs - faultUs, endUs - faultUs),
        measurements.timeline().sumAbnormalSeconds(),
        events.findUnexpectedIncarnations().stream()
            .filter(event -> event.timeUs() >= faultUs && event.timeUs() < endUs)
            .count());
  }
}
