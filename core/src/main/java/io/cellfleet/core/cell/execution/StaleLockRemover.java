package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.state.RestoreSteps;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Unlocks a cell whose restore has ended, when the lock refuses a request. Such a lock remains
 * after an abort, after a run that stopped while it unlocked, and after a delayed lock step.
 *
 * <p>Invariant: it removes only locks up to an {@code ended_number} that it has read from the
 * bucket. That number never decreases, so an outdated one only keeps a cell locked.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class StaleLockRemover {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  /** No client can send this key, because it contains a zero byte. */
  private static final String IDEMPOTENCY_KEY = "\0unlock";

  private final TaskScope scope;
  private final RestoreRecordStore records;
  private final Function<ForwardRequest, CompletableFuture<ForwardResponse>> attemptRunner;

  /** All refused requests share one read at a time. */
  private CompletableFuture<Long> latestRead = completedFuture(0L);

  private long endedNumber;

  StaleLockRemover(
      TaskScope scope,
      RestoreRecordStore records,
      Function<ForwardRequest, CompletableFuture<ForwardResponse>> attemptRunner) {
    this.scope = scope;
    this.records = records;
    this.attemptRunner = attemptRunner;
  }

  static boolean isRefusedByLock(ForwardResponse response) {
    return response
        .getResponse()
        .getError()
        .getCode()
        .equals(RestoreSteps.CELL_RESTORING.getCode());
  }

  /**
   * Runs {@code attempt}, which a lock has refused, once more after removing the lock if it is
   * stale.
   */
  CompletableFuture<ForwardResponse> repeatAttempt(ForwardRequest attempt) {
    if (latestRead.isDone()) {
      // A damaged record keeps the cells locked. Every run of restore, backup or doctor reports it.
      latestRead =
          CorruptObjectException.recoverWith(
              records.readRecord().thenApply(RestoreRecord::getEndedNumber),
              _ -> completedFuture(0L));
    }
    return scope
        .limitWait(latestRead, READ_TIMEOUT, 0L)
        .thenCompose(number -> {
          endedNumber = Math.max(endedNumber, number);
          return attemptRunner.apply(buildUnlock(attempt));
        })
        .thenCompose(_ -> attemptRunner.apply(attempt));
  }

  private ForwardRequest buildUnlock(ForwardRequest attempt) {
    return attempt.toBuilder()
        .setRequest(
            CellRequest.newBuilder()
                .setType(attempt.getRequest().getType())
                .setId(attempt.getRequest().getId())
                .setCommand(true)
                .setIdempotencyKey(IDEMPOTENCY_KEY)
                .setRestoreStep(
                    RestoreStep.newBuilder()
                        .setNumber(endedNumber)
                        .setPhase(RestorePhase.RESTORE_UNLOCKED)))
        .build();
  }
}
