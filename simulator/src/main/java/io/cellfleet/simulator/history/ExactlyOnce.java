package io.cellfleet.simulator.history;

import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellResponse;
import java.util.HashMap;
import java.util.Map;

/**
 * A command commits at most once, and not at all if it got a reply without a write. All its replies
 * are equal, and all but one are marked as replays.
 */
final class ExactlyOnce implements HistoryInvariant {
  private final Map<Integer, Long> versionsByOperation = new HashMap<>();

  /** A reply of each answered command: the one that is no replay, if a client has seen it. */
  private final Map<Integer, CellReply> repliesByOperation = new HashMap<>();

  @Override
  public void checkCommit(long version, TestCell.Execution execution) {
    // The reply of a write reveals its commit, and so is recorded after it.
    if (repliesByOperation.containsKey(execution.operation().id())) {
      throw new InvariantViolation(
          getClass(),
          "an operation was applied after its reply",
          execution.operation() + " version=" + version);
    }
    Long firstVersion = versionsByOperation.put(execution.operation().id(), version);
    if (firstVersion != null) {
      throw new InvariantViolation(
          getClass(),
          "an operation was applied twice",
          "%s at version=%d and version=%d"
              .formatted(execution.operation(), firstVersion, version));
    }
  }

  @Override
  public void checkResponse(Attempt attempt, CellResponse response) {
    Long commitVersion = versionsByOperation.get(attempt.operation().id());
    long version = response.getReply().getVersion();

    boolean consistent =
        attempt.operation().isAcknowledgedBy(response)
            ? commitVersion != null && commitVersion == version
            : commitVersion == null;
    if (response.hasReply() && !consistent) {
      throw new InvariantViolation(
          getClass(),
          "a reply is not that of the operation's commit",
          "%s version=%d commitVersion=%s".formatted(attempt, version, commitVersion));
    }
    if (response.hasReply() && attempt.operation().kind() != Operation.Kind.QUERY) {
      checkRepeat(attempt, response.getReply());
    }
  }

  private void checkRepeat(Attempt attempt, CellReply reply) {
    CellReply other = repliesByOperation.get(attempt.operation().id());
    if (other == null || !reply.getReplayed()) {
      repliesByOperation.put(attempt.operation().id(), reply);
    }
    if (other != null
        && (reply.getVersion() != other.getVersion()
            || reply.getRejected() != other.getRejected()
            || !reply.getBody().equals(other.getBody())
            || !(reply.getReplayed() || other.getReplayed()))) {
      throw new InvariantViolation(
          getClass(),
          "a command has two replies, and neither replays the other",
          "%s version=%d otherVersion=%d"
              .formatted(attempt, reply.getVersion(), other.getVersion()));
    }
  }
}
