package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BackupRequest;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the fleet in {@code source}, running or not, to the empty bucket {@code target}.
 *
 * <p>Invariant: the first write to {@code target} marks it as incomplete, and the last one removes
 * that mark. A complete copy has every write that was acknowledged before the backup began, and
 * loses or repeats no message.
 */
public record Backup(
    TaskScope scope,
    Bucket source,
    Bucket target,
    long maxBytesPerSecond,
    Consumer<Progress> progressListener) {
  /** Copies 4 GB within a minute, and leaves most of a store's bandwidth to the fleet. */
  public static final long DEFAULT_BYTES_PER_SECOND = 80 << 20;

  private static final Logger logger = LoggerFactory.getLogger(Backup.class);
  private static final int MAX_ATTEMPTS = 5;

  /**
   * The bytes are those read from the source. Merging makes the copy smaller.
   *
   * @param expiryDelay positive only once all shards are copied: the wait for {@link
   *     DeletedResults}
   */
  public record Progress(
      int copiedShardCount,
      int shardCount,
      long copiedBytes,
      long totalBytes,
      Duration expiryDelay) {
    Progress addShard(long bytes) {
      return new Progress(
          copiedShardCount + 1, shardCount, copiedBytes + bytes, totalBytes, expiryDelay);
    }

    Progress withExpiryDelay(Duration delay) {
      return new Progress(copiedShardCount, shardCount, copiedBytes, totalBytes, delay);
    }
  }

  /** Fails with {@link BackupException} or {@link CorruptObjectException}. */
  public CompletableFuture<Progress> copyFleet() {
    var targetRequests = new BackupRequestStore(scope, target);
    return checkSource()
        .thenCompose(_ -> target.containsPrefix("", Priority.OWNERSHIP))
        .thenCompose(occupied -> {
          checkCondition(!occupied, "The target prefix contains objects, expected an empty one");
          return targetRequests.writeRequest(
              BackupRequest.newBuilder().setIncompleteCopy(true), null);
        })
        .thenApply(Backup::requireApplied)
        .thenCompose(etag ->
            writeRetiredLease()
                .thenCompose(_ -> copyShards(etag, 1))
                .thenCompose(progress ->
                    copySchema()
                        .thenCompose(_ -> new RestoreGuard(this).copyNumber())
                        .thenCompose(_ -> copySettings())
                        .thenCompose(_ -> awaitExpiry(progress))
                        .thenCompose(
                            _ -> targetRequests.writeRequest(BackupRequest.newBuilder(), etag))
                        .thenApply(Backup::requireApplied)
                        .thenApply(_ -> progress)));
  }

  private CompletableFuture<Void> awaitExpiry(Progress progress) {
    if (progress.expiryDelay().isZero()) {
      return completedFuture(null);
    }
    progressListener.accept(progress);
    return scope.sleep(progress.expiryDelay());
  }

  private CompletableFuture<Void> checkSource() {
    return new BackupRequestStore(scope, source)
        .checkCopyComplete()
        .thenCompose(
            _ -> source.containsPrefix(OwnershipStore.getKey(ShardId.ROOT), Priority.OWNERSHIP))
        .thenAccept(found -> checkCondition(found, "The source prefix holds no fleet"))
        .thenCompose(_ -> Futures.discardResult(new RestoreGuard(this).readEndedRecord()));
  }

  /**
   * Writes a retired lease to {@code target}. In a bucket that has a lease, every release treats a
   * missing root ownership record as damage instead of creating a new fleet. The root is written
   * last, so a partial copy never opens as an empty fleet.
   */
  private CompletableFuture<Void> writeRetiredLease() {
    Lease lease =
        Lease.newBuilder()
            .setIncarnation(scope.generateId())
            .setNodeId("backup")
            .setState(LeaseState.RETIRED)
            .build();
    String key = LeaseStore.getKey(lease.getIncarnation());
    return target.createUnique(key, Frames.encode(key, lease), Priority.OWNERSHIP);
  }

  /**
   * A running fleet may delete an object that an attempt needs, so one failure proves no damage.
   */
  private CompletableFuture<Progress> copyShards(String markEtag, int attempt) {
    var requester = new BackupRequester(scope, source);
    CompletableFuture<Progress> copied =
        new RestoreGuard(this)
            .readWithoutRestore(
                () -> new CutReader(scope, new BucketReader(scope, source), requester).readCut())
            .thenCompose(cut -> new CopyWriter(this, cut).writeCopy(() -> checkMark(markEtag)));
    return copied
        .handle((_, _) -> null)
        .thenCompose(_ -> CorruptObjectException.handleWith(requester.withdrawRequest(), _ -> {}))
        .thenCompose(_ -> copied)
        .exceptionallyCompose(failure -> {
          Throwable cause = Futures.unwrapFailure(failure);
          if (attempt == MAX_ATTEMPTS
              || !(cause instanceof BackupException.Retryable
                  || cause instanceof CorruptObjectException)) {
            return CompletableFuture.failedFuture(cause);
          }
          logger.warn(
              "Backup attempt {} of {} failed: {}", attempt, MAX_ATTEMPTS, cause.getMessage());
          return copyShards(markEtag, attempt + 1);
        });
  }

  /** A version is recorded before it writes, so a schema that is read after the cut covers it. */
  private CompletableFuture<Void> copySchema() {
    return source
        .find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP)
        .thenCompose(found ->
            found.isEmpty()
                ? completedFuture(null)
                : createExclusively(SchemaStore.KEY, found.get().value(), RecordedSchema.parser()));
  }

  /** Pauses the tasks of the copy, because the original fleet runs them too. */
  private CompletableFuture<Void> copySettings() {
    return source
        .find(SettingsStore.KEY, FleetSettings.parser(), Priority.OWNERSHIP)
        .thenCompose(found ->
            createExclusively(
                SettingsStore.KEY,
                found.map(Versioned::value).orElse(FleetSettings.getDefaultInstance()).toBuilder()
                    .setTasksPaused(true)
                    .build(),
                FleetSettings.parser()));
  }

  /**
   * Fails unless the target's {@code incomplete_copy} mark still has {@code expectedEtag}. The
   * operator may have deleted the copy, and begun another, while this process was paused.
   */
  private CompletableFuture<Void> checkMark(String expectedEtag) {
    return new BackupRequestStore(scope, target)
        .findRequest()
        .thenAccept(found ->
            checkCondition(
                found.isPresent() && found.get().etag().equals(expectedEtag),
                "The copy in the target prefix was deleted or replaced during this backup"));
  }

  /** Creates an object of the copy whose key another backup, or a node, could also write. */
  <T extends MessageLite> CompletableFuture<Void> createExclusively(
      String key, T value, Parser<T> parser) {
    return target
        .compareAndSet(key, null, value, parser, Priority.OWNERSHIP)
        .thenAccept(result ->
            checkCondition(
                result instanceof CasResult.Applied<T>,
                "Another process has written key=%s in the target prefix".formatted(key)));
  }

  /** Returns the ETag of a write to the target. */
  private static String requireApplied(CasResult<BackupRequest> result) {
    checkCondition(
        result instanceof CasResult.Applied<BackupRequest>,
        "Another process writes to the target prefix");
    return result.current().etag();
  }

  private static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw new BackupException(message);
    }
  }
}
