package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.EpochClock;
import io.cellfleet.core.proto.ArchiveProgress;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.ChunkWriter;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.history.HistoryStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While history is on, copies this incarnation's changes into chunks, one epoch at a time, and
 * publishes that progress in the lease. No commit waits for it.
 *
 * <p>Invariant: every change that is in no chunk, future ones included, has an epoch above the
 * lease's watermark, and a sequence above the lease's base sequence, so a recovery retains it.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class RecordArchiver {
  private static final Logger logger = LoggerFactory.getLogger(RecordArchiver.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /**
   * An epoch ends after this time even if it is ahead of the store's time. This exceeds a second,
   * so that the store's time catches up.
   */
  private static final Duration MAX_EPOCH_DURATION = Duration.ofMillis(2_500);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** The state for one history. */
  private static final class Archive {
    final ChunkWriter writer;
    final Deque<LogRecord> unarchivedRecords = new ArrayDeque<>();
    ArchiveProgress progress;

    Archive(ChunkWriter writer, ArchiveProgress progress) {
      this.writer = writer;
      this.progress = progress;
    }
  }

  private final TaskScope scope;
  private final StorageSubsystem storage;
  private final EpochClock clock;
  private final BooleanSupplier isJoined;
  private final LongFunction<CompletableFuture<Void>> awaitCommit;
  private @Nullable Archive archive;
  private long appendedSequence;
  private long observedEpoch;
  private long epochStartNanos;

  RecordArchiver(
      TaskScope scope,
      StorageSubsystem storage,
      BooleanSupplier isJoined,
      LongFunction<CompletableFuture<Void>> awaitCommit) {
    this.scope = scope;
    this.storage = storage;
    this.clock = storage.bucket.getEpochClock();
    this.isJoined = isJoined;
    this.awaitCommit = awaitCommit;
  }

  /**
   * Completes once this incarnation may append records. Its marker must already exist, so that
   * either a new history waits for this incarnation, or this read of the settings finds it.
   */
  public CompletableFuture<Void> followSettings() {
    return storage
        .settings
        .pollSettings()
        .thenCompose(_ -> adoptWatermark())
        .thenCompose(_ -> {
          storage.settings.addListener(current -> scope.spawn(applySettings(current)));
          return storage
              .settings
              .findSettings()
              .map(this::applySettings)
              .orElseGet(() ->
                  storage.lease.updateLeaseNow(
                      draft -> draft.setArchive(ArchiveProgress.getDefaultInstance())));
        });
  }

  boolean isArchiving() {
    return archive != null;
  }

  /** Returns {@link Long#MAX_VALUE} if every change is in a chunk, or history is off. */
  long getFirstUnarchivedSequence() {
    return archive == null || archive.unarchivedRecords.isEmpty()
        ? Long.MAX_VALUE
        : archive.unarchivedRecords.element().getSequence();
  }

  /** Must precede each change: no tick runs during a slow write of a chunk, or a process pause. */
  long updateEpoch() {
    if (archive != null) {
      clock.advanceTo(getPastSeconds());
    }
    return clock.getEpoch();
  }

  /** Returns {@code record} with the current epoch, and retains it for a chunk. */
  LogRecord addRecord(LogRecord.Builder record) {
    LogRecord stamped = record.setEpoch(clock.getEpoch()).build();
    appendedSequence = stamped.getSequence();
    if (archive != null && !stamped.hasTransfer()) {
      archive.unarchivedRecords.add(stamped);
    }
    return stamped;
  }

  /** Chunks expire by their epoch, so a node whose time is behind must not begin with that time. */
  private CompletableFuture<Void> adoptWatermark() {
    long historyId = storage.settings.findSettings().map(HistorySettings::getHistoryId).orElse(0L);
    return historyId == 0
        ? completedFuture(null)
        : CorruptObjectException.handleWith(
            new HistoryStore(scope, storage.bucket, historyId)
                .findHead()
                .thenAccept(found ->
                    found.ifPresent(head -> clock.advanceTo(head.value().getWatermark() + 1))),
            _ -> {});
  }

  /** If {@code settings} have a new history, completes once the lease has its id. */
  private CompletableFuture<Void> applySettings(FleetSettings settings) {
    long historyId = HistorySettings.getHistoryId(settings);
    if (historyId == 0) {
      archive = null;
      var _ = storage.lease.updateLease(Lease.Builder::clearArchive);
      return completedFuture(null);
    }
    if (archive != null && archive.progress.getHistoryId() == historyId) {
      return completedFuture(null);
    }
    advanceClock();
    var store = new HistoryStore(scope, storage.bucket, historyId);
    var started =
        new Archive(
            new ChunkWriter(store, storage.layers, storage.lease.getIncarnation()),
            ArchiveProgress.newBuilder()
                .setHistoryId(historyId)
                .setStartSequence(appendedSequence)
                .setArchivedSequence(appendedSequence)
                .setStartEpoch(clock.getEpoch())
                .setWatermark(clock.getEpoch() - 1)
                .build());
    archive = started;
    scheduleTick(started, TICK_INTERVAL);
    return storage.lease.updateLeaseNow(draft -> draft.setArchive(started.progress));
  }

  private void scheduleTick(Archive ticking, Duration delay) {
    scope.schedule(
        delay,
        () -> {
          if (ticking.equals(archive)) {
            scope.spawn(
                CorruptObjectException.handleWith(
                    archiveEndedEpochs(ticking).thenRun(() -> scheduleTick(ticking, TICK_INTERVAL)),
                    corruption -> {
                      logger.error(
                          "Cannot add a change to the history: {}", corruption.getMessage());
                      scheduleTick(ticking, RETRY_DELAY);
                    }));
          }
        });
  }

  /**
   * An epoch that is ahead spreads to all nodes and never decreases. So until the peers' wall
   * clocks check the store's time, this node's own wall clock does.
   */
  private long getPastSeconds() {
    long storeSeconds = storage.bucket.getEpochSeconds();
    return isJoined.getAsBoolean()
        ? storeSeconds
        : Math.min(storeSeconds, scope.readWallMillis() / 1_000);
  }

  private void advanceClock() {
    // The watermark 0 stands for a history that has not begun.
    clock.advanceTo(Math.max(2, getPastSeconds()));
    if (clock.getEpoch() == observedEpoch
        && scope.hasElapsed(epochStartNanos, MAX_EPOCH_DURATION)) {
      clock.advanceTo(observedEpoch + 1);
    }
    if (clock.getEpoch() != observedEpoch) {
      observedEpoch = clock.getEpoch();
      epochStartNanos = scope.readNanos();
    }
  }

  private CompletableFuture<Void> archiveEndedEpochs(Archive ticking) {
    advanceClock();
    long watermark = clock.getEpoch() - 1;
    if (watermark == ticking.progress.getWatermark()) {
      return completedFuture(null);
    }
    List<LogRecord> records =
        ticking.unarchivedRecords.stream()
            .takeWhile(record -> record.getEpoch() <= watermark)
            .toList();
    return awaitCommit
        .apply(records.isEmpty() ? 0 : records.getLast().getSequence())
        .thenCompose(_ -> ticking.writer.writeChunks(ticking.progress, records))
        .thenAccept(progress -> {
          records.forEach(_ -> ticking.unarchivedRecords.remove());
          ticking.progress = progress.toBuilder().setWatermark(watermark).build();
          if (ticking.equals(archive)) {
            // The feed waits for the slowest node, so a periodic renewal would add a whole
            // interval.
            var _ = storage.lease.updateLeaseNow(draft -> draft.setArchive(ticking.progress));
          }
        });
  }
}
