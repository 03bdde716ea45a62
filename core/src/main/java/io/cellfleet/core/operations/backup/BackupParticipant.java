package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cell.execution.MessageGate;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A node's side of a backup: polls the request, complies, and confirms that in the lease.
 *
 * <p>Invariant: messages resume only after the bucket's request has ceased to pause them. The node
 * therefore revokes an abandoned request by conditional write, which a slow backup cannot miss. The
 * node's event loop owns each instance.
 */
final class BackupParticipant {
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration ACTIVE_POLL_INTERVAL = Duration.ofMillis(500);

  private final TaskScope scope;
  private final BackupRequestStore requests;
  private final LeaseKeeper lease;
  private final MessageGate messageGate;
  private final DeletionQueue deletions;
  private BackupRequest request = BackupRequest.getDefaultInstance();
  private long changeNanos;

  BackupParticipant(
      TaskScope scope,
      Bucket bucket,
      LeaseKeeper lease,
      MessageGate messageGate,
      DeletionQueue deletions) {
    this.scope = scope;
    this.requests = new BackupRequestStore(scope, bucket);
    this.lease = lease;
    this.messageGate = messageGate;
    this.deletions = deletions;
  }

  /**
   * Starts polling. The incarnation's marker under {@code members/} must already exist, so that
   * either a backup lists this incarnation, or the first poll sees that backup's request.
   */
  void startTimers() {
    scope.spawn(
        pollRequest()
            .thenRun(() ->
                scope.repeatSequentially(
                    () -> request.getStepId() == 0 ? IDLE_POLL_INTERVAL : ACTIVE_POLL_INTERVAL,
                    this::pollRequest)));
  }

  private CompletableFuture<Void> pollRequest() {
    return requests
        .findIntactRequest()
        .thenCompose(found -> {
          applyRequest(found.map(Versioned::value).orElse(BackupRequest.getDefaultInstance()));
          return request.getStepId() != 0 && scope.hasElapsed(changeNanos, BackupRequestStore.TTL)
              ? Futures.discardResult(
                  requests.writeRequest(BackupRequest.newBuilder(), found.orElseThrow().etag()))
              : completedFuture(null);
        });
  }

  private void applyRequest(BackupRequest current) {
    boolean newStep = current.getStepId() != request.getStepId();
    if (!current.equals(request)) {
      request = current;
      changeNanos = scope.readNanos();
    }
    deletions.setRetainingLayers(current.getStepId() != 0);
    if (current.getMessagesPaused()) {
      messageGate.close();
    } else {
      messageGate.open();
    }
    if (newStep && current.getStepId() != 0) {
      scope.spawn(lease.updateLeaseNow(draft -> draft.setBackupStepId(current.getStepId())));
    }
  }
}
