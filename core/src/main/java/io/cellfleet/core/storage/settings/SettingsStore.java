package io.cellfleet.core.storage.settings;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads and writes the object {@code settings}. The defaults apply until it is created. Once the
 * bucket has an {@linkplain OriginStore origin}, its absence is damage, because the defaults would
 * delete the history, forget keys and resume tasks.
 */
public record SettingsStore(TaskScope scope, Bucket bucket) {
  public static final String KEY = "settings";
  public static final String REPAIR_ADVICE =
      "restore its last intact version, or rebuild it with `cellfleet settings --key-retention DURATION`";
  public static final Duration DEFAULT_KEY_RETENTION = Duration.ofHours(24);
  public static final Duration MAX_KEY_RETENTION = Duration.ofDays(30);

  /** Also the minimum. */
  public static final Duration DEFAULT_ERASURE_PERIOD = Duration.ofMinutes(10);

  public static final Duration MAX_ERASURE_PERIOD = Duration.ofDays(7);

  public static Duration getErasurePeriod(FleetSettings settings) {
    return settings.hasErasurePeriodSeconds()
        ? Duration.ofSeconds(settings.getErasurePeriodSeconds())
        : DEFAULT_ERASURE_PERIOD;
  }

  public static Duration getKeyRetention(FleetSettings settings) {
    return settings.hasKeyRetentionSeconds()
        ? Duration.ofSeconds(settings.getKeyRetentionSeconds())
        : DEFAULT_KEY_RETENTION;
  }

  /** Returns whether {@code settings} were copied from a bucket other than {@code origin}. */
  public static boolean belongsToOtherBucket(FleetSettings settings, BucketOrigin origin) {
    return hasTaskOrigin(settings)
        ? !settings.getTaskOrigin().equals(origin)
        : !settings.getTaskBucket().isEmpty()
            && !settings.getTaskBucket().equals(origin.getLocation());
  }

  public static boolean hasTaskOrigin(FleetSettings settings) {
    return settings.hasTaskOrigin()
        && settings.getTaskOrigin().getLocation().equals(settings.getTaskBucket());
  }

  /** Makes {@code origin} the only bucket whose nodes may start tasks. */
  public static void assignTasks(FleetSettings.Builder settings, BucketOrigin origin) {
    settings.setTaskBucket(origin.getLocation()).setTaskOrigin(origin);
  }

  /** Returns why the nodes of the bucket {@code origin} start no task, if they do not. */
  public static Optional<String> findTaskPauseReason(FleetSettings settings, BucketOrigin origin) {
    if (settings.getTasksPaused()) {
      return Optional.of("Tasks are paused until `cellfleet tasks resume`, as in every backup");
    }
    return !belongsToOtherBucket(settings, origin)
        ? Optional.empty()
        : Optional.of(
            "This bucket is a copy of %s, so its tasks are paused until `cellfleet tasks resume`"
                .formatted(settings.getTaskBucket()));
  }

  /** Removes {@code shards} from {@code dump_shards}, and returns {@code settings}. */
  public static FleetSettings.Builder removeDumpShards(
      FleetSettings.Builder settings, Collection<Long> shards) {
    List<Long> remaining =
        settings.getDumpShardsList().stream().filter(shard -> !shards.contains(shard)).toList();
    return settings.clearDumpShards().addAllDumpShards(remaining);
  }

  public CompletableFuture<FleetSettings> readSettings() {
    return findSettings().thenApply(SettingsStore::getValue);
  }

  /**
   * Applies {@code update} to the current settings by conditional write, and returns the result.
   */
  public CompletableFuture<FleetSettings> updateSettings(Consumer<FleetSettings.Builder> update) {
    return findSettings()
        .thenCompose(found -> {
          FleetSettings.Builder settings = getValue(found).toBuilder();
          update.accept(settings);
          // Nodes that start together make the same update, and only one needs to write it.
          if (found.isPresent() && settings.build().equals(getValue(found))) {
            return completedFuture(getValue(found));
          }
          return bucket
              .compareAndSet(
                  KEY,
                  found.map(Versioned::etag).orElse(null),
                  settings.setWriteId(scope.getRandom().nextLong()).build(),
                  FleetSettings.parser(),
                  Priority.OWNERSHIP)
              .thenCompose(result ->
                  result instanceof CasResult.Applied<FleetSettings>
                      ? completedFuture(result.current().value())
                      : updateSettings(update));
        });
  }

