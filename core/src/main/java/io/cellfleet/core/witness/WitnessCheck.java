package io.cellfleet.core.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.CoalescingTask;
import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.async.Watermark;
import io.cellfleet.core.lease.BucketBarrier;
import io.cellfleet.core.lease.LeaseKeeper;
import io.cellfleet.core.lease.OwnershipCheck;
import io.cellfleet.core.membership.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms ownership in one network round trip, provided that one of two clocks is right.
 *
 * <p>Invariant: a caller is released only by a check that started after its call. One check serves
 * all waiting callers. It asks the witnesses, and the bucket as well if they refuse or are slow.
 */
public final class WitnessCheck implements OwnershipCheck {
  private static final Duration WITNESS_TIMEOUT = Duration.ofMillis(20);

  /**
   * Further callers wait for the next check, so checks get larger instead of more frequent under
   * load.
   */
  private static final int MAX_IN_FLIGHT = 2;

  private final TaskScope scope;
  private final LeaseKeeper lease;
  private final WitnessSelector selector;
  private final BucketBarrier barrier;
  private final Counters counters;
  private final CoalescingTask checkTask;
  private final Watermark confirmedChecks = new Watermark();
  private long requestedCount;
  private long startedCount;
  private int inFlightCount;

  public WitnessCheck(
      TaskScope scope,
      LeaseKeeper lease,
      WitnessSelector selector,
      BucketBarrier barrier,
      Counters counters) {
    this.scope = scope;
    this.lease = lease;
    this.selector = selector;
    this.barrier = barrier;
    this.counters = counters;
    this.checkTask = new CoalescingTask(scope, Duration.ZERO, this::startCheck);
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    requestedCount = startedCount + 1;
    checkTask.requestRun();
    return confirmedChecks.awaitValue(requestedCount);
  }

  private void startCheck() {
    if (requestedCount == startedCount || inFlightCount >= MAX_IN_FLIGHT) {
      return;
    }
    long checkNumber = ++startedCount;
    inFlightCount++;
    // A slow witness still counts, and usually answers long before the bucket does.
    CompletableFuture<Boolean> witnessed =
        askWitnesses()
            .thenApply(confirmed -> {
              if (confirmed) {
                confirmedChecks.advanceTo(checkNumber);
              }
              return confirmed;
            });
    scope.spawn(
        scope
            .limitWait(witnessed, WITNESS_TIMEOUT, false)
            .thenCompose(confirmed -> {
              inFlightCount--;
              startCheck();
              return confirmed ? completedFuture(null) : barrier.confirmOwnership();
            })
            .thenRun(() -> confirmedChecks.advanceTo(checkNumber)));
  }

  private CompletableFuture<Boolean> askWitnesses() {
    List<Member> witnesses = selector.getRequiredWitnesses();
    if (witnesses.isEmpty()
        || !lease.isRenewedWithin(WitnessService.GRANT_PERIOD)
        || !witnesses.getFirst().isReachable()) {
      return completedFuture(false);
    }
    counters.increment(Counters.Event.WITNESS_CHECKS);
    CompletableFuture<Boolean> confirmed = completedFuture(true);
    for (Member witness : witnesses) {
      confirmed = confirmed.thenCombine(selector.askWitness(witness), Boolean::logicalAnd);
    }
    return confirmed;
  }
}
