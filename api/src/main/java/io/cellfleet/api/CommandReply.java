package io.cellfleet.api;

import java.util.Objects;

/**
 * The return type of a command or handler that can postpone its result {@code R} with {@link
 * CellContext#deferReply}. Clients receive only {@code R}.
 */
public interface CommandReply<R> {
  /** A reply whose result is known. */
  record Completed<R>(R result) implements CommandReply<R> {
    public Completed {
      Objects.requireNonNull(result, "result");
    }
  }

  /** Returns the reply that sends {@code result} once the current method has committed. */
  static <R> CommandReply<R> of(R result) {
    return new Completed<>(result);
  }
}
