package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SnapshotFiles;
import io.cellfleet.core.proto.SnapshotIndex;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.proto.SnapshotShard;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.history.RetainedFiles;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies every shard's ownership record, with the references to its layers and key files. The
 * records are read at different times, and their owners take no part. A record's generation and
 * checkpoint sequence tell a reader which changes of the history it already holds.
 *
 * <p>Not thread-safe. The node's event loop owns each instance, which writes one snapshot.
 */
final class SnapshotWriter {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotWriter.class);
  private static final int MAX_CONCURRENT_COPIES = 8;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

  private final HistoryStore store;
  private final OwnershipStore ownership;
  private final SnapshotInfo snapshot;
  private final WeightedSemaphore limiter = new WeightedSemaphore(MAX_CONCURRENT_COPIES);
  private final SortedMap<Long, SnapshotShard> shardsByStartHash = new TreeMap<>();
  private final LongStream.Builder fingerprints = LongStream.builder();
  private long endEpoch;

  SnapshotWriter(HistoryStore store, OwnershipStore ownership, SnapshotInfo pending) {
    this.store = store;
    this.ownership = ownership;
    this.snapshot = pending.toBuilder().setAttemptId(store.scope().getRandom().nextLong()).build();
  }

  /** Returns the snapshot with its attempt and end epoch. Waits for a damaged record's repair. */
  CompletableFuture<SnapshotInfo> writeSnapshot() {
    return copyTree(ShardId.ROOT)
        .thenCompose(_ -> store.scope().compute(this::buildFiles))
        .thenCompose(files ->
            CompletableFuture.allOf(
                store.writeObject(store.keys().getFilesKey(snapshot), files),
                store.writeObject(
                    store.keys().getIndexKey(snapshot),
                    SnapshotIndex.newBuilder().addAllShards(shardsByStartHash.values()).build())))
        .thenApply(_ -> snapshot.toBuilder().setEndEpoch(endEpoch).build());
  }

  private SnapshotFiles buildFiles() {
    SnapshotFiles.Builder files = SnapshotFiles.newBuilder();
    fingerprints.build().sorted().forEach(files::addFingerprints);
    return files.build();
  }

  private CompletableFuture<Void> copyTree(ShardId shard) {
    return CorruptObjectException.recoverWith(
            limiter.submit(1, () -> copyRecord(shard)),
            corruption -> {
              logger.error("Cannot write a snapshot of the history: {}", corruption.getMessage());
              return store.scope().sleep(RETRY_DELAY).thenApply(_ -> List.of(shard));
            })
        .thenCompose(remaining -> Futures.runAll(remaining, this::copyTree));
  }

  /** Returns the shards that remain to be copied in place of {@code shard}. */
  private CompletableFuture<List<ShardId>> copyRecord(ShardId shard) {
    return ownership
        .readRecordWithoutRepair(shard, Priority.CHECKPOINT)
        .thenCompose(record ->
            record.getSplitState() == SplitState.SPLIT_COMPLETE
                ? completedFuture(shard.getChildren())
                : Futures.runAll(
                        OwnershipStore.isSplit(record) ? record.getChildrenList() : List.of(record),
                        this::copyLeaf)
                    .thenApply(_ -> List.of()));
  }

  private CompletableFuture<Void> copyLeaf(OwnershipRecord leaf) {
    ShardId shard = ShardId.of(leaf);
    endEpoch = Math.max(endEpoch, leaf.getEpoch());
    RetainedFiles.streamFingerprints(leaf).forEach(fingerprints);
    shardsByStartHash.put(
        shard.getStartHash(),
        SnapshotShard.newBuilder()
            .setShard(leaf.getShard())
            .setGeneration(leaf.getGeneration())
            .setCheckpointSequence(leaf.getCheckpointSequence())
            .build());
    return store.writeObject(store.keys().getShardKey(snapshot, shard), leaf);
  }
}
