package io.cellfleet.bench.history;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Events in time order. Immutable. */
public record EventLog(List<Event> events) {
  /** A node may learn only after its fault that it has lost its lease. */
  private static final long REJOIN_INTERVAL_US = 10_000_000;

  public EventLog {
    events = events.stream().sorted(Comparator.comparingLong(Event::timeUs)).toList();
  }

  /** Returns the events of the given types. */
  public List<Event> findAll(EventType... types) {
    Set<EventType> selectedTypes = Set.of(types);
    return events.stream().filter(event -> selectedTypes.contains(event.type())).toList();
  }

  /** Returns the first event of the given types after {@code start}, on its node or fleet-wide. */
  public Optional<Event> findNext(Event start, EventType... types) {
    return events.stream()
        .filter(event ->
            event.timeUs() > start.timeUs()
                && (event.node().isEmpty() || event.node().equals(start.node()))
                && Arrays.asList(types).contains(event.type()))
        .findFirst();
  }

  /** Returns the last event of the given types on {@code node} up to {@code timeUs}. */
  public Optional<Event> findLatest(String node, long timeUs, EventType... types) {
    return events.reversed().stream()
        .filter(event ->
            event.timeUs() <= timeUs
                && event.node().equals(node)
                && Arrays.asList(types).contains(event.type()))
        .findFirst();
  }

  /** Returns the incarnations that followed another in one process, on a node without a fault. */
  public List<Event> findUnexpectedIncarnations() {
    return findAll(EventType.INCARNATION).stream()
        .filter(event ->
            findLatest(
                    event.node(),
                    event.timeUs() - 1,
                    EventType.INCARNATION,
                    EventType.STARTED,
                    EventType.UNREACHABLE)
                .filter(previous -> previous.type() == EventType.INCARNATION)
                .isPresent())
        .filter(event -> !isRecoveringFromFault(event.node(), event.timeUs()))
        .toList();
  }

  private boolean isRecoveringFromFault(String node, long timeUs) {
    return findLatest(node, timeUs, EventType.FAULT_STARTED)
        .filter(start ->
            !hasEventBetween(start, EventType.FAULT_ENDED, timeUs - REJOIN_INTERVAL_US)
                || isUnreadySince(start, timeUs))
        .isPresent();
  }

  private boolean isUnreadySince(Event start, long timeUs) {
    return hasEventBetween(start, EventType.UNREADY, start.timeUs() + REJOIN_INTERVAL_US)
        && !hasEventBetween(start, EventType.READY, timeUs);
  }

  private boolean hasEventBetween(Event start, EventType type, long endUs) {
    return findNext(start, type).filter(event -> event.timeUs() < endUs).isPresent();
  }

  /** Returns the time that a report shows as 0, which is the same instant in all partitions. */
  public long findOriginUs() {
    return new EventLog(findAll(EventType.PARTITIONS_STARTED)).getEndUs();
  }

  /** Returns the events with times relative to {@link #findOriginUs}. */
  public EventLog shiftToOrigin() {
    long originUs = findOriginUs();
    return new EventLog(events.stream().map(event -> event.shiftTime(-originUs)).toList());
  }

  /** Returns the time of the last event. */
  public long getEndUs() {
    return events.isEmpty() ? 0 : events.getLast().timeUs();
  }
}
