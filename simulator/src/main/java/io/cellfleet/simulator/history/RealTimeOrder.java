package io.cellfleet.simulator.history;

import io.cellfleet.core.proto.CellResponse;
import java.util.HashMap;
import java.util.Map;

/**
 * A reply reflects every version that any client saw before its attempt started, or, if it is a
 * replay, before the first attempt of its operation. A write is ordered after those versions.
 */
final class RealTimeOrder implements HistoryInvariant {
  private final Map<Integer, Attempt> firstAttempts = new HashMap<>();

  @Override
  public void recordAttempt(Attempt attempt) {
    firstAttempts.putIfAbsent(attempt.operation().id(), attempt);
  }

  @Override
  public void checkResponse(Attempt attempt, CellResponse response) {
    Attempt origin =
        response.getReply().getReplayed() && attempt.operation().kind() != Operation.Kind.QUERY
            ? firstAttempts.getOrDefault(attempt.operation().id(), attempt)
            : attempt;
    long minVersion =
        origin.priorVersion() + (attempt.operation().isAcknowledgedBy(response) ? 1 : 0);
    if (response.hasReply() && response.getReply().getVersion() < minVersion) {
      throw new InvariantViolation(
          getClass(),
          "stale reply",
          "%s version=%d, expected at least %d"
              .formatted(attempt, response.getReply().getVersion(), minVersion));
    }
  }
}
