package io.cellfleet.core.cell.execution;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.lease.BucketBarrier;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets cell code read the time only after a round trip to the store that began after the attempt
 * arrived. A node whose clocks were suspended cannot otherwise know that its estimate is outdated.
 *
 * <p>An attempt first runs without a date. If it needs one, it ends without effect, leaves its
 * cell's queue and runs again after the round trip. That round trip also serves the attempts that
 * were waiting behind it. Attempts that need no date never wait for it.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class DateCheck {
  private final TaskScope scope;
  private final StoreClock clock;
  private final BucketBarrier barrier;

  /** In arrival order, which is also the order in which the barrier confirms them. */
  private final Queue<Runnable> retries = new ArrayDeque<>();

  /** Every attempt that arrived before this time has had a round trip, its own or another's. */
  private long checkedNanos;

  public DateCheck(TaskScope scope, StoreClock clock, BucketBarrier barrier) {
    this.scope = scope;
    this.clock = clock;
    this.barrier = barrier;
  }

  /** Returns the request for cell code. */
  CellRequest stampRequest(Invocation invocation) {
    return clock.stampRequest(
        invocation.request(), invocation.dateChecked() || invocation.arrivalNanos() < checkedNanos);
  }

  /**
   * Returns false if {@code result} is final. Otherwise passes {@code invocation} to {@code retry}
   * after the round trip, with {@link Invocation#dateChecked} set.
   */
  boolean tryDefer(Invocation invocation, ExecutionResult result, Consumer<Invocation> retry) {
    if (invocation.dateChecked() || !needsCheck(result)) {
      return false;
    }
    invocation.timer().startStage(Stage.READ_CHECK);
    retries.add(() -> retry.accept(invocation.withDateChecked()));
    long startNanos = scope.readNanos();
    scope.spawn(
        barrier
            .confirmOwnership()
            .thenRun(() -> {
              checkedNanos = Math.max(checkedNanos, startNanos);
              retries.remove().run();
            }));
    return true;
  }

  /**
   * Returns whether {@code result} requires a second run after the round trip. That includes {@code
   * message_out_of_order}: the sender's previous message may be waiting in {@code retries}, and
   * deferring this one too restores their order.
   */
  private static boolean needsCheck(ExecutionResult result) {
    return result instanceof ExecutionResult.Failed(CellError error)
        && (error.getCode().equals(CellErrors.TIME_UNAVAILABLE_CODE)
            || error.getCode().equals(CellErrors.MESSAGE_OUT_OF_ORDER_CODE));
  }
}
