package io.cellfleet.core.storage.settings;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads and writes the object {@code settings}. While it is absent, the defaults apply. */
public record SettingsStore(TaskScope scope, Bucket bucket) {
  public static final String KEY = "settings";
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

  /** Returns why the nodes of {@code bucketLocation} start no task, if they do not. */
  public static Optional<String> findTaskPauseReason(
      FleetSettings settings, String bucketLocation) {
    if (settings.getTasksPaused()) {
      return Optional.of("Tasks are paused until `cellfleet tasks resume`, as in every backup");
    }
    return settings.getTaskBucket().isEmpty() || settings.getTaskBucket().equals(bucketLocation)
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

  private CompletableFuture<Optional<Versioned<FleetSettings>>> findSettings() {
    return bucket.find(KEY, FleetSettings.parser(), Priority.RECOVERY);
  }

  private static FleetSettings getValue(Optional<Versioned<FleetSettings>> found) {
    return found.map(Versioned::value).orElse(FleetSettings.getDefaultInstance());
  }
}
