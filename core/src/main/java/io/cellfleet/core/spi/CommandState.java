package io.cellfleet.core.spi;

/** The state before a command, from which an executor derives the state before the next one. */
public interface CommandState extends StateSnapshot {
  /** Returns the state that a command with {@code result} leaves behind. */
  CommandState applyResult(ExecutionResult result);
}
