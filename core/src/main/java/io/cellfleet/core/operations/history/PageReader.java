package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.ChangePosition;
import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.FeedCursor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.reader.StoredContent;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of the feed, in steps that each read a hash range of the snapshot or one epoch.
 *
 * <p>Invariant: after each step, {@code cursor} follows exactly the {@code changes}.
 *
 * <p>Not thread-safe. The event loop owns each instance, and a worker has it only while the event
 * loop waits for that worker.
 */
final class PageReader {
  private static final long MAX_PAGE_BYTES = 4 << 20;
  private static final long SNAPSHOT_RANGE_BYTES = 2 << 20;
  private static final int READ_AHEAD_MANIFEST_COUNT = 32;
  private static final long MAX_CHUNK_BYTES = 8 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** A page that has changes ends after this time, even if it is not full. */
  private static final Duration MAX_FILL_TIME = Duration.ofSeconds(1);

  private final TaskScope scope;
  private final Supplier<Duration> maxWait;
  private final long startNanos;
  private final List<FeedChange> changes = new ArrayList<>();
  private final ReadAhead readAhead;
  private HistoryView view;
  private FeedCursor cursor;
  private long pageBytes;
  private boolean truncated;
  private @Nullable CompletableFuture<SnapshotCoverage> coverage;

  PageReader(HistoryView view, FeedCursor cursor, Supplier<Duration> maxWait) {
    this.scope = view.store().scope();
    this.view = view;
    this.readAhead = new ReadAhead(view.store(), READ_AHEAD_MANIFEST_COUNT, MAX_CHUNK_BYTES);
    this.cursor = cursor;
    this.maxWait = maxWait;
    this.startNanos = scope.readNanos();
  }

  /** Throws {@link HistoryException} unless {@code view} has all that follows {@code cursor}. */
  static void checkCursor(HistoryView view, FeedCursor cursor) {
    view.checkHistoryId(cursor.getHistoryId());
    SnapshotInfo oldest = view.head().getSnapshots(0);
    if (cursor.getManifestNumber() <= oldest.getStartManifest()
        || (cursor.getSnapshotEpoch() != 0 && cursor.getSnapshotEpoch() < oldest.getStartEpoch())) {
      throw new HistoryException(
          HistoryException.Reason.CURSOR_EXPIRED,
          "The cursor is older than the retained history; start again from a snapshot");
    }
    if (cursor.getManifestNumber() > view.getLatestManifestNumber() + 1
        || (cursor.getSnapshotEpoch() != 0 && findSnapshot(view, cursor).isEmpty())) {
      throw new HistoryException(
          HistoryException.Reason.CURSOR_EXPIRED,
          "The cursor is ahead of this bucket's history, which may be an older copy; start again");
    }
  }

  private static Optional<SnapshotInfo> findSnapshot(HistoryView view, FeedCursor cursor) {
    return view.head().getSnapshotsList().stream()
        .filter(snapshot -> snapshot.getStartEpoch() == cursor.getSnapshotEpoch())
        .findFirst();
  }

  CompletableFuture<FeedPage> readPage() {
    checkCursor(view, cursor);
    if (cursor.hasSnapshotHash()) {
      return readSnapshotRange().thenCompose(_ -> continuePage());
    }
    if (findSnapshot(view, cursor)
        .filter(snapshot -> cursor.getManifestNumber() > snapshot.getEndManifest())
        .isPresent()) {
      cursor = cursor.toBuilder().clearSnapshotEpoch().build();
    }
    if (!hasCaughtUp()) {
      return readEpoch().thenCompose(_ -> continuePage());
    }
    if (!changes.isEmpty() || scope.hasElapsed(startNanos, maxWait.get())) {
      return completedFuture(buildPage());
    }
    return scope
        .sleep(POLL_INTERVAL)
        .thenCompose(_ -> view.refreshHead())
        .thenCompose(refreshed -> {
          view = refreshed;
          return readPage();
        });
  }

  private boolean hasCaughtUp() {
    return !cursor.hasSnapshotHash() && cursor.getManifestNumber() > view.getLatestManifestNumber();
  }

  private CompletableFuture<FeedPage> continuePage() {
    Duration timeout =
        changes.isEmpty() ? Comparators.max(maxWait.get(), MAX_FILL_TIME) : MAX_FILL_TIME;
    return truncated || pageBytes >= MAX_PAGE_BYTES / 2 || scope.hasElapsed(startNanos, timeout)
        ? completedFuture(buildPage())
        : readPage();
  }

  private FeedPage buildPage() {
    return new FeedPage(
        ChangeFeed.encodeCursor(cursor),
        changes,
        Optional.of(HistoryStatus.getRestorableTimes(view.head()).upperEndpoint())
            .filter(_ -> hasCaughtUp()));
  }

  private CompletableFuture<SnapshotCoverage> readCoverage() {
    if (coverage == null) {
      coverage = view.readCoverage(findSnapshot(view, cursor).orElseThrow());
    }
    return coverage;
  }

