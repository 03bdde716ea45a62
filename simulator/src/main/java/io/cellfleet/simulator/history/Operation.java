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
 * @param expectedVersion the version in the {@code If-Match} of a {@link Kind#VERSIONED_WRITE}
 */
public record Operation(
    int id,
    CellName cell,
    Kind kind,
    String idempotencyKey,
    Map<ByteString, Optional<ByteString>> mutations,
    long startNanos,
    long expectedVersion) {
  /** The behavior of the test cell. */
  public enum Kind {
    QUERY,
    WRITE,
    /** Writes or rejects, depending on the state. */
    CONDITIONAL_WRITE,
    /** Writes, or has a temporary failure that must not be recorded, depending on the state. */
    FALLIBLE_WRITE,
    /** Writes or throws, depending on the state. */
    THROWING_WRITE,
    /** A write with a precondition on the cell's version. */
    VERSIONED_WRITE,
    /** A command that writes nothing. */
    EMPTY_COMMAND,
    /** A command whose cell code throws. */
    FAILING_COMMAND,
    /** A write that exceeds the size limit of a cell. */
    OVERSIZED_WRITE,
    /** A write with the idempotency key of a different command whose outcome was recorded. */
    KEY_REUSE
  }

  public Operation(
      int id,
      CellName cell,
      Kind kind,
      String idempotencyKey,
      Map<ByteString, Optional<ByteString>> mutations,
      long startNanos) {
    this(id, cell, kind, idempotencyKey, mutations, startNanos, /* expectedVersion= */ 0);
  }

  /** Returns this write with the precondition that the cell has {@code version}. */
  public Operation withExpectedVersion(long version) {
    return new Operation(
        id, cell, Kind.VERSIONED_WRITE, idempotencyKey, mutations, startNanos, version);
  }

  public CellRequest toRequest() {
    CellRequest.Builder request = CellRequest.newBuilder();
    if (kind == Kind.VERSIONED_WRITE) {
      request.getPreconditionBuilder().getIfMatchBuilder().addVersions(expectedVersion);
    }
    return request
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
    boolean mayWrite =
        switch (kind) {
          case WRITE, CONDITIONAL_WRITE, FALLIBLE_WRITE, THROWING_WRITE, VERSIONED_WRITE -> true;
          default -> false;
        };
    return mayWrite && response.hasReply() && !response.getReply().getRejected();
  }

  @Override
  public String toString() {
    return "operation=%d %s cell=%s key=%s".formatted(id, kind, cell, idempotencyKey);
  }
}
