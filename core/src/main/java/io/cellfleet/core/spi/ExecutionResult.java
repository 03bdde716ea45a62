package io.cellfleet.core.spi;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import java.util.Map;
import java.util.Optional;

/** The outcome of {@link CellExecutor#execute}. */
public sealed interface ExecutionResult {
  /** Returns the writes that take effect if this result does. */
  default Map<ByteString, Optional<ByteString>> mutations() {
    return Map.of();
  }

  /** A result that cell code chose, and that a repeat of its command therefore gets again. */
  sealed interface Answered extends ExecutionResult {
    ByteString body();
  }

  /**
   * Returns whether encoding and applying {@link #mutations} is too much work for the event loop.
   */
  default boolean isLarge() {
    long remainingBytes = 256 << 10;
    for (var mutation : mutations().entrySet()) {
      // Each key can cost the copy of a page.
      remainingBytes -= (2 << 10) + mutation.getValue().orElse(ByteString.EMPTY).size();
      if (remainingBytes < 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * The method returned.
   *
   * @param mutations the written keys, in any order; an empty value deletes its key
   */
  record Returned(ByteString body, Map<ByteString, Optional<ByteString>> mutations)
      implements Answered {}

  /** The method rejected the request. {@code body} is the complete problem document. */
  record Rejected(ByteString body) implements Answered {}

  /**
   * A handler rejected its alarm or message. No executor returns this.
   *
   * @param body the outcome of a call, and otherwise empty
   * @param mutations only the writes that consume the alarm or message
   */
  record HandlerRejected(ByteString body, Map<ByteString, Optional<ByteString>> mutations)
      implements Answered {
    public HandlerRejected(Map<ByteString, Optional<ByteString>> mutations) {
      this(ByteString.EMPTY, mutations);
    }
  }

  /** The argument is invalid, or the method is unknown, threw or timed out. */
  record Failed(CellError error) implements ExecutionResult {}
}
