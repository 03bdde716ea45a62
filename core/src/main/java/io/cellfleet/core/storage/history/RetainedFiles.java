package io.cellfleet.core.storage.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SnapshotFiles;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.proto.SnapshotPhase;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.ShardFiles;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsPoller;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node from deleting the layers and key files that the history's snapshots reference.
 * The sweepers request the deletion of such a file again, so it goes once its snapshots have
 * expired.
 *
 * <p>Invariant: a file is deleted only after a read of the head that began after no ownership
 * record listed the file any more. A snapshot announces itself in the head before it reads a
 * record. So either that read shows the snapshot, or the snapshot cannot reference the file.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class RetainedFiles {
  private static final Logger logger = LoggerFactory.getLogger(RetainedFiles.class);
  private static final Duration CHECK_DELAY = Duration.ofSeconds(5);

  private final TaskScope scope;
  private final Bucket bucket;
  private final SettingsPoller settings;
  private final Consumer<String> deleter;
  private final Set<String> uncheckedKeys = new LinkedHashSet<>();

  /** By the key of each snapshot's list. */
  private final Map<String, SnapshotFiles> cachedFiles = new HashMap<>();

  private boolean checkScheduled;

  public RetainedFiles(
      TaskScope scope, Bucket bucket, SettingsPoller settings, Consumer<String> deleter) {
    this.scope = scope;
    this.bucket = bucket;
    this.settings = settings;
    this.deleter = deleter;
  }

  /** Returns the fingerprints of the files that {@code record} references. */
  public static LongStream streamFingerprints(OwnershipRecord record) {
    return ShardFiles.streamKeys(record).mapToLong(RetainedFiles::computeFingerprint);
  }

  /** Passes {@code key} to the deleter, now or later, unless a snapshot references it. */
  public void requestDeletion(String key) {
    if (isHistoryOff() || !canBeRetained(key)) {
      deleter.accept(key);
    } else {
      uncheckedKeys.add(key);
      scheduleCheck();
    }
  }

  private boolean isHistoryOff() {
    return settings
        .findSettings()
        .filter(known -> HistorySettings.getHistoryId(known) == 0)
        .isPresent();
  }

  /** A key file that is missing after its expiry date is no damage. */
  private boolean canBeRetained(String key) {
    return key.startsWith(KeyFileFormat.PREFIX)
        ? KeyFileFormat.parseExpirySeconds(key).orElse(0) >= bucket.getEarliestSeconds()
        : LayerKeys.startsInShard(key, ShardId.ROOT);
  }

  private void scheduleCheck() {
    if (checkScheduled || uncheckedKeys.isEmpty()) {
      return;
    }
    checkScheduled = true;
    scope.spawn(
        CorruptObjectException.handleWith(
                scope.sleep(scope.addJitter(CHECK_DELAY)).thenCompose(_ -> checkKeys()),
                corruption ->
                    logger.warn(
                        "Cannot tell which of {} obsolete files the history retains: {}",
                        uncheckedKeys.size(),
                        corruption.getMessage()))
            .thenRun(() -> {
              checkScheduled = false;
              scheduleCheck();
            }));
  }

  private CompletableFuture<Void> checkKeys() {
    List<String> keys = List.copyOf(uncheckedKeys);
    if (isHistoryOff()) {
      cachedFiles.clear();
      deleteUnreferenced(keys, List.of());
      return completedFuture(null);
    }
    if (settings.findSettings().isEmpty()) {
      return completedFuture(null);
    }
    var store = new HistoryStore(scope, bucket, settings.findSettings().get().getHistoryId());
    return store
        .readHead()
        .thenCompose(head ->
            head.getSnapshotPhase() == SnapshotPhase.COPYING_RECORDS
                ? completedFuture(null)
                : readFiles(store, head).thenAccept(files -> deleteUnreferenced(keys, files)));
  }

  private CompletableFuture<List<SnapshotFiles>> readFiles(HistoryStore store, HistoryHead head) {
    List<SnapshotInfo> snapshots = new ArrayList<>(head.getSnapshotsList());
    if (head.getSnapshotPhase() == SnapshotPhase.AWAITING_WATERMARK) {
      snapshots.add(head.getPendingSnapshot());
    }
    List<String> listKeys = snapshots.stream().map(store.keys()::getFilesKey).toList();
    cachedFiles.keySet().retainAll(listKeys);
    return Futures.mapAll(
        listKeys,
        key ->
            Optional.ofNullable(cachedFiles.get(key))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() ->
                    store
                        .readObject(key, SnapshotFiles.parser())
                        .thenApply(files -> cachedFiles.computeIfAbsent(key, _ -> files))));
  }

  private void deleteUnreferenced(List<String> keys, List<SnapshotFiles> snapshots) {
    for (String key : keys) {
      uncheckedKeys.remove(key);
      long fingerprint = computeFingerprint(key);
      if (snapshots.stream()
          .allMatch(
              files -> Collections.binarySearch(files.getFingerprintsList(), fingerprint) < 0)) {
        deleter.accept(key);
      }
    }
  }

  private static long computeFingerprint(String key) {
    return Hashing.farmHashFingerprint64().hashString(key, StandardCharsets.UTF_8).asLong();
  }
}
