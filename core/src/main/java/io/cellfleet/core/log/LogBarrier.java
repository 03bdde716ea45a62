package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.storage.lease.BucketBarrier;
import io.cellfleet.core.storage.lease.OwnershipCheck;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms ownership without a clock, by a barrier that the log's writer checks for all its clients
 * at once. If the writer refuses or is slow, a GET of the lease does it instead.
 */
public final class LogBarrier implements OwnershipCheck {
  /**
   * The minimum wait for the barrier before {@code fallback} reads the lease. A GET that started
   * earlier would rarely complete before the barrier.
   */
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(120);

  private final TaskScope scope;
  private final CommitLog commitLog;
  private final BucketBarrier fallback;
  private long latestBatchNumber;
  private CompletableFuture<Void> latestConfirmation = completedFuture(null);

  public LogBarrier(TaskScope scope, CommitLog commitLog, BucketBarrier fallback) {
    this.scope = scope;
    this.commitLog = commitLog;
    this.fallback = fallback;
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    if (latestBatchNumber < commitLog.getNextBatchNumber()) {
      latestBatchNumber = commitLog.getNextBatchNumber();
      latestConfirmation = awaitBarrier(commitLog.appendBarrier());
    }
    return latestConfirmation;
  }

  private CompletableFuture<Void> awaitBarrier(CompletableFuture<Boolean> barrier) {
    var confirmation = new CompletableFuture<Void>();
    scope.spawn(
        barrier.thenAccept(durable -> {
          if (durable) {
            confirmation.complete(null);
          }
        }));
    // A barrier without records is sent only once, so it needs a timeout.
    Duration timeout = Comparators.max(MIN_TIMEOUT, commitLog.getHedgeDelay());
    scope.spawn(
        scope
            .limitWait(barrier, timeout, false)
            .thenCompose(durable -> durable ? completedFuture(null) : fallback.confirmOwnership())
            .thenRun(() -> confirmation.complete(null)));
    return confirmation;
  }
}
