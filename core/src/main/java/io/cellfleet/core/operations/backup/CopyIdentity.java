package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.concurrent.CompletableFuture;

/**
 * Distinguishes the successive backups in one prefix.
 *
 * <p>Invariant: a backup rewrites the root ownership record, with a random write id, while the
 * prefix is marked as incomplete. So all objects that are read between {@link #readIdentity} and a
 * successful {@link #checkUnchanged} belong to one copy.
 *
 * @param rootEtag empty if the prefix is no backup, or a node has started on it
 */
public record CopyIdentity(String rootEtag) {
  /** The node id in the only lease of a backup. */
  static final String NODE_ID = LeaseStore.BACKUP_NODE_ID;

  private static final Priority PRIORITY = Priority.OWNERSHIP;

  /** Fails with {@link BackupException} if {@code bucket} is the target of an unfinished backup. */
  public static CompletableFuture<CopyIdentity> readIdentity(TaskScope scope, Bucket bucket) {
    var requests = new BackupRequestStore(scope, bucket);
    return requests
        .findIntactRequest()
        .thenCompose(mark ->
            mark.isPresent()
                ? new LeaseStore(scope, bucket).hasOnlyBackupLease()
                : completedFuture(false))
        .thenCompose(isBackup -> isBackup ? readRootEtag(bucket) : completedFuture(""))
        .thenCompose(etag -> requests.checkCopyComplete().thenApply(_ -> new CopyIdentity(etag)));
  }

  /** Fails with {@link BackupException} if a backup has begun to replace this copy. */
  public CompletableFuture<Void> checkUnchanged(TaskScope scope, Bucket bucket) {
    if (rootEtag.isEmpty()) {
      return completedFuture(null);
    }
    return new BackupRequestStore(scope, bucket)
        .checkCopyComplete()
        .thenCompose(_ -> readRootEtag(bucket))
        .thenAccept(etag ->
            CopyTarget.checkCondition(
                etag.equals(rootEtag),
                "The backup was replaced or changed while this command was reading it"));
  }

  /** Returns an empty ETag for a damaged record, which the caller's own read then reports. */
  private static CompletableFuture<String> readRootEtag(Bucket bucket) {
    return CorruptObjectException.recoverWith(
        bucket
            .read(OwnershipStore.getKey(ShardId.ROOT), OwnershipRecord.parser(), PRIORITY)
            .thenApply(Versioned::etag),
        _ -> completedFuture(""));
  }
}
