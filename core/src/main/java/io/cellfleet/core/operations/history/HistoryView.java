package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The current history as of one read of its head, which has at least one snapshot. */
record HistoryView(HistoryStore store, HistoryHead head) {
  /** Fails with {@link HistoryException} if history is off or has no snapshot yet. */
  static CompletableFuture<HistoryView> openView(TaskScope scope, Bucket bucket) {
    return readHistoryId(scope, bucket)
        .thenCompose(historyId -> readHead(new HistoryStore(scope, bucket, historyId)));
  }

  private static CompletableFuture<Long> readHistoryId(TaskScope scope, Bucket bucket) {
    return new SettingsStore(scope, bucket)
        .readSettings()
        .thenApply(settings -> {
          if (HistorySettings.getHistoryId(settings) == 0) {
            throw new HistoryException(
                HistoryException.Reason.HISTORY_DISABLED,
                "History is off; turn it on with `cellfleet history set-retention`");
          }
          return settings.getHistoryId();
        });
  }

  private static CompletableFuture<HistoryView> readHead(HistoryStore store) {
    return store
        .readHead()
        .thenApply(head -> {
          if (head.getSnapshotsCount() == 0) {
            throw new HistoryException(
                HistoryException.Reason.HISTORY_STARTING,
                "The history has no snapshot yet; a running fleet writes it within about two minutes");
          }
          return new HistoryView(store, head);
        });
  }

  CompletableFuture<HistoryView> refreshHead() {
    return readHead(store);
  }

  /**
   * Fails unless this history is still the current one. Nodes learn at different times that it has
   * ended, so a manifest that was written afterwards may lack changes.
   */
  CompletableFuture<Void> confirmCurrent() {
    return readHistoryId(store.scope(), store.bucket()).thenAccept(this::checkHistoryId);
  }

  /**
   * An object is legally missing if it has expired during {@code read}. So before that is reported
   * as damage, {@code expiryCheck} gets the current head, and may throw {@link HistoryException}.
   */
  <T> CompletableFuture<T> explainMissingObject(
      CompletableFuture<T> read, Consumer<HistoryView> expiryCheck) {
    return CorruptObjectException.recoverWith(
        read,
        corruption ->
            confirmCurrent()
                .thenCompose(_ -> refreshHead())
                .thenAccept(expiryCheck)
                .thenCompose(_ -> failedFuture(corruption)));
  }

  void checkHistoryId(long historyId) {
    if (historyId != store.keys().historyId()) {
      throw new HistoryException(
          HistoryException.Reason.CURSOR_EXPIRED,
          "The position is from another fleet, or history has been turned off and on; start again");
    }
  }

  long getLatestManifestNumber() {
    return head.getLatestManifest().getNumber();
  }

  CompletableFuture<SnapshotCoverage> readCoverage(SnapshotInfo snapshot) {
    return store.readIndex(snapshot).thenApply(SnapshotCoverage::new);
  }
}
