package io.cellfleet.api;

import java.util.Optional;

/** Describes one attempt of a {@link Task}. Thread-safe. */
public interface TaskContext {
  /**
   * Returns 32 hexadecimal digits that differ for each scheduled task, and are equal in all its
   * attempts, also if a restore makes a handler schedule it again. Pass them to the external
   * system, so that it applies the task once.
   */
  String getIdempotencyKey();

  /** Returns the number of this attempt, from 1. A crash or a deploy can skip numbers. */
  int getAttemptNumber();

  /** Returns the id of the cell that has scheduled the task. */
  String getCellId();

  /** Like {@link CellContext#getConfig}. */
  String getConfig(String name);

  /** Like {@link CellContext#findConfig}. */
  Optional<String> findConfig(String name);

  /** Returns the W3C {@code traceparent} of this attempt's span, if the attempt is traced. */
  Optional<String> findTraceParent();
}
