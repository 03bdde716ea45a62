package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.ChangePosition;
import io.cellfleet.core.proto.FeedCursor;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads the change feed from the bucket alone. A cursor holds all state, so any node or tool can
 * continue it.
 *
 * <p>Invariant: a chain of cursors yields every committed change of the cells' code once, and each
 * cell's changes in version order.
 *
 * @param maxPageBytes bounds the changes of a page, and the objects that are read at once for it. A
 *     page takes a fixed number of round trips, so this also bounds one consumer's rate.
 */
public record ChangeFeed(
    TaskScope scope, Bucket bucket, long maxPageBytes, FeedReadLimiter limiter) {
  public static final long MIN_PAGE_BYTES = 4 << 20;
  public static final long MAX_PAGE_BYTES = 16 << 20;

  /** Stands for the object's key in the checksum of a cursor's frame. */
  private static final String CURSOR_KEY = "cursor";

  /** Creates the feed of a process without cells. */
  public ChangeFeed(TaskScope scope, Bucket bucket, long maxPageBytes) {
    this(scope, bucket, maxPageBytes, Optional::empty);
  }

  /**
   * Creates the feed of a node, whose pages are smaller if {@code memoryPlan} has a small heap.
   *
   * @param currentBudget yields the budget of the current incarnation's cells, if there is one
   */
  public ChangeFeed(
      TaskScope scope,
      Bucket bucket,
      MemoryPlan memoryPlan,
      Supplier<Optional<MemoryBudget>> currentBudget) {
    this(
        scope,
        bucket,
        Math.clamp(memoryPlan.getOperationBufferBytes() / 8, MIN_PAGE_BYTES, MAX_PAGE_BYTES),
        currentBudget);
  }

  private ChangeFeed(
      TaskScope scope,
      Bucket bucket,
      long maxPageBytes,
      Supplier<Optional<MemoryBudget>> currentBudget) {
    this(scope, bucket, maxPageBytes, new FeedReadLimiter(scope, 2 * maxPageBytes, currentBudget));
  }

  /**
   * Returns the next changes. If there are none, waits up to {@code maxWait} for some. Fails with
   * {@link HistoryException} or {@link CorruptObjectException}.
   */
  public CompletableFuture<FeedPage> readPage(FeedPosition position, Duration maxWait) {
    return readPage(position, () -> maxWait);
  }

  /** Like the other overload, for a caller that may shorten the wait meanwhile. */
  public CompletableFuture<FeedPage> readPage(FeedPosition position, Supplier<Duration> maxWait) {
    return completedFuture(position)
        .thenApply(ChangeFeed::decodeCursor)
        .thenCompose(decoded ->
            HistoryView.openView(scope, bucket)
                .thenCompose(view ->
                    readPage(
                        view,
                        position instanceof FeedPosition.Cursor
                            ? decoded
                            : startCursor(view, decoded, position instanceof FeedPosition.Snapshot),
                        maxWait)));
  }

  public CompletableFuture<HistoryStatus> readStatus() {
    return HistoryStatus.readStatus(scope, bucket);
  }

  private CompletableFuture<FeedPage> readPage(
      HistoryView view, FeedCursor cursor, Supplier<Duration> maxWait) {
    return view.explainMissingObject(
        new PageReader(view, cursor, maxPageBytes, limiter, maxWait).readPage(),
        current -> PageReader.checkCursor(current, cursor));
  }

  private static FeedCursor startCursor(HistoryView view, FeedCursor filter, boolean fromSnapshot) {
    FeedCursor.Builder cursor = filter.toBuilder().setHistoryId(view.store().keys().historyId());
    if (!fromSnapshot) {
      return cursor.setPosition(buildPositionAfter(view.getLatestManifestNumber())).build();
    }
    SnapshotInfo snapshot = view.head().getSnapshotsList().getLast();
    return cursor
        .setSnapshotEpoch(snapshot.getStartEpoch())
        .setSnapshotHash(0)
        .setPosition(buildPositionAfter(snapshot.getStartManifest()))
        .build();
  }

  static ChangePosition buildPositionAfter(long manifestNumber) {
    return ChangePosition.newBuilder().setManifestNumber(manifestNumber + 1).build();
  }

  /**
   * Returns whether {@code cursor} continues a feed with this filter, or throws as a read would.
   */
  public static boolean hasFilter(String cursor, String type, String idPrefix) {
    FeedCursor parsed = parseCursor(cursor);
    return parsed.getType().equals(type) && parsed.getIdPrefix().equals(idPrefix);
  }

  static String encodeCursor(FeedCursor cursor) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Frames.encode(CURSOR_KEY, cursor).toByteArray());
  }

  /** For the start of a feed, the result has only the filter. */
  private static FeedCursor decodeCursor(FeedPosition position) {
    return switch (position) {
      case FeedPosition.Snapshot(String type, String idPrefix) -> createFilter(type, idPrefix);
      case FeedPosition.Now(String type, String idPrefix) -> createFilter(type, idPrefix);
      case FeedPosition.Cursor(String text) -> parseCursor(text);
    };
  }

  private static FeedCursor createFilter(String type, String idPrefix) {
    return FeedCursor.newBuilder().setType(type).setIdPrefix(idPrefix).build();
  }

  private static FeedCursor parseCursor(String text) {
    try {
      return Frames.decode(
          CURSOR_KEY,
          ByteString.copyFrom(Base64.getUrlDecoder().decode(text)),
          FeedCursor.parser());
    } catch (IllegalArgumentException | CorruptObjectException _) {
      throw new HistoryException(
          HistoryException.Reason.INVALID_CURSOR,
          "The cursor is malformed; pass the cursor of the previous page unchanged");
    }
  }
}
