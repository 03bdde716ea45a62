package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.FeedCursor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.SnapshotInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of the feed, in steps that each read a page's worth of the snapshot or of chunks
 * in parallel.
 *
 * <p>Invariant: after each step, {@code cursor} follows exactly the {@code changes}.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class PageReader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** A page that has changes ends after this time, even if it is not full. */
  private static final Duration MAX_FILL_TIME = Duration.ofMillis(700);

  private final TaskScope scope;
  private final long maxPageBytes;
  private final FeedReadLimiter limiter;
  private final Supplier<Duration> maxWait;
  private final long startNanos;
  private final List<FeedChange> changes = new ArrayList<>();
  private HistoryView view;
  private FeedCursor cursor;
  private long pageBytes;
  private boolean truncated;
  private @Nullable CompletableFuture<SnapshotCoverage> coverage;
  private @Nullable CompletableFuture<Void> confirmation;

  PageReader(
      HistoryView view,
      FeedCursor cursor,
      long maxPageBytes,
      FeedReadLimiter limiter,
      Supplier<Duration> maxWait) {
    this.scope = view.store().scope();
    this.view = view;
    this.cursor = cursor;
    this.maxPageBytes = maxPageBytes;
    this.limiter = limiter;
    this.maxWait = maxWait;
    this.startNanos = scope.readNanos();
  }

  /** Throws {@link HistoryException} unless {@code view} has all that follows {@code cursor}. */
  static void checkCursor(HistoryView view, FeedCursor cursor) {
    view.checkHistoryId(cursor.getHistoryId());
    SnapshotInfo oldest = view.head().getSnapshots(0);
    if (cursor.getPosition().getManifestNumber() <= oldest.getStartManifest()
        || (cursor.getSnapshotEpoch() != 0 && cursor.getSnapshotEpoch() < oldest.getStartEpoch())) {
      throw new HistoryException(
          HistoryException.Reason.CURSOR_EXPIRED,
          "The cursor is older than the retained history; start again from a snapshot");
    }
    if (cursor.getPosition().getManifestNumber() > view.getLatestManifestNumber() + 1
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
      SnapshotInfo snapshot = findSnapshot(view, cursor).orElseThrow();
      return runStep(
          readCoverage()
              .thenCompose(shards ->
                  new SnapshotPartReader(view.store(), snapshot, shards, cursor, limiter)
                      .readParts(maxPageBytes - pageBytes)));
    }
    if (findSnapshot(view, cursor)
        .filter(snapshot -> cursor.getPosition().getManifestNumber() > snapshot.getEndManifest())
        .isPresent()) {
      cursor = cursor.toBuilder().clearSnapshotEpoch().build();
    }
    if (!hasCaughtUp()) {
      CompletableFuture<Predicate<LogRecord>> isInSnapshot =
          cursor.getSnapshotEpoch() == 0
              ? completedFuture(_ -> false)
              : readCoverage().thenApply(shards -> shards::containsRecord);
      return runStep(
          new ChunkPartReader(view, cursor, isInSnapshot, limiter, maxPageBytes - pageBytes)
              .readParts());
    }
    if (!changes.isEmpty() || scope.hasElapsed(startNanos, maxWait.get())) {
      return finishPage();
    }
    return scope
        .sleep(POLL_INTERVAL)
        .thenCompose(_ -> view.refreshHead())
        .thenCompose(refreshed -> {
          view = refreshed;
          confirmation = null;
          return readPage();
        });
  }

  private boolean hasCaughtUp() {
    return !cursor.hasSnapshotHash()
        && cursor.getPosition().getManifestNumber() > view.getLatestManifestNumber();
  }

  private CompletableFuture<FeedPage> runStep(CompletableFuture<List<PagePart>> parts) {
    // The confirmation only has to follow the read of the head, so it overlaps the step.
    var _ = confirmView();
    return parts.thenAccept(this::addParts).thenCompose(_ -> continuePage());
  }

  private void addParts(List<PagePart> parts) {
    for (PagePart part : parts) {
      if (pageBytes + part.byteCount() > maxPageBytes && !changes.isEmpty()) {
        truncated = true;
        return;
      }
      changes.addAll(part.changes());
      pageBytes += part.byteCount();
      cursor = part.nextCursor();
    }
  }

  private CompletableFuture<FeedPage> continuePage() {
    Duration timeout =
        changes.isEmpty() ? Comparators.max(maxWait.get(), MAX_FILL_TIME) : MAX_FILL_TIME;
    return truncated || pageBytes >= maxPageBytes / 2 || scope.hasElapsed(startNanos, timeout)
        ? finishPage()
        : readPage();
  }

  private CompletableFuture<FeedPage> finishPage() {
    return confirmView()
        .thenApply(_ ->
            new FeedPage(
                ChangeFeed.encodeCursor(cursor),
                changes,
                Optional.of(HistoryStatus.getRestorableTimes(view.head()).upperEndpoint())
                    .filter(_ -> hasCaughtUp())));
  }

  private CompletableFuture<Void> confirmView() {
    if (confirmation == null) {
      confirmation = view.confirmCurrent();
    }
    return confirmation;
  }

  private CompletableFuture<SnapshotCoverage> readCoverage() {
    if (coverage == null) {
      coverage = view.readCoverage(findSnapshot(view, cursor).orElseThrow());
    }
    return coverage;
  }
}