  private CompletableFuture<Void> readSnapshotRange() {
    SnapshotInfo snapshot = findSnapshot(view, cursor).orElseThrow();
    long startHash = cursor.getSnapshotHash();
    if (!ShardId.ROOT.containsHash(startHash)) {
      throw new HistoryException(HistoryException.Reason.INVALID_CURSOR, "The cursor is malformed");
    }
    return readCoverage()
        .thenCompose(shards -> view.store().readShard(snapshot, shards.findShard(startHash)))
        .thenCompose(record -> {
          StoredContent content = BucketReader.getContent(record, BucketReader.OwnerLog.EMPTY);
          Range<Long> hashes =
              content
                  .splitRange(
                      Range.closedOpen(startHash, ShardId.of(record).getEndHash()),
                      SNAPSHOT_RANGE_BYTES)
                  .getFirst();
          return new BucketReader(scope, view.store().bucket())
              .readCells(content, hashes)
              .thenCompose(
                  cells -> scope.compute(() -> addCells(cells, hashes, snapshot.getEndEpoch())));
        })
        .thenAccept(nextHash ->
            cursor =
                ShardId.ROOT.containsHash(nextHash)
                    ? cursor.toBuilder().setSnapshotHash(nextHash).build()
                    : cursor.toBuilder().clearSnapshotHash().build());
  }

  /** Returns the first hash that has not been added. Cells with equal hashes share a page. */
  private long addCells(Map<CellId, CellState> cells, Range<Long> hashes, long epoch) {
    long previousHash = -1;
    for (Map.Entry<CellId, CellState> cell : cells.entrySet()) {
      CellId id = cell.getKey();
      if (!matchesFilter(cursor, id.type(), id.id())) {
        continue;
      }
      FeedChange change = FeedChange.of(cell.getValue().toChange(id), epoch, /* reset= */ true);
      if (change.run().isEmpty()) {
        continue;
      }
      if (pageBytes + change.countBytes() > MAX_PAGE_BYTES
          && !changes.isEmpty()
          && id.hash() != previousHash) {
        truncated = true;
        return id.hash();
      }
      changes.add(change);
      pageBytes += change.countBytes();
      previousHash = id.hash();
    }
    return hashes.upperEndpoint();
  }

  private CompletableFuture<Void> readEpoch() {
    CompletableFuture<Predicate<LogRecord>> isInSnapshot =
        cursor.getSnapshotEpoch() == 0
            ? completedFuture(_ -> false)
            : readCoverage().thenApply(shards -> shards::containsRecord);
    return readAhead
        .readManifest(view.head(), cursor.getManifestNumber())
        .thenApply(ReadAhead::groupByEpoch)
        .thenCompose(chunks -> {
          List<Long> epochs =
              chunks.keySet().stream().filter(epoch -> epoch >= cursor.getEpoch()).toList();
          return isInSnapshot
              .thenCompose(skipped ->
                  selectChanges(
                      epochs.isEmpty() ? List.of() : chunks.get(epochs.getFirst()), skipped))
              .thenAccept(selection -> addSelection(selection, epochs));
        });
  }

  private CompletableFuture<EpochSelection> selectChanges(
      List<ChunkId> chunks, Predicate<LogRecord> isInSnapshot) {
    var selection = new EpochSelection(MAX_PAGE_BYTES - pageBytes);
    var readLimiter = new WeightedSemaphore(MAX_CHUNK_BYTES);
    var selectionLock = new WeightedSemaphore(1);
    Function<List<LogRecord>, CompletableFuture<EpochSelection>> addChunk =
        records ->
            selectionLock.submit(
                1, () -> scope.compute(() -> addRecords(selection, records, isInSnapshot)));
    return Futures.runAll(
            chunks,
            chunk ->
                readLimiter.submit(
                    chunk.getChangeBytes(), () -> readAhead.readChunk(chunk).thenCompose(addChunk)))
        .thenApply(_ -> selection);
  }

  private EpochSelection addRecords(
      EpochSelection selection, List<LogRecord> records, Predicate<LogRecord> isInSnapshot) {
    for (LogRecord record : records) {
      CellChange change = record.getChange();
      ChangePosition position = EpochSelection.getPosition(record);
      if (matchesFilter(cursor, change.getType(), change.getId())
          && !isInSnapshot.test(record)
          && (!cursor.hasLastChange()
              || EpochSelection.ORDER.compare(position, cursor.getLastChange()) > 0)) {
        FeedChange item = FeedChange.of(change, record.getEpoch(), CellChanges.deletesCell(change));
        if (item.reset() || !item.run().isEmpty()) {
          selection.addChange(position, item);
        }
      }
    }
    return selection;
  }

  /** {@code epochs} are the manifest's remaining ones, and {@code selection} is from the first. */
  private void addSelection(EpochSelection selection, List<Long> epochs) {
    if (pageBytes + selection.getBytes() > MAX_PAGE_BYTES && !changes.isEmpty()) {
      // The next change is large, and begins the next page.
      truncated = true;
      return;
    }
    changes.addAll(selection.getChanges());
    pageBytes += selection.getBytes();
    FeedCursor.Builder next = cursor.toBuilder().clearLastChange();
    Optional<ChangePosition> truncation = selection.findTruncation();
    if (truncation.isPresent()) {
      truncated = true;
      next.setEpoch(epochs.getFirst()).setLastChange(truncation.get());
    } else if (epochs.size() > 1) {
      next.setEpoch(epochs.get(1));
    } else {
      next.clearEpoch().setManifestNumber(cursor.getManifestNumber() + 1);
    }
    cursor = next.build();
  }

  private static boolean matchesFilter(FeedCursor filter, String type, String id) {
    return (filter.getType().isEmpty() || filter.getType().equals(type))
        && id.startsWith(filter.getIdPrefix());
  }
}
