package io.cellfleet.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Suppliers;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventTimeline;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.load.NetworkProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Accumulates the figures of each step, fault and second from a history. Only {@link #addCell} is
 * thread-safe.
 */
public final class RunStatistics {
  /** Everything that is derived from operations, in a form that can be stored and merged. */
  public static final class Measurements {
    @JsonProperty private final Map<Integer, RequestStatistics> steps = new HashMap<>();

    @JsonProperty private final Map<Integer, FaultStatistics.Measurements> faults = new HashMap<>();

    @JsonProperty
    private final ConcurrentMap<Long, SecondStatistics> seconds = new ConcurrentHashMap<>();
  }

  private final EventLog events;
  private final NodeAges ages;
  private final long originUs;
  private final long endUs;
  private final List<StepStatistics> steps = new ArrayList<>();
  private final List<FaultStatistics> faults = new ArrayList<>();
  private final Measurements measurements;

  public RunStatistics(EventLog events) {
    this(events, new Measurements());
  }

  RunStatistics(EventLog events, Measurements measurements) {
    this.measurements = measurements;
    ages = new NodeAges(events);
    originUs = events.findOriginUs();
    this.events = events;
    endUs = new EventLog(events.findAll(EventType.STEP_ENDED)).getEndUs();
    for (Event start : events.findAll(EventType.STEP_STARTED)) {
      events
          .findNext(start, EventType.STEP_ENDED)
          .ifPresent(end ->
              steps.add(
                  new StepStatistics(
                      start,
                      end,
                      events,
                      measurements.steps.computeIfAbsent(
                          steps.size(), _ -> new RequestStatistics()))));
    }
    events.findAll(EventType.FAULT_STARTED).stream()
        .collect(Collectors.groupingBy(Event::timeUs, TreeMap::new, Collectors.toList()))
        .forEach((_, starts) ->
            faults.add(new FaultStatistics(starts, events, endUs, getFault(faults.size()))));
  }

  /** Adds all operations of one cell. */
  public void addCell(List<Operation> operations) {
    List<Operation> scheduled =
        operations.stream()
            .filter(operation ->
                operation.origin() == Operation.Origin.LOAD && operation.scheduledUs() < endUs)
            .toList();
    List<RequestSample> samples =
        scheduled.stream().map(operation -> new RequestSample(operation, ages, originUs)).toList();
    steps.forEach(step -> step.addCell(samples));
    faults.forEach(fault -> fault.addCell(scheduled));
    Supplier<EventTimeline> timeline = Suppliers.memoize(() -> new EventTimeline(operations));
    for (Operation operation : operations) {
      if (operation.events() != null) {
        List<EventTimeline.Delay> delays = timeline.get().listDelays(operation);
        steps.forEach(step -> step.addSubscription(operation, delays));
      }
    }
    for (RequestSample sample : samples) {
      getSecond((sample.operation().scheduledUs() - originUs) / 1_000_000).addSample(sample);
    }
  }

  public void addProbeSample(NetworkProbe.Sample sample) {
    steps.forEach(step -> step.addProbeSample(sample));
  }

  /** Reduces the size of a partition's summary. Call it once, after the last {@link #addCell}. */
  public void mergeMinorTailGroups() {
    for (RequestStatistics step : measurements.steps.values()) {
      step.writeTail().mergeMinorGroups(step.writes().toLatency());
      step.readTail().mergeMinorGroups(step.reads().toLatency());
    }
  }

  public Measurements getMeasurements() {
    return measurements;
  }

  /** Adds the requests of another partition. A partition that failed may have fewer steps. */
  void addPartition(RunStatistics other) {
    for (int index = 0; index < Math.min(steps.size(), other.steps.size()); index++) {
      steps.get(index).addPartition(other.steps.get(index));
    }
    other.measurements.seconds.forEach((time, second) -> getSecond(time).addAll(second));
    other.measurements.faults.forEach((index, fault) -> getFault(index).addAll(fault));
  }

  private FaultStatistics.Measurements getFault(int index) {
    return measurements.faults.computeIfAbsent(index, _ -> new FaultStatistics.Measurements());
  }

  private SecondStatistics getSecond(long time) {
    return measurements.seconds.computeIfAbsent(time, _ -> new SecondStatistics());
  }

  public List<StepReport> summarizeSteps() {
    List<ShardMove> moves = ShardMove.findMoves(events);
    return steps.stream().map(step -> step.toReport(moves)).toList();
  }

  public List<FaultReport> summarizeFaults() {
    return faults.stream().map(FaultStatistics::toReport).toList();
  }

  public List<Report.Second> summarizeSeconds() {
    var series = new ArrayList<Report.Second>();
    new TreeMap<>(measurements.seconds)
        .forEach((time, second) -> series.add(second.toReport(time)));
    return series;
  }
}