  /**
   * Fails with {@link CorruptObjectException} if the object is damaged or has been deleted. Unlike
   * {@link #readSettings}, it also detects a deletion from a backup, or from a bucket of 0.4.0 that
   * has a history.
   */
  public CompletableFuture<Void> checkIntact() {
    return hasFinalizedFleet()
        .thenCompose(isFinalized -> isFinalized ? hasHadSettings() : completedFuture(false))
        .thenCompose(mustExist ->
            mustExist
                ? Futures.discardResult(bucket.read(KEY, FleetSettings.parser(), Priority.RECOVERY))
                : Futures.discardResult(findSettings()));
  }

  /** Writes and returns {@code settings}, or returns nothing if the stored ones are intact. */
  public CompletableFuture<Optional<FleetSettings>> replaceDamaged(FleetSettings.Builder settings) {
    return OriginStore.findObject(bucket, KEY)
        .thenCompose(found ->
            found.filter(SettingsStore::isDecodable).isPresent()
                ? completedFuture(Optional.empty())
                : bucket
                    .compareAndSet(
                        KEY,
                        found.map(StoreResult.Found::etag).orElse(null),
                        settings.setWriteId(scope.getRandom().nextLong()).build(),
                        FleetSettings.parser(),
                        Priority.OWNERSHIP)
                    .thenApply(result ->
                        result instanceof CasResult.Applied<FleetSettings>
                            ? Optional.of(result.current().value())
                            : Optional.empty()));
  }

  /** Stores the defaults if the bucket has never had settings. */
  CompletableFuture<Void> createUnlessLost() {
    return CorruptObjectException.handleWith(
        checkIntact().thenCompose(_ -> Futures.discardResult(updateSettings(_ -> {}))), _ -> {});
  }

  /**
   * A finalized backup is written with settings, and a history needs them. Finalization alone
   * proves nothing, because 0.4.0 creates them up to 30 s later.
   */
  private CompletableFuture<Boolean> hasHadSettings() {
    return new LeaseStore(scope, bucket)
        .hasOnlyBackupLease()
        .thenCombine(
            bucket.containsPrefix(HistoryKeys.PREFIX, Priority.RECOVERY), Boolean::logicalOr);
  }

  private CompletableFuture<Boolean> hasFinalizedFleet() {
    return new LeaseStore(scope, bucket)
        .containsAnyLease()
        .thenCompose(hasLease ->
            !hasLease
                ? completedFuture(false)
                : CorruptObjectException.recoverWith(
                    bucket
                        .find(SchemaStore.KEY, RecordedSchema.parser(), Priority.RECOVERY)
                        .thenApply(found ->
                            found.isPresent() && FormatVersion.isFormat2(found.get().value())),
                    _ -> completedFuture(true)));
  }

  private static boolean isDecodable(StoreResult.Found found) {
    try {
      Frames.decode(KEY, found.body(), FleetSettings.parser());
      return true;
    } catch (CorruptObjectException _) {
      return false;
    }
  }

  private CompletableFuture<Optional<Versioned<FleetSettings>>> findSettings() {
    return bucket
        .find(KEY, FleetSettings.parser(), Priority.RECOVERY)
        .thenCompose(found ->
            found.isPresent() || bucket.getLocation().isEmpty()
                ? completedFuture(found)
                : confirmAbsence());
  }

  /** Both objects may have been created since the first read, so it is repeated. */
  private CompletableFuture<Optional<Versioned<FleetSettings>>> confirmAbsence() {
    return OriginStore.findObject(bucket, OriginStore.KEY)
        .thenCompose(origin ->
            origin.isEmpty()
                ? completedFuture(Optional.empty())
                : bucket
                    .read(KEY, FleetSettings.parser(), Priority.RECOVERY)
                    .thenApply(Optional::of));
  }

  private static FleetSettings getValue(Optional<Versioned<FleetSettings>> found) {
    return found.map(Versioned::value).orElse(FleetSettings.getDefaultInstance());
  }
}
