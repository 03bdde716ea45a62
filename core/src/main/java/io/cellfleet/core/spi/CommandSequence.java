package io.cellfleet.core.spi;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import java.util.List;
import java.util.Map;

/**
 * Consecutive commands of one cell, and the core's work before and after the cell code of each.
 *
 * <p>One worker at a time calls the methods, for a prefix of the commands and in their order.
 */
public interface CommandSequence {
  /** Stands for the result of a command that {@link #trySkipCommand} has finished. */
  ExecutionResult SKIPPED = new ExecutionResult.Returned(ByteString.EMPTY, Map.of());

  /** Returns at least one command. Thread-safe. */
  List<CellRequest> getCommands();

  /** Returns the state that the finished commands leave. */
  StateSnapshot getState();

  /** Finishes the next command and returns true if it needs no cell code, as a repeat does. */
  boolean trySkipCommand();

  /** Finishes the next command with {@code result}, and returns whether a further one may run. */
  boolean finishCommand(ExecutionResult result);
}
