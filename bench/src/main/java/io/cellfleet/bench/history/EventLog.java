package io.cellfleet.bench.history;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Events in time order. Immutable. */
public record EventLog(List<Event> events) {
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

  /** Returns the events from {@code startUs} to {@code endUs}, both inclusive. */
  public EventLog selectInterval(long startUs, long endUs) {
    return new EventLog(
        events.stream()
            .filter(event -> event.timeUs() >= startUs && event.timeUs() <= endUs)
            .toList());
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
