package io.cellfleet.executor;

import java.time.Duration;

/**
 * The resources that cell code may use.
 *
 * @param runTimeout how long one invocation may run, excluding pauses of the process
 * @param queueTimeout how long one invocation may wait for a worker, likewise, or for the {@link
 *     ResultBudget}
 * @param quarantineDuration how long a cell is refused after it exceeded a limit
 * @param maxAllocatedBytes how much one invocation may allocate, garbage included, apart from the
 *     runtime's garbage in reads and writes of state
 * @param maxPendingCount how many invocations may be queued or running
 */
record ExecutionLimits(
    Duration runTimeout,
    Duration queueTimeout,
    Duration quarantineDuration,
    long maxAllocatedBytes,
    int maxPendingCount) {
  /** The two timeouts together stay below the 10 s request deadline. */
  static final ExecutionLimits DEFAULT =
      new ExecutionLimits(
          Duration.ofSeconds(3),
          Duration.ofSeconds(4),
          Duration.ofSeconds(30),
          ProcessMemory.MAX_CALL_ALLOCATION_BYTES,
          32_768);
}
