package io.cellfleet.core.operations.history;

import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.proto.SnapshotPhase;
import io.cellfleet.core.proto.StreamPosition;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Moves the head's pending snapshot through its {@link SnapshotPhase}s, and expires old snapshots.
 * The phases are in the head, so another node can continue them.
 *
 * <p>Invariant: the newest snapshot never expires, and another one only once its successor is older
 * than the retention minus one snapshot interval.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class SnapshotScheduler {
  private final OwnershipStore ownership;

  /** The result of {@link HistoryKeys#getSnapshotBound} for {@code copy}. */
  private String copyBound = "";

  private CompletableFuture<SnapshotInfo> copy = new CompletableFuture<>();

  SnapshotScheduler(OwnershipStore ownership) {
    this.ownership = ownership;
  }

  /**
   * Returns the pending snapshot of the stored {@code head} once this node has copied its records,
   * and starts that copy if it is due.
   */
  Optional<SnapshotInfo> pollCopy(HistoryStore store, HistoryHead head) {
    if (head.getSnapshotPhase() != SnapshotPhase.COPYING_RECORDS) {
      return Optional.empty();
    }
    String bound = store.keys().getSnapshotBound(head.getPendingSnapshot());
    if (!bound.equals(copyBound)) {
      copyBound = bound;
      copy = new SnapshotWriter(store, ownership, head.getPendingSnapshot()).writeSnapshot();
      store.scope().spawn(copy);
    }
    return copy.state() == Future.State.SUCCESS ? Optional.of(copy.resultNow()) : Optional.empty();
  }

  /**
   * @param copied the result of {@link #pollCopy} before this round
   * @param cutEpoch the epoch up to which this round has selected the chunks of all streams
   */
  static void advanceSnapshots(
      HistoryHead.Builder head,
      Optional<SnapshotInfo> copied,
      long cutEpoch,
      FleetSettings settings,
      long earliestSeconds) {
    copied.ifPresent(snapshot ->
        head.setPendingSnapshot(snapshot).setSnapshotPhase(SnapshotPhase.AWAITING_WATERMARK));
    if (head.getSnapshotPhase() == SnapshotPhase.AWAITING_WATERMARK
        && cutEpoch >= head.getPendingSnapshot().getEndEpoch()) {
      head.addSnapshots(
              head.getPendingSnapshot().toBuilder()
                  .setEndEpoch(head.getWatermark())
                  .setEndManifest(head.getLatestManifest().getNumber()))
          .clearPendingSnapshot()
          .clearSnapshotPhase();
    }
    if (head.getSnapshotPhase() == SnapshotPhase.NO_SNAPSHOT && isSnapshotDue(head, settings)) {
      beginSnapshot(head);
    }
    if (head.getSnapshotPhase() == SnapshotPhase.AWAITING_CHECKPOINTS
        && head.getStreamsList().stream().allMatch(stream -> stream.getRequiredSequence() == 0)) {
      head.setSnapshotPhase(SnapshotPhase.COPYING_RECORDS);
    }
    while (head.getSnapshotsCount() > 1
        && computeOldestExpiry(head, settings) < Math.max(earliestSeconds, head.getWatermark())) {
      head.removeSnapshots(0);
    }
  }

  /**
   * The oldest snapshot serves every time up to the next one. After a stop of the fleet or a
   * reduction of the retention, that is more than one interval later.
   */
  private static long computeOldestExpiry(HistoryHead.Builder head, FleetSettings settings) {
    return Math.max(
            head.getSnapshots(0).getStartEpoch(),
            head.getSnapshots(1).getStartEpoch()
                - HistorySettings.getSnapshotIntervalSeconds(settings))
        + settings.getHistoryRetentionSeconds();
  }

  private static boolean isSnapshotDue(HistoryHead.Builder head, FleetSettings settings) {
    return head.getSnapshotsCount() == 0
        || head.getWatermark() - head.getSnapshotsList().getLast().getStartEpoch()
            >= HistorySettings.getSnapshotIntervalSeconds(settings);
  }

  private static void beginSnapshot(HistoryHead.Builder head) {
    head.setSnapshotPhase(SnapshotPhase.AWAITING_CHECKPOINTS)
        .setPendingSnapshot(
            SnapshotInfo.newBuilder()
                .setStartEpoch(head.getWatermark())
                .setStartManifest(head.getLatestManifest().getNumber()));
    for (StreamPosition.Builder stream : head.getStreamsBuilderList()) {
      stream.setRequiredSequence(stream.getProgress().getArchivedSequence());
    }
  }
}
