package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.HistoryManifest;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellChanges;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Determines the state of every shard at a past time: a snapshot, and its later changes from the
 * epochs before that time. It writes nothing, and nodes take no part.
 *
 * <p>Invariant: the cut holds the cause of each of its changes, so senders and receivers agree on
 * every message. Memory holds about one merged change for each cell that has changed since the
 * snapshot.
 *
 * <p>Not thread-safe. The event loop owns each instance, which reads one cut.
 */
public final class HistoryCutReader {
  private static final int READ_AHEAD_MANIFEST_COUNT = 128;
  private static final long READ_AHEAD_BYTES = 32 << 20;
  private static final long MIN_MERGE_BYTES = 256 << 10;

  /** Exceeds the time for which a fleet that starts on the cut would keep a reply. */
  private static final long REPLY_RETENTION_SECONDS = 2 * ExpiryHorizon.RETENTION.toSeconds();

  /** The changes of one shard since the snapshot. */
  private static final class LaterChanges {
    List<CellChange> changes = new ArrayList<>();
    ByteString keyEntries = ByteString.EMPTY;
    long mergedBytes;
    long addedBytes;
  }

  private final HistoryView view;
  private final SnapshotInfo snapshot;
  private final SnapshotCoverage coverage;
  private final long endEpoch;
  private final ReadAhead readAhead;
  private final Map<ShardId, LaterChanges> changesByShard = new HashMap<>();

  private HistoryCutReader(
      HistoryView view, SnapshotInfo snapshot, SnapshotCoverage coverage, long endEpoch) {
    this.view = view;
    this.readAhead = new ReadAhead(view.store(), READ_AHEAD_MANIFEST_COUNT, READ_AHEAD_BYTES);
    this.snapshot = snapshot;
    this.coverage = coverage;
    this.endEpoch = endEpoch;
  }

  /**
   * Passes the shards at {@code time} to {@code handler}, as records whose inline changes may have
   * any size, and returns its result. Fails with {@link CorruptObjectException}, or with {@link
   * HistoryException}, also if the snapshot expires while {@code handler} reads its files.
   */
  public static <T> CompletableFuture<T> readCut(
      TaskScope scope,
      Bucket bucket,
      Instant time,
      Function<List<OwnershipRecord>, CompletableFuture<T>> handler) {
    Instant endTime = time.truncatedTo(ChronoUnit.SECONDS);
    return HistoryView.openView(scope, bucket)
        .thenCompose(view -> {
          SnapshotInfo snapshot = selectSnapshot(view.head(), endTime);
          return view.explainMissingObject(
              view.readCoverage(snapshot)
                  .thenCompose(coverage ->
                      new HistoryCutReader(view, snapshot, coverage, endTime.getEpochSecond())
                          .readShards())
                  .thenCompose(cut -> view.confirmCurrent().thenCompose(_ -> handler.apply(cut))),
              current -> {
                if (!current.head().getSnapshotsList().contains(snapshot)) {
                  throw new HistoryException(
                      HistoryException.Reason.TIME_OUT_OF_RANGE,
                      "The history at %s has expired during the read".formatted(endTime));
                }
              });
        });
  }

  static SnapshotInfo selectSnapshot(HistoryHead head, Instant time) {
    Range<Instant> times = HistoryStatus.getRestorableTimes(head);
    if (!times.contains(time)) {
      throw new HistoryException(
          HistoryException.Reason.TIME_OUT_OF_RANGE,
          "The time is %s, but the history reaches from %s to %s"
              .formatted(time, times.lowerEndpoint(), times.upperEndpoint()));
    }
    RestorePeriods.checkTime(head, time);
    MisdatedPeriods.checkTime(head, time);
    return head.getSnapshotsList().reversed().stream()
        .filter(snapshot -> snapshot.getEndEpoch() < time.getEpochSecond())
        .findFirst()
        .orElseThrow();
  }

  private CompletableFuture<List<OwnershipRecord>> readShards() {
    var added = new CompletableFuture<Void>();
    addManifests(snapshot.getStartManifest() + 1, added);
    return added.thenCompose(_ ->
        Futures.mapAll(
            coverage.listShards(),
            shard -> view.store().readShard(snapshot, shard).thenApply(this::addLaterChanges)));
  }

  /**
   * Adds the manifests from {@code number} on, and then completes {@code added}. The cut ends with
   * the first one, from the snapshot's end on, that reaches its time.
   */
  private void addManifests(long number, CompletableFuture<Void> added) {
    if (number > view.getLatestManifestNumber()) {
      added.complete(null);
      return;
    }
    var _ =
        readAhead
            .readManifest(view.head(), number)
            .thenCompose(manifest -> addChunks(manifest).thenApply(_ -> manifest.getWatermark()))
            .whenComplete((watermark, failure) -> {
              if (failure != null) {
                added.completeExceptionally(failure);
              } else if (number >= snapshot.getEndManifest() && watermark + 1 >= endEpoch) {
                added.complete(null);
              } else {
                // A new task keeps the stack from growing with the number of manifests.
                view.store().scope().schedule(Duration.ZERO, () -> addManifests(number + 1, added));
              }
            });
  }

  private CompletableFuture<Void> addChunks(HistoryManifest manifest) {
    CompletableFuture<Void> added = completedFuture(null);
    for (List<ChunkId> chunks : Multimaps.asMap(ReadAhead.groupByEpoch(manifest)).values()) {
      if (chunks.getFirst().getEpoch() < endEpoch) {
        added =
            added
                .thenCompose(_ -> Futures.flatMapAll(chunks, readAhead::readChunk))
                .thenAccept(this::addRecords);
      }
    }
    return added;
  }

  private void addRecords(List<LogRecord> records) {
    records.stream()
        .filter(record -> !coverage.containsRecord(record))
        .forEach(record -> addChange(record.getChange()));
  }

  private void addChange(CellChange change) {
    LaterChanges later =
        changesByShard.computeIfAbsent(
            coverage.findShard(change.getHash()), _ -> new LaterChanges());
    // The fields of a decoded change share the memory of its whole chunk.
    later.changes.add(Frames.parsePayload("", change.toByteString(), CellChange.parser()));
    later.addedBytes += change.getSerializedSize();
    if (later.addedBytes > Math.max(MIN_MERGE_BYTES, later.mergedBytes)) {
      later.keyEntries = later.keyEntries.concat(KeyFileStore.collectEntries(later.changes));
      later.changes =
          new ArrayList<>(
              CellChanges.mergeByCell(
                  later.changes, Math.max(0, endEpoch - REPLY_RETENTION_SECONDS)));
      later.mergedBytes = later.changes.stream().mapToLong(CellChange::getSerializedSize).sum();
      later.addedBytes = 0;
    }
  }

  private OwnershipRecord addLaterChanges(OwnershipRecord record) {
    LaterChanges later = changesByShard.getOrDefault(ShardId.of(record), new LaterChanges());
    // A change without a cell carries the key entries of the merged changes. A merge drops it.
    return record.toBuilder()
        .addInlineChanges(
            CellChange.newBuilder()
                .setHash(ShardId.of(record).getStartHash())
                .setKeyEntries(later.keyEntries))
        .addAllInlineChanges(later.changes)
        .build();
  }
}
