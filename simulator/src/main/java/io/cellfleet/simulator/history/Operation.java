package io.cellfleet.simulator.history;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import java.util.Map;
import java.util.Optional;

/**
 * One client operation, which may be attempted several times.
 *
 * @param id unique within a simulation
 * @param idempotencyKey empty if the client sends none
 * @param mutations the changes to the state if the operation writes; an empty value deletes its key
 */
public record Operation(
    int id,
    CellName cell,
    Kind kind,
    String idempotencyKey,
    Map<ByteString, Optional<ByteString>> mutations,
    long startNanos) {
  /** The behavior of the test cell. */
  public enum Kind {
    QUERY,
    WRITE,
    /** Writes or rejects, depending on the state. */
    CONDITIONAL_WRITE,
    /** Writes or throws, depending on the state. Unlike a rejection, a failure is not recorded. */
    FALLIBLE_WRITE,
    /** A command that writes nothing. */
    EMPTY_COMMAND,
    /** A command whose cell code throws. */
    FAILING_COMMAND,
    /** A write that exceeds the size limit of a cell. */
    OVERSIZED_WRITE,
    /** A write with the idempotency key of a different command that got a reply. */
    KEY_REUSE
  }

  public CellRequest toRequest() {
    return CellRequest.newBuilder()
        .setType(cell.type())
        .setId(cell.id())
        .setMethod(kind == Kind.QUERY ? "read" : "update")
        .setCommand(kind != Kind.QUERY)
        .setArgument(ByteString.copyFromUtf8(Integer.toString(id)))
        .setIdempotencyKey(idempotencyKey)
        .build();
  }

  /** Returns whether {@code response} states that this operation changed the cell. */
  public boolean isAcknowledgedBy(CellResponse response) {
    return (kind == Kind.WRITE || kind == Kind.CONDITIONAL_WRITE || kind == Kind.FALLIBLE_WRITE)
        && response.hasReply()
        && !response.getReply().getRejected();
  }

  @Override
  public String toString() {
    return "operation=%d %s cell=%s key=%s".formatted(id, kind, cell, idempotencyKey);
  }
}
