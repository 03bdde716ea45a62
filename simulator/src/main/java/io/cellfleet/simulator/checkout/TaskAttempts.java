package io.cellfleet.simulator.checkout;

import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.Map;
import java.util.Set;

/**
 * The provider that all tasks call. Each attempt of a task has a number of its own, and without
 * faults none overlaps another. Each key belongs to a command that has committed.
 */
public final class TaskAttempts {
  /** An attempt occupies the provider until {@code endNanos}. */
  static final class Attempt {
    long endNanos;

    private Attempt(long endNanos) {
      this.endNanos = endNanos;
    }
  }

  private final World world;
  private final boolean faultFree;
  private final Table<String, Integer, Attempt> attemptsByKeyAndNumber = TreeBasedTable.create();

  /** Whether a restore may have rewound attempt numbers and removed orders. */
  private boolean rewound;

  public TaskAttempts(World world, boolean faultFree) {
    this.world = world;
    this.faultFree = faultFree;
  }

  /** Returns the executor of the node that runs on {@code loop}. */
  public TaskExecutor createExecutor(EventLoop loop) {
    return new SimulatedTaskExecutor(world, loop, this);
  }

  void allowRewind() {
    rewound = true;
  }

  Attempt recordAttempt(StoredTask task, long durationNanos) {
    long nowNanos = world.queue().getNowNanos();
    Map<Integer, Attempt> earlier = attemptsByKeyAndNumber.row(task.getIdempotencyKey());
    if (!rewound) {
      require(!earlier.containsKey(task.getAttemptNumber()), "an attempt number is repeated", task);
      require(task.getAttemptNumber() <= task.getMaxAttempts(), "too many attempts", task);
      require(
          !faultFree || earlier.values().stream().allMatch(other -> other.endNanos <= nowNanos),
          "attempts overlap",
          task);
    }
    var attempt = new Attempt(nowNanos + durationNanos);
    earlier.put(task.getAttemptNumber(), attempt);
    world.trace().addToCounter("task attempts", 1);
    return attempt;
  }

  boolean hasAttempt(String taskKey) {
    return attemptsByKeyAndNumber.containsRow(taskKey);
  }

  /** {@code committedKeys} are those of the tasks that the final state has scheduled. */
  void checkKeys(Set<String> committedKeys) {
    Set<String> unknown = Sets.difference(attemptsByKeyAndNumber.rowKeySet(), committedKeys);
    if (!rewound && !unknown.isEmpty()) {
      throw new InvariantViolation(
          TaskAttempts.class, "a task of an uncommitted command has run", "keys=" + unknown);
    }
  }

  /**
   * Throws in an event of its own, because the core would report an exception of its executor as
   * its own.
   */
  private void require(boolean condition, String problem, StoredTask task) {
    if (!condition) {
      world
          .queue()
          .schedule(
              0,
              () -> {
                throw new InvariantViolation(TaskAttempts.class, problem, task.toString());
              });
    }
  }
}
