package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.bucket.Bucket;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Reads the changes that follow a cut, in no particular order and with the runtime's keys.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
public final class LaterChangeScanner {
  private static final int MAX_CONCURRENT_MANIFESTS = 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Bounds the wait for the history to reach the present. */
  private static final Duration WATERMARK_TIMEOUT = Duration.ofSeconds(30);

  private final TaskScope scope;
  private final Bucket bucket;
  private final Instant cutTime;

  /** The last manifest that has been scanned, or -1. */
  private long manifestNumber = -1;

  public LaterChangeScanner(TaskScope scope, Bucket bucket, Instant cutTime) {
    this.scope = scope;
    this.bucket = bucket;
    this.cutTime = cutTime.truncatedTo(ChronoUnit.SECONDS);
  }

  /**
   * Passes to {@code handler} the changes that no earlier call has. With {@code awaitPresent}, they
   * include all that were committed before this call.
   */
  public CompletableFuture<Void> scanChanges(boolean awaitPresent, Consumer<CellChange> handler) {
    long startNanos = scope.readNanos();
    return HistoryView.openView(scope, bucket)
        .thenCompose(view ->
            awaitWatermark(view, awaitPresent ? bucket.getDateSeconds() + 1 : 0, startNanos))
        .thenCompose(view -> {
          if (manifestNumber < 0) {
            manifestNumber =
                HistoryCutReader.selectSnapshot(view.head(), cutTime).getStartManifest();
          }
          List<Long> numbers =
              LongStream.rangeClosed(manifestNumber + 1, view.getLatestManifestNumber())
                  .boxed()
                  .toList();
          manifestNumber = view.getLatestManifestNumber();
          var limiter = new WeightedSemaphore(MAX_CONCURRENT_MANIFESTS);
          return Futures.runAll(
              numbers, number -> limiter.submit(1, () -> scanManifest(view, number, handler)));
        });
  }

  private CompletableFuture<HistoryView> awaitWatermark(
      HistoryView view, long epoch, long startNanos) {
    if (view.head().getWatermark() >= epoch) {
      return completedFuture(view);
    }
    if (scope.hasElapsed(startNanos, WATERMARK_TIMEOUT)) {
      throw new HistoryException(
          HistoryException.Reason.TIME_OUT_OF_RANGE,
          "The history ends at %s, so the later messages and tasks are unknown"
              .formatted(HistoryStatus.getRestorableTimes(view.head()).upperEndpoint()));
    }
    return scope
        .sleep(POLL_INTERVAL)
        .thenCompose(_ -> view.refreshHead())
        .thenCompose(refreshed -> awaitWatermark(refreshed, epoch, startNanos));
  }

  private CompletableFuture<Void> scanManifest(
      HistoryView view, long number, Consumer<CellChange> handler) {
    return view.store()
        .readManifest(view.head(), number)
        .thenCompose(manifest ->
            Futures.runAll(
                manifest.getChunksList().stream()
                    .filter(chunk -> chunk.getEpoch() >= cutTime.getEpochSecond())
                    .toList(),
                chunk ->
                    view.store()
                        .readChunk(chunk)
                        .thenAccept(records ->
                            records.forEach(record -> handler.accept(record.getChange())))));
  }
}
