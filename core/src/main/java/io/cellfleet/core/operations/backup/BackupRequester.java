package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Publishes and renews the request of one attempt to back up a fleet.
 *
 * <p>Invariant: each write is conditional on this instance's previous one, so its success proves
 * that the previous step was in force without interruption.
 */
final class BackupRequester {
  private final TaskScope scope;
  private final BackupRequestStore requests;
  private final WeightedSemaphore writes = new WeightedSemaphore(1);

  /** Null before the first step and after the withdrawal. */
  private @Nullable Versioned<BackupRequest> published;

  BackupRequester(TaskScope scope, Bucket bucket) {
    this.scope = scope;
    this.requests = new BackupRequestStore(scope, bucket);
  }

  /** Publishes the first step, in which nodes retain layers and poll often. Returns its id. */
  CompletableFuture<Long> announceBackup() {
    return requests
        .findRequest()
        .thenCompose(found -> {
          published = found.orElse(null);
          return found.isPresent() && found.get().value().getStepId() != 0
              ? awaitAbandonment(found.get())
              : completedFuture(null);
        })
        .thenCompose(_ -> startStep(/* messagesPaused= */ false))
        .thenApply(stepId -> {
          scheduleRenewal();
          return stepId;
        });
  }

  /** Returns the id of the new step. Fails if the previous one has been revoked. */
  CompletableFuture<Long> startStep(boolean messagesPaused) {
    long stepId = scope.getRandom().nextLong() | 1;
    return writes
        .submit(
            1,
            () ->
                writeRequest(
                    BackupRequest.newBuilder().setStepId(stepId).setMessagesPaused(messagesPaused)))
        .thenApply(applied -> {
          if (!applied) {
            throw new BackupException.Retryable(
                "A node or another backup has revoked this backup's request");
          }
          return stepId;
        });
  }

  CompletableFuture<Void> withdrawRequest() {
    return writes.submit(
        1,
        () ->
            published == null
                ? completedFuture(null)
                : writeRequest(BackupRequest.newBuilder()).thenRun(() -> published = null));
  }

  private CompletableFuture<Void> awaitAbandonment(Versioned<BackupRequest> other) {
    published = null;
    return scope
        .sleep(BackupRequestStore.TTL)
        .thenCompose(_ -> requests.findRequest())
        .thenAccept(found -> {
          if (found.isPresent()
              && found.get().value().getStepId() != 0
              && !found.get().equals(other)) {
            throw new BackupException("Another backup of this fleet is running");
          }
          published = found.orElse(null);
        });
  }

  /** A renewal that fails is not repeated, and the next step reports the cause. */
  private void scheduleRenewal() {
    var _ =
        scope
            .sleep(BackupRequestStore.RENEWAL_INTERVAL)
            .thenCompose(_ ->
                writes.submit(
                    1,
                    () ->
                        published == null
                            ? completedFuture(false)
                            : writeRequest(published.value().toBuilder())))
            .thenAccept(applied -> {
              if (applied) {
                scheduleRenewal();
              }
            });
  }

  private CompletableFuture<Boolean> writeRequest(BackupRequest.Builder request) {
    return requests
        .writeRequest(request, published == null ? null : published.etag())
        .thenApply(result -> {
          if (result instanceof CasResult.Conflict<BackupRequest>) {
            return false;
          }
          published = result.current();
          return true;
        });
  }
}
