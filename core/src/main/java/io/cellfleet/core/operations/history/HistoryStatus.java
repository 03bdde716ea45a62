package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The retention, and the times that can be restored.
 *
 * @param retention zero if history is off
 * @param restorableTimes closed; empty until the first snapshot is complete
 */
public record HistoryStatus(Duration retention, Optional<Range<Instant>> restorableTimes) {
  public static CompletableFuture<HistoryStatus> readStatus(TaskScope scope, Bucket bucket) {
    return new SettingsStore(scope, bucket)
        .readSettings()
        .thenCompose(settings ->
            HistorySettings.getHistoryId(settings) == 0
                ? completedFuture(new HistoryStatus(Duration.ZERO, Optional.empty()))
                : new HistoryStore(scope, bucket, settings.getHistoryId())
                    .readHead()
                    .thenApply(head ->
                        new HistoryStatus(
                            Duration.ofSeconds(settings.getHistoryRetentionSeconds()),
                            head.getSnapshotsCount() == 0
                                ? Optional.empty()
                                : Optional.of(getRestorableTimes(head)))));
  }

  /** The state at a time has the changes of all earlier epochs. {@code head} has a snapshot. */
  static Range<Instant> getRestorableTimes(HistoryHead head) {
    return Range.closed(
        Instant.ofEpochSecond(head.getSnapshots(0).getEndEpoch() + 1),
        Instant.ofEpochSecond(head.getWatermark() + 1));
  }
}
