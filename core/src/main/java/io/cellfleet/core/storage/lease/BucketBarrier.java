package io.cellfleet.core.storage.lease;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.CoalescingTask;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.Watermark;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Confirms ownership without a clock or a peer: a GET finds this incarnation's lease unfenced.
 *
 * <p>Invariant: a caller is released only by a GET that started after its call. No successor can
 * have acknowledged a write before that GET, because claiming a shard requires a fenced lease. GETs
 * overlap, and each one also releases the callers of all earlier ones.
 */
public final class BucketBarrier implements OwnershipCheck {
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(25);

  /** A fleet of any size then makes at most 2,500 GETs per second, below half of S3's limit. */
  private static final Duration CHECK_INTERVAL_PER_NODE = Duration.ofNanos(400_000);

  private static final int MAX_IN_FLIGHT = 6;

  private final TaskScope scope;
  private final LeaseStore leases;
  private final LeaseKeeper lease;
  private final Counters counters;
  private final CoalescingTask checkTask;
  private final Watermark confirmedChecks = new Watermark();
  private long startedCount;
  private int inFlightCount;

  public BucketBarrier(
      TaskScope scope,
      LeaseStore leases,
      LeaseKeeper lease,
      IntSupplier peerCount,
      Counters counters) {
    this.scope = scope;
    this.leases = leases;
    this.lease = lease;
    this.counters = counters;
    this.checkTask =
        new CoalescingTask(
            scope,
            () ->
                Comparators.max(
                    MIN_CHECK_INTERVAL,
                    CHECK_INTERVAL_PER_NODE.multipliedBy(1L + peerCount.getAsInt())),
            this::startCheck);
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    checkTask.requestRun();
    return confirmedChecks.awaitValue(startedCount + 1);
  }

  private void startCheck() {
    if (inFlightCount >= MAX_IN_FLIGHT) {
      checkTask.requestRun();
      return;
    }
    long checkNumber = ++startedCount;
    inFlightCount++;
    counters.increment(Counters.Event.BARRIER_READS);
    CompletableFuture<Void> check =
        leases
            .readLease(lease.getIncarnation(), Priority.COMMIT)
            .thenCompose(current -> lease.verifyIfExpired(current).thenApply(_ -> current))
            .thenAccept(current -> {
              if (current.value().getState() == LeaseState.LIVE) {
                confirmedChecks.advanceTo(checkNumber);
              } else {
                lease.handleFenced(current.value());
              }
            });
    // The next renewal either repairs a damaged lease or ends the incarnation.
    scope.spawn(
        CorruptObjectException.handleWith(check, _ -> checkTask.requestRun())
            .thenRun(() -> inFlightCount--));
  }
}
