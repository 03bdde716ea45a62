package io.cellfleet.core.spi;

import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the attempts of tasks, which may block on I/O, and bounds their number. Every method is
 * called, and every future completes, on the event loop.
 */
public interface TaskExecutor {
  /** The executor of an application without tasks. */
  TaskExecutor NONE = new TaskExecutor() {};

  /** The right to run one attempt. Its holder calls exactly one of the methods. */
  interface Permit {
    /**
     * Runs the attempt of {@code task} for the cell {@code cellId}, and interrupts it after {@code
     * timeout}. The future completes normally. The permit returns when the task's code has ended.
     */
    CompletableFuture<TaskResult> runAttempt(String cellId, StoredTask task, Duration timeout);

    /** Returns the permit unused. */
    void release();
  }

  default boolean hasAnyTask() {
    return false;
  }

  /** Returns whether the cell type {@code type} has a task with the stored name {@code method}. */
  default boolean hasTask(String type, String method) {
    return false;
  }

  /** Returns nothing if the node, or this method, has reached its limit of concurrent attempts. */
  default Optional<Permit> tryAcquirePermit(String type, String method) {
    return Optional.empty();
  }

  /** Interrupts every running attempt, and revokes the unused permits. */
  default void interruptAttempts() {}
}
