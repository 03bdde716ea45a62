package io.cellfleet.bench.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.history.Operation.Origin;
import io.cellfleet.client.Outcome.FailureKind;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Verifies the status and the duration of each attempt. Thread-safe. */
final class AttemptChecker {
  private static final long RESPONSE_DEADLINE_US = 10_000_000;

  /** Several times what a client needs to adopt a new fleet id, once it has got status 421. */
  private static final long MAX_MISMATCH_DURATION_US = 30_000_000;

  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);

  /** An interval in which a node was not running. */
  private record Downtime(long startUs, long endUs) {}

  private final ListMultimap<String, Downtime> downtimesByNode = ArrayListMultimap.create();
  private final Findings findings;
  private final boolean hasDeadline;

  /** Each time at which no node was left running. Only then can the fleet get a new id. */
  private final NavigableSet<Long> fleetStopsUs;

  /** The interval in which attempts got status 421, by the preceding stop of the fleet. */
  private final Map<Long, Range<Long>> mismatchesByStopUs = new ConcurrentHashMap<>();

  private final Set<Origin> sentOrigins = ConcurrentHashMap.newKeySet();
  private final Set<Origin> servedOrigins = ConcurrentHashMap.newKeySet();

  AttemptChecker(EventLog events, Findings findings) {
    this.findings = findings;
    fleetStopsUs = findFleetStopsUs(events);
    hasDeadline = events.findAll(EventType.WORKERD_SELECTED).isEmpty();
    for (Event stop :
        events.findAll(
            EventType.KILLED,
            EventType.PAUSED,
            EventType.EXITED,
            EventType.UNREACHABLE,
            EventType.UNRESPONSIVE)) {
      long endUs = events.findNext(stop, EventType.READY).map(Event::timeUs).orElse(Long.MAX_VALUE);
      if (stop.type() == EventType.UNRESPONSIVE && hasKeptLease(events, stop, endUs)) {
        continue;
      }
      if (stop.type() == EventType.PAUSED) {
        // A node that resumes from a long pause closes its connections, which may take a moment.
        endUs =
            events
                .findNext(stop, EventType.RESUMED)
                .map(resumed -> resumed.timeUs() + 1_000_000)
                .orElse(Long.MAX_VALUE);
      }
      downtimesByNode.put(stop.node(), new Downtime(stop.timeUs(), endUs));
    }
  }

  /**
   * A node that is ready again as the same incarnation has renewed its lease, so it was running.
   */
  private static boolean hasKeptLease(EventLog events, Event stop, long readyUs) {
    return readyUs != Long.MAX_VALUE
        && events.findLatest(stop.node(), readyUs, EventType.INCARNATION).stream()
            .anyMatch(incarnation -> incarnation.timeUs() <= stop.timeUs());
  }

  /** A fleet that refuses everything breaks no other rule. Call it after all attempts. */
  void checkService() {
    if (!sentOrigins.isEmpty()) {
      boolean hasLoad = sentOrigins.contains(Origin.LOAD);
      findings.recordCheck(
          Rule.SOME_REQUEST_SERVED,
          hasLoad ? servedOrigins.contains(Origin.LOAD) : !servedOrigins.isEmpty(),
          "fleet",
          () -> "no request%s got status 200 or 409".formatted(hasLoad ? " with origin=load" : ""));
    }
  }

  void checkAttempts(Operation operation) {
    sentOrigins.add(operation.origin());
    for (AttemptRecord attempt : operation.attempts()) {
      Supplier<String> message =
          () ->
              "%s sent to %s at %.6f s ended with '%s' after %.3f s"
                  .formatted(
                      operation.method(),
                      attempt.node(),
                      attempt.startUs() / 1e6,
                      attempt.describeOutcome(),
                      (attempt.endUs() - attempt.startUs()) / 1e6);
      Reply reply = attempt.reply();
      if (reply != null) {
        servedOrigins.add(operation.origin());
        boolean hasHeaders =
            reply.version() >= 0 && reply.generation() >= 0 && !reply.owner().isEmpty();
        findings.recordCheck(
            Rule.PERMITTED_STATUS,
            hasHeaders,
            operation.cell(),
            () -> message.get() + " and lacks a Cell-* header");
      } else if (attempt.failure() == null) {
        findings.recordCheck(
            Rule.PERMITTED_STATUS,
            RETRYABLE_STATUSES.contains(attempt.status())
                || (attempt.status() == 421 && recordFleetMismatch(attempt.endUs())),
            operation.cell(),
            message);
      }
      if (hasDeadline && attempt.failure() != FailureKind.NOT_SENT && wasNodeRunning(attempt)) {
        boolean isAnswered =
            (attempt.failure() == null || isOvertaken(attempt, operation))
                && attempt.endUs() - attempt.startUs() <= RESPONSE_DEADLINE_US;
        findings.recordCheck(Rule.RESPONSE_DEADLINE, isAnswered, operation.cell(), message);
      }
    }
  }

  /** Returns whether a stop of the fleet explains a status 421 at {@code timeUs}. */
  private boolean recordFleetMismatch(long timeUs) {
    Long stopUs = fleetStopsUs.lower(timeUs);
    if (stopUs == null) {
      return false;
    }
    Range<Long> interval = mismatchesByStopUs.merge(stopUs, Range.singleton(timeUs), Range::span);
    return interval.upperEndpoint() - interval.lowerEndpoint() <= MAX_MISMATCH_DURATION_US;
  }

  private static boolean isOvertaken(AttemptRecord attempt, Operation operation) {
    return attempt.failure() == FailureKind.ABANDONED
        && operation.attempts().stream()
            .anyMatch(other -> other.reply() != null && other.endUs() <= attempt.endUs());
  }

  private static NavigableSet<Long> findFleetStopsUs(EventLog events) {
    var stopsUs = new TreeSet<Long>();
    Set<String> runningNodes = new HashSet<>();
    for (Event event :
        events.findAll(
            EventType.READY, EventType.KILLED, EventType.EXITED, EventType.UNREACHABLE)) {
      if (event.type() == EventType.READY) {
        runningNodes.add(event.node());
      } else if (runningNodes.remove(event.node()) && runningNodes.isEmpty()) {
        stopsUs.add(event.timeUs());
      }
    }
    return stopsUs;
  }

  boolean wasNodeRunning(AttemptRecord attempt) {
    // An attempt that never completed has no node, so no downtime excuses it.
    return downtimesByNode.get(attempt.node()).stream()
        .noneMatch(downtime ->
            downtime.startUs() <= attempt.endUs() && attempt.startUs() <= downtime.endUs());
  }
}
