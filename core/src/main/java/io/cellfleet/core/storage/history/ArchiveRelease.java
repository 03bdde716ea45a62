package io.cellfleet.core.storage.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.concurrent.CompletableFuture;

/** Decides when the history needs nothing more from an ended incarnation. */
public record ArchiveRelease(TaskScope scope, Bucket bucket) {
  /**
   * Returns whether the {@code archive} of {@code lease}, its recovered records and its marker may
   * be dropped. The settings are read again, because this node's copy may precede that history.
   */
  public CompletableFuture<Boolean> checkReleased(Lease lease) {
    long leaseHistoryId = lease.getArchive().getHistoryId();
    return new SettingsStore(scope, bucket)
        .readSettings()
        .thenApply(HistorySettings::getHistoryId)
        .thenCompose(historyId ->
            historyId == 0 || (leaseHistoryId != 0 && leaseHistoryId != historyId)
                ? completedFuture(true)
                : new HistoryStore(scope, bucket, historyId)
                    .readHead()
                    .thenApply(head -> isReleasedBy(head, lease)));
  }

  /**
   * A lease without an id proves a gap in any history that has begun, so it is kept as evidence.
   */
  private static boolean isReleasedBy(HistoryHead head, Lease lease) {
    return lease.getArchive().getHistoryId() == 0
        ? head.equals(HistoryHead.getDefaultInstance())
        : head.getStreamsList().stream()
            .anyMatch(stream ->
                stream.getEnded() && stream.getIncarnation().equals(lease.getIncarnation()));
  }
}
