package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Deletes the objects that precede the oldest snapshot, and those of ended histories. No recovery
 * reads anything under {@code history/}, so no mistake here can lose a cell.
 */
record HistoryCollector(TaskScope scope, Bucket bucket) {
  private static final int KEYS_PER_LISTING = 500;

  /** With {@code KEYS_PER_LISTING}, this limits the deletions to about 250 a second. */
  private static final Duration LISTING_DELAY = Duration.ofSeconds(2);

  /** A node that joins can write a chunk just below the watermark that it read before. */
  private static final long EPOCH_MARGIN = 60;

  CompletableFuture<Void> deleteExpiredObjects() {
    var settings = new SettingsStore(scope, bucket);
    // The settings are read after the listing, so no listed key is from a later history.
    return deleteFirstKeys(
            HistoryKeys.PREFIX,
            () ->
                settings
                    .readSettings()
                    .thenApply(current -> {
                      String prefix =
                          new HistoryKeys(HistorySettings.getHistoryId(current)).getPrefix();
                      return key -> HistoryKeys.isHistoryKey(key) && !key.startsWith(prefix);
                    }))
        .thenCompose(_ -> settings.readSettings())
        .thenApply(HistorySettings::getHistoryId)
        .thenCompose(historyId ->
            historyId == 0
                ? completedFuture(null)
                : deleteBeforeOldestSnapshot(new HistoryStore(scope, bucket, historyId)));
  }

  private CompletableFuture<Void> deleteBeforeOldestSnapshot(HistoryStore store) {
    HistoryKeys keys = store.keys();
    return store
        .readHead()
        .thenCompose(head -> {
          if (head.getSnapshotsCount() == 0) {
            return completedFuture(null);
          }
          SnapshotInfo oldest = head.getSnapshots(0);
          return deleteKeysBelow(
                  keys.getChunkPrefix(),
                  keys.getChunkBound(Math.max(0, oldest.getStartEpoch() - EPOCH_MARGIN)))
              .thenCompose(_ ->
                  deleteKeysBelow(
                      keys.getManifestPrefix(), keys.getManifestKey(oldest.getStartManifest() + 1)))
              .thenCompose(
                  _ -> deleteKeysBelow(keys.getSnapshotPrefix(), keys.getSnapshotBound(oldest)));
        });
  }

  private CompletableFuture<Void> deleteKeysBelow(String prefix, String bound) {
    return deleteFirstKeys(prefix, () -> completedFuture(key -> key.compareTo(bound) < 0));
  }

  /** Continues until a listing has a key that the result of {@code readFilter} does not accept. */
  private CompletableFuture<Void> deleteFirstKeys(
      String prefix, Supplier<CompletableFuture<Predicate<String>>> readFilter) {
    return bucket
        .listFirstKeys(prefix, KEYS_PER_LISTING, Priority.SWEEP)
        .thenCompose(listed ->
            readFilter
                .get()
                .thenApply(
                    filter -> listed.stream().filter(filter).limit(KEYS_PER_LISTING).toList()))
        .thenCompose(expired ->
            bucket
                .deleteKeys(expired)
                .thenCompose(_ ->
                    expired.size() < KEYS_PER_LISTING
                        ? completedFuture(null)
                        : scope
                            .sleep(LISTING_DELAY)
                            .thenCompose(_ -> deleteFirstKeys(prefix, readFilter))));
  }
}
