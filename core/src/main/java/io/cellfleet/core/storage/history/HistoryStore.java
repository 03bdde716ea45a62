package io.cellfleet.core.storage.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.HistoryManifest;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.proto.SnapshotIndex;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads and writes the objects of one history. Large ones are encoded off the event loop. */
public record HistoryStore(TaskScope scope, Bucket bucket, HistoryKeys keys) {
  /** For all reads, and for the small writes that the feed's delay depends on. */
  public static final Priority PRIORITY = Priority.DISCOVERY;

  public HistoryStore(TaskScope scope, Bucket bucket, long historyId) {
    this(scope, bucket, new HistoryKeys(historyId));
  }

  public CompletableFuture<Optional<Versioned<HistoryHead>>> findHead() {
    return bucket.find(keys.getHeadKey(), HistoryHead.parser(), PRIORITY);
  }

  /** Returns an empty head if the history has not begun, and fails if its head has been lost. */
  public CompletableFuture<HistoryHead> readHead() {
    return findHead()
        .thenCompose(found ->
            found.isPresent() ? completedFuture(found.get().value()) : confirmMissingHead());
  }

  private CompletableFuture<HistoryHead> confirmMissingHead() {
    return Futures.mapAll(
            List.of(keys.getManifestPrefix(), keys.getSnapshotPrefix()),
            prefix -> bucket.containsPrefix(prefix, PRIORITY))
        .thenCompose(found ->
            found.contains(true)
                ? bucket
                    .read(keys.getHeadKey(), HistoryHead.parser(), PRIORITY)
                    .thenApply(Versioned::value)
                : completedFuture(HistoryHead.getDefaultInstance()));
  }

  /** Replaces the head that has {@code expectedEtag}, or creates it when that is null. */
  public CompletableFuture<CasResult<HistoryHead>> writeHead(
      HistoryHead.Builder head, @Nullable String expectedEtag) {
    return bucket.compareAndSet(
        keys.getHeadKey(),
        expectedEtag,
        head.setWriteId(scope.getRandom().nextLong()).build(),
        HistoryHead.parser(),
        PRIORITY);
  }

  /** Stores the latest manifest of a head, before a later head replaces it. Idempotent. */
  public CompletableFuture<Void> writeManifest(HistoryManifest manifest) {
    String key = keys.getManifestKey(manifest.getNumber());
    return bucket
        .compareAndSet(key, null, manifest, HistoryManifest.parser(), PRIORITY)
        .thenAccept(result -> {
          if (result instanceof CasResult.Conflict<HistoryManifest>) {
            throw new CorruptObjectException(
                keys.getHeadKey(), "has been put back: it differs from key=" + key);
          }
        });
  }

  /** {@code number} is at most that of the latest manifest of {@code head}. */
  public CompletableFuture<HistoryManifest> readManifest(HistoryHead head, long number) {
    return number == head.getLatestManifest().getNumber()
        ? completedFuture(head.getLatestManifest())
        : readObject(keys.getManifestKey(number), HistoryManifest.parser());
  }

  public CompletableFuture<List<LogRecord>> readChunk(ChunkId chunk) {
    return readObject(keys.getChunkKey(chunk), RecordBlock.parser())
        .thenApply(RecordBlock::getRecordsList);
  }

  public CompletableFuture<SnapshotIndex> readIndex(SnapshotInfo snapshot) {
    return readObject(keys.getIndexKey(snapshot), SnapshotIndex.parser());
  }

  public CompletableFuture<OwnershipRecord> readShard(SnapshotInfo snapshot, ShardId shard) {
    return readObject(keys.getShardKey(snapshot, shard), OwnershipRecord.parser());
  }

  /** Creates an immutable object. All writers of {@code key} have the same {@code message}. */
  public CompletableFuture<Void> writeObject(String key, MessageLite message) {
    return scope
        .compute(() -> Frames.encode(key, message))
        .thenCompose(frame -> bucket.createUnique(key, frame, Priority.CHECKPOINT));
  }

  <T> CompletableFuture<T> readObject(String key, Parser<T> parser) {
    return bucket
        .readBytes(key, PRIORITY)
        .thenCompose(frame -> scope.compute(() -> Frames.decode(key, frame, parser)));
  }
}
