package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads and writes the object {@code backup-request}, which changes only by conditional write. */
public record BackupRequestStore(TaskScope scope, Bucket bucket) {
  /** Anyone may revoke a request that has been unchanged for this long. */
  static final Duration TTL = Duration.ofSeconds(15);

  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

  static final String KEY = "backup-request";

  /** Fails with {@link BackupException} if the bucket is the target of an unfinished backup. */
  public CompletableFuture<Void> checkCopyComplete() {
    return findIntactRequest()
        .thenAccept(found -> {
          if (found.isPresent() && found.get().value().getIncompleteCopy()) {
            throw new BackupException(
                "The bucket holds an incomplete backup, which is still running or was interrupted");
          }
        });
  }

  public CompletableFuture<Optional<Versioned<BackupRequest>>> findRequest() {
    return bucket.find(KEY, BackupRequest.parser(), Priority.OWNERSHIP);
  }

  /**
   * Like {@link #findRequest}, but treats a damaged request as absent, and so as revoked. That is
   * safe because the backup's next conditional write of it fails too.
   */
  CompletableFuture<Optional<Versioned<BackupRequest>>> findIntactRequest() {
    return CorruptObjectException.recoverWith(
        findRequest(), _ -> completedFuture(Optional.empty()));
  }

  CompletableFuture<CasResult<BackupRequest>> writeRequest(
      BackupRequest.Builder request, @Nullable String expectedEtag) {
    return bucket.compareAndSet(
        KEY,
        expectedEtag,
        request.setWriteId(scope.getRandom().nextLong()).build(),
        BackupRequest.parser(),
        Priority.OWNERSHIP);
  }
}
