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
record HistoryCollector(TaskScope scope, Bucket bucket, int nodeCount) {
  private static final int KEYS_PER_LISTING = 500;

  private static final int MIN_KEYS_PER_SECOND = 250;

  /** A busy node writes at least one chunk a second, and the deletions must be faster than that. */
  private static final int KEYS_PER_NODE_SECOND = 4;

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
          // A snapshot's records hold cell data that is due now, and the chunks can take hours.
          return deleteKeysBelow(keys.getSnapshotPrefix(), keys.getSnapshotBound(oldest))
              .thenCompose(_ ->
                  deleteKeysBelow(
                      keys.getChunkPrefix(),
                      keys.getChunkBound(Math.max(0, oldest.getStartEpoch() - EPOCH_MARGIN))))
              .thenCompose(_ ->
                  deleteKeysBelow(
                      keys.getManifestPrefix(),
                      keys.getManifestKey(oldest.getStartManifest() + 1)));
        });
  }

  private Duration computeListingDelay() {
    return Duration.ofSeconds(KEYS_PER_LISTING)
        .dividedBy(Math.max(MIN_KEYS_PER_SECOND, KEYS_PER_NODE_SECOND * nodeCount));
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
                            .sleep(computeListingDelay())
                            .thenCompose(_ -> deleteFirstKeys(prefix, readFilter))));
  }
}
