package io.cellfleet.core.operations.history;

import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.FeedCursor;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.reader.StoredContent;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads the cells of a snapshot that follow {@code cursor}, in parallel hash ranges. */
record SnapshotPartReader(
    HistoryStore store,
    SnapshotInfo snapshot,
    SnapshotCoverage coverage,
    FeedCursor cursor,
    FeedReadLimiter limiter) {
  private static final long RANGE_BYTES = 2 << 20;

  /** A record can hold 4 MiB of changes, but seldom does. */
  private static final int MAX_SHARD_COUNT = 8;

  /** Reads about {@code maxBytes}, and at least one range. */
  CompletableFuture<List<PagePart>> readParts(long maxBytes) {
    long startHash = cursor.getSnapshotHash();
    if (!ShardId.ROOT.containsHash(startHash)) {
      throw new HistoryException(HistoryException.Reason.INVALID_CURSOR, "The cursor is malformed");
    }
    return Futures.mapAll(
            coverage.listShards().stream()
                .filter(shard -> shard.getEndHash() > startHash)
                .limit(Math.clamp(maxBytes / RANGE_BYTES, 1, MAX_SHARD_COUNT))
                .toList(),
            shard -> store.readShard(snapshot, shard))
        .thenCompose(
            records -> Futures.flatMapAll(requestRanges(records, maxBytes), Function.identity()));
  }

  private List<CompletableFuture<List<PagePart>>> requestRanges(
      List<OwnershipRecord> records, long maxBytes) {
    var reader = new BucketReader(store.scope(), store.bucket());
    List<CompletableFuture<List<PagePart>>> ranges = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (OwnershipRecord record : records) {
      StoredContent content = BucketReader.getContent(record, BucketReader.OwnerLog.EMPTY);
      Range<Long> unreadHashes =
          ShardId.of(record).getHashRange().intersection(Range.atLeast(cursor.getSnapshotHash()));
      for (Range<Long> hashes : content.splitRange(unreadHashes, RANGE_BYTES)) {
        long rangeBytes = content.countBytes(hashes);
        remainingBytes -= rangeBytes;
        if (remainingBytes < 0 && !ranges.isEmpty()) {
          return ranges;
        }
        ranges.add(
            limiter.runRead(
                rangeBytes,
                () ->
                    reader
                        .readCells(content, hashes)
                        .thenCompose(
                            cells -> store.scope().compute(() -> buildParts(cells, hashes)))));
      }
    }
    return ranges;
  }

  /** Cells with equal hashes share a part, because a cursor has only the hash. */
  private List<PagePart> buildParts(Map<CellId, CellState> cells, Range<Long> hashes) {
    List<PagePart> parts = new ArrayList<>();
    List<FeedChange> changes = new ArrayList<>();
    long previousHash = -1;
    for (Map.Entry<CellId, CellState> cell : cells.entrySet()) {
      CellId id = cell.getKey();
      if (!PagePart.matchesFilter(cursor, id.type(), id.id())) {
        continue;
      }
      FeedChange change =
          FeedChange.of(cell.getValue().toChange(id), snapshot.getEndEpoch(), /* reset= */ true);
      if (change.run().isEmpty()) {
        continue;
      }
      if (!changes.isEmpty() && id.hash() != previousHash) {
        parts.add(new PagePart(changes, buildCursor(id.hash())));
        changes = new ArrayList<>();
      }
      changes.add(change);
      previousHash = id.hash();
    }
    parts.add(new PagePart(changes, buildCursor(hashes.upperEndpoint())));
    return parts;
  }

  private FeedCursor buildCursor(long nextHash) {
    return ShardId.ROOT.containsHash(nextHash)
        ? cursor.toBuilder().setSnapshotHash(nextHash).build()
        : cursor.toBuilder().clearSnapshotHash().build();
  }
}
