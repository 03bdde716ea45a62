package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.operations.history.HistoryCutReader;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.fleet.FleetIdStore.StoredId;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.OriginStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the fleet in {@code source}, running or not, to the bucket {@code target}.
 *
 * <p>Invariant: {@code target} is marked as incomplete unless it holds a complete copy. A complete
 * copy has every write that was acknowledged before the backup began, and loses or repeats no
 * message.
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
   * How far a backup has advanced.
   *
   * @param copiedBytes the size in the source of the shards that the copy already has
   * @param transferredBytes the bytes that have been read for that
   * @param expiryDelay positive only once all shards are copied: the wait for {@link
   *     DeletedResults}
   */
  public record Progress(
      int copiedShardCount,
      int shardCount,
      long copiedBytes,
      long totalBytes,
      long transferredBytes,
      Duration expiryDelay) {
    Progress addShard(long bytes, long totalTransferredBytes) {
      return new Progress(
          copiedShardCount + 1,
          shardCount,
          copiedBytes + bytes,
          totalBytes,
          totalTransferredBytes,
          expiryDelay);
    }

    Progress withExpiryDelay(Duration delay) {
      return new Progress(
          copiedShardCount, shardCount, copiedBytes, totalBytes, transferredBytes, delay);
    }
  }

  /**
   * Writes a copy to an empty {@code target}. Fails with {@link BackupException} or {@link
   * CorruptObjectException}.
   */
  public CompletableFuture<Progress> copyFleet() {
    return copyFleet(Optional.empty());
  }

  /**
   * With a {@code time}, copies the state that the history has for it, and pauses nothing. That can
   * also fail with {@link HistoryException}.
   */
  public CompletableFuture<Progress> copyFleet(Optional<Instant> time) {
    return writeCopy(new CopyTarget(this, /* sourceName= */ "", /* sourceFleetId= */ ""), time);
  }

  /**
   * Like {@link #copyFleet}, but {@code target} may hold the result of an earlier call with the
   * same {@code sourceName}, finished or not. That copy is replaced, and its files are reused.
   */
  public CompletableFuture<Progress> updateCopy(String sourceName) {
    return updateCopy(sourceName, Optional.empty());
  }

  public CompletableFuture<Progress> updateCopy(String sourceName, Optional<Instant> time) {
    return new FleetIdStore(source)
        .findStoredId(new OriginStore(scope, source))
        // A plain copy does not have the id that was copied with it.
        .thenApply(found -> found.filter(stored -> !stored.isCopy()).map(StoredId::getId))
        .thenCompose(id -> writeCopy(new CopyTarget(this, sourceName, id.orElse("")), time));
  }

  private CompletableFuture<Progress> writeCopy(CopyTarget copy, Optional<Instant> time) {
    return checkSource()
        .thenCompose(identity ->
            (time.isPresent()
                    ? copyPastShards(copy, time.get())
                    : copyCurrentShards(copy, identity))
                .thenCompose(progress -> finishCopy(copy, identity, progress)))
        .exceptionallyCompose(failure ->
            copy.abandonCopy().thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Progress> finishCopy(
      CopyTarget copy, CopyIdentity sourceIdentity, Progress progress) {
    return copySchema(copy)
        .thenCompose(_ -> new RestoreGuard(this).copyNumber(copy))
        .thenCompose(_ -> copySettings(copy))
        .thenCompose(_ -> sourceIdentity.checkUnchanged(scope, source))
        .thenCompose(_ -> awaitExpiry(progress))
        .thenCompose(_ -> copy.completeCopy())
        .thenApply(_ -> progress);
  }

  private CompletableFuture<Void> awaitExpiry(Progress progress) {
    if (progress.expiryDelay().isZero()) {
      return completedFuture(null);
    }
    progressListener.accept(progress);
    return scope.sleep(progress.expiryDelay());
  }

  /** Also reads the objects that are copied last, so that their damage spares an earlier copy. */
  private CompletableFuture<CopyIdentity> checkSource() {
    return CopyIdentity.readIdentity(scope, source)
        .thenCompose(identity ->
            source
                .containsPrefix(OwnershipStore.getKey(ShardId.ROOT), Priority.OWNERSHIP)
                .thenAccept(
                    found -> CopyTarget.checkCondition(found, "The source prefix holds no fleet"))
                .thenCompose(_ ->
                    CompletableFuture.allOf(
                        new SettingsStore(scope, source).readSettings(),
                        source.find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP)))
                .thenApply(_ -> identity));
  }

  private CompletableFuture<Progress> copyPastShards(CopyTarget copy, Instant time) {
    return HistoryCutReader.readCut(
        scope,
        source,
        time,
        records -> {
          List<ShardImage> cut =
              records.stream().map(record -> ShardImage.of(record, List.of())).toList();
          return copy.open().thenCompose(_ -> new CopyWriter(this, copy, cut).writeCopy());
        });
  }

  private CompletableFuture<Progress> copyCurrentShards(
      CopyTarget copy, CopyIdentity sourceIdentity) {
    return new RestoreGuard(this)
        .readEndedRecord()
        .thenCompose(_ -> copy.open())
        .thenCompose(_ -> copyShards(copy, sourceIdentity, 1));
  }

  /**
   * A running fleet may delete an object that an attempt needs, so one failure proves no damage.
   */
  private CompletableFuture<Progress> copyShards(
      CopyTarget copy, CopyIdentity sourceIdentity, int attempt) {
    var requester = new BackupRequester(scope, source);
    CompletableFuture<Progress> copied =
        new RestoreGuard(this)
            .readWithoutRestore(
                () -> new CutReader(scope, new BucketReader(scope, source), requester).readCut())
            .thenCompose(cut -> sourceIdentity.checkUnchanged(scope, source).thenApply(_ -> cut))
            .thenCompose(cut -> new CopyWriter(this, copy, cut).writeCopy());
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
          return sourceIdentity
              .checkUnchanged(scope, source)
              .thenCompose(_ -> copyShards(copy, sourceIdentity, attempt + 1));
        });
  }

  /** A version is recorded before it writes, so a schema that is read after the cut covers it. */
  private CompletableFuture<Void> copySchema(CopyTarget copy) {
    return source
        .find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP)
        .thenCompose(found ->
            found.isEmpty()
                ? completedFuture(null)
                : copy.writeObject(SchemaStore.KEY, found.get().value(), RecordedSchema.parser()));
  }

  /**
   * Pauses the tasks of the copy, because the original fleet runs them too. The copy has none of
   * the history, so it begins its own.
   */
  private CompletableFuture<Void> copySettings(CopyTarget copy) {
    return new SettingsStore(scope, source)
        .readSettings()
        .thenCompose(sourceSettings -> {
          FleetSettings.Builder settings = sourceSettings.toBuilder().setTasksPaused(true);
          if (settings.getHistoryId() != 0) {
            HistorySettings.assignNewId(settings, source.getDateSeconds(), scope.getRandom());
          }
          return copy.writeObject(SettingsStore.KEY, settings.build(), FleetSettings.parser());
        });
  }
}
