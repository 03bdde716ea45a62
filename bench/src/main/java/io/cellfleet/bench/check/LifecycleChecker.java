package io.cellfleet.bench.check;

import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import java.util.List;
import java.util.Optional;

/** Verifies drains, exits and readiness from the events of a history. */
record LifecycleChecker(EventLog events, Findings findings) {
  private static final long DRAIN_DEADLINE_US = 40_000_000;

  /** Exceeds the lease TTL plus the interval and timeout of the readiness probe. */
  private static final long UNREADY_DEADLINE_US = 6_000_000;

  private static final long FENCED_DEADLINE_US = 3_000_000;

  /** The clock of a paused node may have stopped, and may start a moment after its process. */
  private static final long RESUME_DELAY_US = 1_000_000;

  void checkEvents() {
    events.findAll(EventType.READY_AFTER_LEASE).forEach(this::checkReadinessAfterLease);
    events.findAll(EventType.TERMINATED).forEach(start -> checkDrain(start, EventType.EXITED));
    events.findAll(EventType.DRAINING).forEach(start -> checkDrain(start, EventType.DRAINED));
    events.findAll(EventType.EXITED).forEach(this::checkExit);
    if (events.findAll(EventType.WORKERD_SELECTED).isEmpty()) {
      events.findAll(EventType.STORE_CUT).forEach(this::checkReadinessWithoutStore);
    }
    for (Event lookup : events.findAll(EventType.LEASE_FOUND, EventType.LEASE_MISSING)) {
      findings.recordCheck(
          Rule.READY_WITH_LEASE,
          lookup.type() == EventType.LEASE_FOUND,
          lookup.node(),
          () ->
              "ready at %.3f s without the object leases/%s"
                  .formatted(lookup.timeUs() / 1e6, lookup.detail()));
    }
  }

  private void checkReadinessAfterLease(Event probe) {
    Event ended =
        events.findLatest(probe.node(), probe.timeUs(), EventType.LEASE_ENDED).orElse(probe);
    long resumedUs =
        events
            .findLatest(probe.node(), probe.timeUs(), EventType.PAUSED, EventType.RESUMED)
            .map(event ->
                event.type() == EventType.PAUSED
                    ? probe.timeUs()
                    : event.timeUs() + RESUME_DELAY_US)
            .orElse(ended.timeUs());
    findings.recordCheck(
        Rule.UNREADY_DEADLINE,
        probe.timeUs() - Math.max(ended.timeUs(), resumedUs) <= FENCED_DEADLINE_US,
        probe.node(),
        () ->
            "ready at %.3f s, although leases/%s had ended at %.3f s"
                .formatted(probe.timeUs() / 1e6, probe.detail(), ended.timeUs() / 1e6));
  }

  private void checkDrain(Event start, EventType endType) {
    Optional<Event> end =
        events
            .findNext(start, endType, EventType.KILLED)
            // A process that dies never reports the end. A probe timeout may be a hung drain.
            .or(() -> events.findNext(start, EventType.UNREACHABLE));
    long durationUs = end.map(Event::timeUs).orElse(events.getEndUs()) - start.timeUs();
    boolean hasFinished = end.isPresent() && end.get().type() == endType;
    if (hasFinished || durationUs > DRAIN_DEADLINE_US) {
      findings.recordCheck(
          Rule.DRAIN_DEADLINE,
          durationUs <= DRAIN_DEADLINE_US,
          start.node(),
          () ->
              "not finished %.3f s after its drain began at %.3f s"
                  .formatted(durationUs / 1e6, start.timeUs() / 1e6));
    }
  }

  private void checkExit(Event exit) {
    boolean wasRequested =
        events
            .findLatest(exit.node(), exit.timeUs(), EventType.STARTED, EventType.TERMINATED)
            .filter(event -> event.type() == EventType.TERMINATED)
            .isPresent();
    findings.recordCheck(
        Rule.CLEAN_EXIT,
        wasRequested && exit.detail().equals("0"),
        exit.node(),
        () ->
            "exited with code=%s at %.3f s %s SIGTERM"
                .formatted(exit.detail(), exit.timeUs() / 1e6, wasRequested ? "after" : "without"));
  }

  private void checkReadinessWithoutStore(Event cut) {
    long deadlineUs = cut.timeUs() + UNREADY_DEADLINE_US;
    long restoredUs =
        events.findNext(cut, EventType.STORE_RESTORED).map(Event::timeUs).orElse(events.getEndUs());
    if (restoredUs <= deadlineUs) {
      return;
    }
    List<String> nodes =
        cut.node().isEmpty()
            ? events.findAll(EventType.READY).stream().map(Event::node).distinct().toList()
            : List.of(cut.node());
    for (String node : nodes) {
      boolean wasReady =
          events
              .findLatest(node, restoredUs, EventType.READY, EventType.UNREADY)
              .filter(change -> change.type() == EventType.READY || change.timeUs() > deadlineUs)
              .isPresent();
      findings.recordCheck(
          Rule.READY_WITH_LEASE,
          !wasReady,
          node,
          () ->
              "ready after %.3f s, although cut from the store since %.3f s"
                  .formatted(deadlineUs / 1e6, cut.timeUs() / 1e6));
    }
  }
}
