package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.HistoryManifest;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.proto.StreamPosition;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the history's head, by one conditional write per round. Any number of nodes may do so.
 *
 * <p>Invariant: a manifest adds the chunks of all streams up to their lowest watermark. A cause
 * never has a greater epoch than its effect, so the manifests up to any number are a consistent
 * cut.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class HeadWriter {
  private static final Logger logger = LoggerFactory.getLogger(HeadWriter.class);

  /** A shorter stall is normal while the nodes learn of new settings. */
  private static final Duration STALL_REPORT_INTERVAL = Duration.ofMinutes(1);

  private final TaskScope scope;
  private final StorageSubsystem storage;
  private final StoreClock clock;
  private final SnapshotScheduler snapshots;
  private int failedRoundCount;
  private long reportNanos;
  private long watermark;

  HeadWriter(TaskScope scope, StorageSubsystem storage, StoreClock clock) {
    this.scope = scope;
    this.storage = storage;
    this.clock = clock;
    this.snapshots = new SnapshotScheduler(storage.ownershipRecords);
  }

  /** Returns the watermark of the head that this node has last read, or 0. */
  long getWatermark() {
    return watermark;
  }

  /** History must be on in {@code settings}. */
  CompletableFuture<Void> runRound(FleetSettings settings) {
    var store = new HistoryStore(scope, storage.bucket, settings.getHistoryId());
    return store
        .findHead()
        .thenCompose(found ->
            found.isPresent()
                ? advanceHead(store, settings, found.get().value(), found.get().etag())
                : store.readHead().thenCompose(head -> advanceHead(store, settings, head, null)))
        .thenRun(() -> failedRoundCount = 0)
        .exceptionallyCompose(this::reportStall);
  }

  private CompletableFuture<Void> advanceHead(
      HistoryStore store, FleetSettings settings, HistoryHead head, @Nullable String etag) {
    watermark = head.getWatermark();
    // The copies must be complete before the leases are read, so that this round names their
    // writers.
    Optional<SnapshotInfo> copied = snapshots.pollCopy(store, head);
    return new StreamReader(store, storage.leases, storage.layers)
        .readStreams(head)
        .thenCompose(streams -> {
          OptionalLong lowest =
              streams.stream()
                  .filter(stream -> !stream.getEnded())
                  .mapToLong(stream -> stream.getProgress().getWatermark())
                  .min();
          CompletableFuture<RestoreRecord> restore =
              new RestoreRecordStore(storage.bucket).readRecord();
          // Without a live stream, this node has been fenced.
          return lowest.isEmpty()
              ? completedFuture(null)
              : new ChunkSelector(store, streams)
                  .selectChunks(lowest.getAsLong())
                  .thenCompose(selection -> {
                    HistoryHead.Builder next = addSelection(head, streams, selection);
                    SnapshotScheduler.advanceSnapshots(
                        next,
                        copied,
                        selection.epoch(),
                        settings,
                        storage.bucket.getEarliestSeconds());
                    MisdatedPeriods.updatePeriods(head, next, clock.getLatestSeconds());
                    return restore.thenCompose(record -> {
                      RestorePeriods.updatePeriods(
                          head, next, record, storage.bucket.getEpochClock().getEpoch());
                      return replaceHead(store, head, etag, next);
                    });
                  });
        });
  }

  private static HistoryHead.Builder addSelection(
      HistoryHead head, List<StreamPosition> streams, ChunkSelector.Selection selection) {
    HistoryHead.Builder next =
        head.toBuilder()
            .setWatermark(Math.max(head.getWatermark(), selection.epoch()))
            .clearStreams()
            .addAllStreams(streams.stream().map(selection::advanceStream).toList());
    if (!selection.chunks().isEmpty()) {
      next.setLatestManifest(
          HistoryManifest.newBuilder()
              .setNumber(head.getLatestManifest().getNumber() + 1)
              .setWatermark(next.getWatermark())
              .addAllChunks(selection.chunks()));
    }
    return next;
  }

  /**
   * Writes nothing if only the progress of some streams has changed, which a later round rereads.
   */
  private static CompletableFuture<Void> replaceHead(
      HistoryStore store, HistoryHead head, @Nullable String etag, HistoryHead.Builder next) {
    if (removeProgress(head).equals(removeProgress(next.build()))) {
      return completedFuture(null);
    }
    HistoryManifest previous = head.getLatestManifest();
    return (previous.getNumber() == 0 || previous.equals(next.getLatestManifest())
            ? CompletableFuture.<Void>completedFuture(null)
            : store.writeManifest(previous))
        .thenCompose(_ -> Futures.discardResult(store.writeHead(next, etag)));
  }

  private static HistoryHead removeProgress(HistoryHead head) {
    HistoryHead.Builder reduced = head.toBuilder();
    reduced.getStreamsBuilderList().forEach(StreamPosition.Builder::clearProgress);
    return reduced.build();
  }

  private CompletableFuture<Void> reportStall(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (!(cause instanceof CorruptObjectException
        || cause instanceof StreamReader.StalledException)) {
      return failedFuture(failure);
    }
    if (failedRoundCount++ == 0) {
      reportNanos = scope.readNanos();
    } else if (scope.hasElapsed(reportNanos, STALL_REPORT_INTERVAL)) {
      reportNanos = scope.readNanos();
      logger.error("The history cannot advance: {}", cause.getMessage());
    }
    return completedFuture(null);
  }
}
