package io.cellfleet.bench.report;

import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.report.StepReport.SlowRequest;

/**
 * An operation with the context that reports need.
 *
 * @param originUs the report's time 0 on the history's clock
 */
record RequestSample(Operation operation, NodeAges ages, long originUs) {
  private static final int MAX_LISTED_ATTEMPTS = 6;

  String getEntryNode() {
    return operation.getFirstAttempt().node();
  }

  String getOwner() {
    Reply reply = operation.attempts().getLast().reply();
    return reply == null ? "" : reply.owner();
  }

  String classifyEntryAge() {
    return getEntryNode().isEmpty()
        ? ""
        : ages.classifyAge(getEntryNode(), operation.getFirstAttempt().startUs());
  }

  String classifyOwnerAge() {
    return getOwner().isEmpty()
        ? ""
        : ages.classifyAge(getOwner(), operation.attempts().getLast().endUs());
  }

  SlowRequest toSlowRequest() {
    Reply reply = operation.attempts().getLast().reply();
    return new SlowRequest(
        (operation.scheduledUs() - originUs) / 1e6,
        operation.getLatencyUs() / 1e3,
        operation.cell(),
        operation.method(),
        getOwner(),
        ages.findAgeSeconds(getOwner(), operation.attempts().getLast().endUs()),
        ages.findAgeSeconds(getEntryNode(), operation.getFirstAttempt().startUs()),
        reply != null && reply.handoff(),
        operation.attempts().stream()
            .limit(MAX_LISTED_ATTEMPTS)
            .map(attempt -> attempt.node() + ": " + attempt.describeOutcome())
            .toList(),
        operation.attempts().getLast().serverTiming());
  }
}
