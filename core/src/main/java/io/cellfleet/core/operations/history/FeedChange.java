package io.cellfleet.core.operations.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.state.ApplicationWrites;
import java.time.Instant;

/**
 * One command's writes to the state of a cell's code, or that whole state in a snapshot.
 *
 * @param reset whether all earlier state of the cell is removed before the writes
 * @param run the writes, for {@link ApplicationWrites#listWrites}
 */
public record FeedChange(
    String type, String id, long version, Instant time, boolean reset, ByteString run) {
  private static final int OVERHEAD_BYTES = 128;

  /** Copies the writes, so that the result does not keep the chunk of {@code change} in memory. */
  static FeedChange of(CellChange change, long epoch, boolean reset) {
    return new FeedChange(
        change.getType(),
        change.getId(),
        change.getVersion(),
        Instant.ofEpochSecond(epoch),
        reset,
        UnsafeByteOperations.unsafeWrap(ApplicationWrites.extractRun(change).toByteArray()));
  }

  /** Returns about the size of this change in memory. */
  long countBytes() {
    return OVERHEAD_BYTES + type.length() + id.length() + (long) run.size();
  }
}
