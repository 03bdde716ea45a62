package io.cellfleet.bench.check;

import static java.util.Objects.requireNonNullElse;

import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A response that reveals a cell's version: an acknowledged write, a query or a rejection.
 *
 * @param startUs the earliest time at which it can have taken effect. For a write or a replay that
 *     is the start of the first attempt with its key that was not definitely refused.
 */
record Observation(Operation operation, AttemptRecord attempt, Reply reply, long startUs) {
  /** The cell's total order: each write precedes the reads of its version. */
  static final Comparator<Observation> VERSION_ORDER =
      Comparator.comparingLong(Observation::getVersion)
          .thenComparing(observation -> !observation.isWrite());

  Observation withStartUs(long newStartUs) {
    return new Observation(operation, attempt, reply, newStartUs);
  }

  boolean isWrite() {
    return operation.key() != null && attempt.status() == 200;
  }

  boolean hasSameResult(Observation other) {
    return getVersion() == other.getVersion() && Objects.equals(getOutput(), other.getOutput());
  }

  boolean isReadBack() {
    return operation.origin() == Operation.Origin.READ_BACK;
  }

  long getVersion() {
    return reply.version();
  }

  long getEndUs() {
    return attempt.endUs();
  }

  /** Returns the body, or the error code of a rejection as a JSON string. */
  @Nullable JsonNode getOutput() {
    return attempt.status() == 409
        ? Json.MAPPER.stringNode(requireNonNullElse(attempt.code(), ""))
        : reply.output();
  }

  @Override
  public String toString() {
    return "%s%s (%sversion=%d generation=%d owner=%s entry=%s time=%.6f..%.6f s)"
        .formatted(
            operation.method(),
            operation.input(),
            operation.key() == null ? "" : "key=" + operation.key() + " ",
            reply.version(),
            reply.generation(),
            reply.owner(),
            attempt.node(),
            startUs / 1e6,
            getEndUs() / 1e6);
  }
}
