package io.cellfleet.core.operations.backup;

import static io.cellfleet.core.operations.backup.CopyTarget.checkCondition;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Versioned;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One backup's writes of the object {@code backup-request} in its target prefix.
 *
 * <p>Invariant: each write is conditional on the previous one, so it fails once another backup has
 * taken the prefix over. A deletion cannot be conditional. So the mark lists each key before it is
 * deleted, and no later copy uses a key that an interrupted backup has listed. The event loop owns
 * each instance.
 */
final class CopyMark {
  private static final String REPLACED_MESSAGE =
      "The copy in the target prefix was deleted or replaced during this backup";

  private final TaskScope scope;
  private final BackupRequestStore requests;
  private final String sourceName;
  private final String sourceFleetId;
  private final WeightedSemaphore writes = new WeightedSemaphore(1);

  /** The hashes of the keys that interrupted backups may still delete. */
  private final Set<Long> foreignDeletions = new LinkedHashSet<>();

  private BackupRequest value = BackupRequest.getDefaultInstance();

  /** Null while the prefix has no mark. */
  private @Nullable String etag;

  private boolean isRenewing;

  /** {@code sourceName} is empty unless the backup is incremental. The fleet id may be empty. */
  CopyMark(TaskScope scope, Bucket bucket, String sourceName, String sourceFleetId) {
    this.sourceFleetId = sourceFleetId;
    this.scope = scope;
    this.requests = new BackupRequestStore(scope, bucket);
    this.sourceName = sourceName;
  }

  boolean isCopyComplete() {
    return !value.getIncompleteCopy();
  }

  /** Returns whether an interrupted backup may still delete {@code key}. */
  boolean mayBeDeleted(String key) {
    return foreignDeletions.contains(hashKey(key));
  }

  /** Marks an empty prefix as incomplete. */
  CompletableFuture<Void> createMark() {
    value = BackupRequest.newBuilder().setIncompleteCopy(true).build();
    return acquireMark();
  }

  /** Reads the mark of an earlier copy, and fails if a backup still renews it. */
  CompletableFuture<Void> readEarlierMark() {
    long startNanos = scope.readNanos();
    return requests.findRequest().thenCompose(found -> adoptMark(found, startNanos));
  }

  /** Call after {@link #readEarlierMark}. An incremental backup then renews the mark. */
  CompletableFuture<Void> acquireMark() {
    boolean isIncremental = !sourceName.isEmpty();
    return writeMark(mark ->
            mark.setIncrementalSource(sourceName)
                .setSourceFleetId(sourceFleetId)
                .setCopyRunning(isIncremental))
        .thenRun(() -> {
          isRenewing = isIncremental;
          scheduleRenewal();
        });
  }

  /**
   * Marks the prefix as incomplete, and lists {@code deletedKeys}. Fails without a write if an
   * interrupted backup may still delete one of {@code requiredKeys}.
   */
  CompletableFuture<Void> beginReplacement(
      Collection<String> requiredKeys, Collection<String> deletedKeys) {
    for (String key : requiredKeys) {
      if (mayBeDeleted(key)) {
        throw new BackupException(
            ("This copy needs key=%s, which an interrupted backup of another time may still delete"
                    + " in the target prefix. Choose another prefix, or end that process and delete"
                    + " the copy")
                .formatted(key));
      }
    }
    Set<Long> deletions = new LinkedHashSet<>(foreignDeletions);
    deletedKeys.forEach(key -> deletions.add(hashKey(key)));
    return writeMark(mark ->
        mark.setIncompleteCopy(true).clearDeletedKeyHashes().addAllDeletedKeyHashes(deletions));
  }

  /** Fails unless the prefix still has this backup's mark. */
  CompletableFuture<Void> checkMark() {
    return writes.submit(
        1,
        () ->
            requests
                .findRequest()
                .thenAccept(found ->
                    checkCondition(
                        found.isPresent() && found.get().etag().equals(etag), REPLACED_MESSAGE)));
  }

  /** Marks the prefix as complete. No deletion of this backup may be in progress. */
  CompletableFuture<Void> markComplete() {
    isRenewing = false;
    return writeMark(mark ->
        mark.clearIncompleteCopy()
            .clearCopyRunning()
            .clearDeletedKeyHashes()
            .addAllDeletedKeyHashes(foreignDeletions));
  }

  /** Lets the next backup start without a wait. Never fails. */
  CompletableFuture<Void> releaseMark() {
    if (!isRenewing) {
      return completedFuture(null);
    }
    isRenewing = false;
    return writeMark(BackupRequest.Builder::clearCopyRunning).handle((_, _) -> null);
  }

  private CompletableFuture<Void> adoptMark(
      Optional<Versioned<BackupRequest>> found, long startNanos) {
    String earlierSource = found.map(mark -> mark.value().getIncrementalSource()).orElse("");
    checkCondition(
        !earlierSource.isEmpty(),
        "The target prefix contains objects, expected an empty one or an incremental backup");
    checkCondition(
        earlierSource.equals(sourceName),
        "The target prefix holds a backup of %s, expected one of %s"
            .formatted(earlierSource, sourceName));
    Versioned<BackupRequest> mark = found.orElseThrow();
    String earlierId = mark.value().getSourceFleetId();
    checkCondition(
        earlierId.isEmpty() || earlierId.equals(sourceFleetId),
        "The target prefix holds a backup of the fleet with id='%s', and %s has id='%s'"
            .formatted(earlierId, sourceName, sourceFleetId));
    checkCondition(
        !mark.value().getCopyRunning() || etag == null || etag.equals(mark.etag()),
        "Another backup to the target prefix is running");
    value = mark.value();
    etag = mark.etag();
    if (value.getCopyRunning() && !scope.hasElapsed(startNanos, BackupRequestStore.TTL)) {
      return scope
          .sleep(BackupRequestStore.RENEWAL_INTERVAL)
          .thenCompose(_ -> requests.findRequest())
          .thenCompose(next -> adoptMark(next, startNanos));
    }
    foreignDeletions.addAll(value.getDeletedKeyHashesList());
    return completedFuture(null);
  }

  /** A renewal that fails is not repeated, and the next other write reports the cause. */
  private void scheduleRenewal() {
    var _ =
        scope
            .sleep(BackupRequestStore.RENEWAL_INTERVAL)
            .thenCompose(_ ->
                isRenewing
                    ? writeMark(_ -> {}).thenRun(this::scheduleRenewal)
                    : completedFuture(null));
  }

  private CompletableFuture<Void> writeMark(Consumer<BackupRequest.Builder> update) {
    return writes.submit(
        1,
        () -> {
          BackupRequest.Builder next = value.toBuilder();
          update.accept(next);
          return CorruptObjectException.recoverWith(
                  requests.writeRequest(next, etag),
                  _ -> CompletableFuture.failedFuture(new BackupException(REPLACED_MESSAGE)))
              .thenAccept(result -> {
                checkCondition(
                    result instanceof CasResult.Applied<BackupRequest>,
                    value.getWriteId() == 0
                        ? "Another process writes to the target prefix"
                        : REPLACED_MESSAGE);
                value = result.current().value();
                etag = result.current().etag();
              });
        });
  }

  private static long hashKey(String key) {
    return Hashing.farmHashFingerprint64().hashString(key, StandardCharsets.UTF_8).asLong();
  }
}
