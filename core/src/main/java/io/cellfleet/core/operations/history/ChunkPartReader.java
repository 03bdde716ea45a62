package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.ChangePosition;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.FeedCursor;
import io.cellfleet.core.proto.HistoryManifest;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.storage.state.CellChanges;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Reads the chunks that follow a cursor, in two round trips: the next manifests, and then as many
 * of their chunks as fit a number of bytes. A manifest's order is the feed's, so a consumer reads
 * each chunk once however large an epoch is.
 *
 * <p>Not thread-safe. The event loop owns each instance, which serves one call.
 */
final class ChunkPartReader {
  private static final int MAX_MANIFEST_COUNT = 32;

  /** Bounds the duration of a step if the chunks are small. */
  private static final int MAX_CHUNK_COUNT = 512;

  private final HistoryView view;
  private final FeedCursor cursor;
  private final CompletableFuture<Predicate<LogRecord>> isInSnapshot;
  private final FeedReadLimiter limiter;
  private final List<CompletableFuture<PagePart>> parts = new ArrayList<>();
  private long remainingBytes;

  /** The manifest of {@code cursor} must be in {@code view}. */
  ChunkPartReader(
      HistoryView view,
      FeedCursor cursor,
      CompletableFuture<Predicate<LogRecord>> isInSnapshot,
      FeedReadLimiter limiter,
      long maxBytes) {
    this.view = view;
    this.cursor = cursor;
    this.isInSnapshot = isInSnapshot;
    this.limiter = limiter;
    this.remainingBytes = maxBytes;
  }

  /** Returns a part for each chunk, and at least one. */
  CompletableFuture<List<PagePart>> readParts() {
    List<CompletableFuture<HistoryManifest>> manifests =
        LongStream.rangeClosed(
                cursor.getPosition().getManifestNumber(), view.getLatestManifestNumber())
            .limit(MAX_MANIFEST_COUNT)
            .mapToObj(number -> view.store().readManifest(view.head(), number))
            .toList();
    return requestChunks(manifests.iterator(), cursor.getPosition().getChunkIndex())
        .thenCompose(_ -> Futures.mapAll(parts, Function.identity()));
  }

  /** Does not wait for the manifests that follow the last chunk that fits. */
  private CompletableFuture<Void> requestChunks(
      Iterator<CompletableFuture<HistoryManifest>> manifests, int firstIndex) {
    return manifests
        .next()
        .thenCompose(manifest ->
            requestChunks(manifest, firstIndex) && manifests.hasNext()
                ? requestChunks(manifests, 0)
                : completedFuture(null));
  }

  /** Returns whether all chunks of {@code manifest} from {@code firstIndex} on have fit. */
  private boolean requestChunks(HistoryManifest manifest, int firstIndex) {
    if (firstIndex < 0 || firstIndex >= manifest.getChunksCount()) {
      throw new HistoryException(HistoryException.Reason.INVALID_CURSOR, "The cursor is malformed");
    }
    for (int index = firstIndex; index < manifest.getChunksCount(); index++) {
      ChunkId chunk = manifest.getChunks(index);
      remainingBytes -= chunk.getChangeBytes();
      if ((remainingBytes < 0 && !parts.isEmpty()) || parts.size() == MAX_CHUNK_COUNT) {
        return false;
      }
      ChangePosition next =
          index + 1 == manifest.getChunksCount()
              ? ChangeFeed.buildPositionAfter(manifest.getNumber())
              : ChangePosition.newBuilder()
                  .setManifestNumber(manifest.getNumber())
                  .setChunkIndex(index + 1)
                  .build();
      FeedCursor nextCursor = cursor.toBuilder().setPosition(next).build();
      parts.add(limiter.runRead(chunk.getChangeBytes(), () -> readPart(chunk, nextCursor)));
    }
    return true;
  }

  private CompletableFuture<PagePart> readPart(ChunkId chunk, FeedCursor nextCursor) {
    return view.store()
        .readChunk(chunk)
        .thenCompose(records ->
            isInSnapshot.thenCompose(skipped ->
                view.store().scope().compute(() -> buildPart(records, skipped, nextCursor))));
  }

  private static PagePart buildPart(
      List<LogRecord> records, Predicate<LogRecord> isInSnapshot, FeedCursor nextCursor) {
    List<FeedChange> changes = new ArrayList<>();
    for (LogRecord record : records) {
      CellChange change = record.getChange();
      if (PagePart.matchesFilter(nextCursor, change.getType(), change.getId())
          && !isInSnapshot.test(record)) {
        FeedChange item = FeedChange.of(change, record.getEpoch(), CellChanges.deletesCell(change));
        if (item.reset() || !item.run().isEmpty()) {
          changes.add(item);
        }
      }
    }
    return new PagePart(changes, nextCursor);
  }
}
