package io.cellfleet.bench.check;

import static java.util.Objects.requireNonNull;

import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.EventTimeline;
import io.cellfleet.bench.history.Operation;
import java.util.List;
import java.util.function.Predicate;

/**
 * Verifies the order and the delays of one cell's events. Their content, and the first event of
 * each connection, are in the history as reads, which the other checkers cover.
 *
 * @param wasNodeRunning whether an attempt's node was neither paused nor down during it
 */
record SubscriptionChecker(Predicate<AttemptRecord> wasNodeRunning, Findings findings) {
  private static final long MAX_STALENESS_US = 10_000_000;

  void checkSubscriptions(List<Operation> operations) {
    List<Operation> subscriptions =
        operations.stream().filter(operation -> operation.events() != null).toList();
    if (subscriptions.isEmpty()) {
      return;
    }
    var timeline = new EventTimeline(operations);
    for (Operation subscription : subscriptions) {
      checkVersions(subscription);
      timeline.listDelays(subscription).forEach(delay -> checkDelay(subscription, delay));
    }
  }

  private void checkVersions(Operation subscription) {
    Operation.Events events = requireNonNull(subscription.events());
    for (int index = 1; index < events.versions().size(); index++) {
      long previousVersion = events.versions().get(index - 1);
      long version = events.versions().get(index);
      long previousUs = events.timesUs().get(index - 1);
      long timeUs = events.timesUs().get(index);
      findings.recordCheck(
          Rule.EVENT_ORDER,
          version > previousVersion
              || (version == previousVersion
                  && subscription.attempts().stream()
                      .anyMatch(
                          attempt -> previousUs <= attempt.endUs() && attempt.endUs() <= timeUs)),
          subscription.cell(),
          () ->
              "an event with version=%d follows version=%d at %.6f s"
                  .formatted(version, previousVersion, timeUs / 1e6));
    }
  }

  /** A node is responsible only while the subscriber is connected to it. */
  private void checkDelay(Operation subscription, EventTimeline.Delay delay) {
    boolean isLate = false;
    for (AttemptRecord connection : subscription.attempts()) {
      long startUs = Math.max(delay.startUs(), connection.startUs());
      long deadlineUs = startUs + MAX_STALENESS_US;
      isLate |=
          Math.min(delay.endUs(), connection.endUs()) > deadlineUs
              && wasNodeRunning.test(connection.withInterval(startUs, deadlineUs));
    }
    findings.recordCheck(
        Rule.EVENT_DEADLINE,
        !isLate,
        subscription.cell(),
        () ->
            "a write that was acknowledged at %.6f s had no event on an open stream until %.6f s"
                .formatted(delay.startUs() / 1e6, delay.endUs() / 1e6));
  }
}
