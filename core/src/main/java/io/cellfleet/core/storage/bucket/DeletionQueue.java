package io.cellfleet.core.storage.bucket;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.DualClockTimer;
import io.cellfleet.core.base.time.StoreClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Deletes keys that nothing references or can come to reference.
 *
 * <p>Deletes share the store's write rate with commits, so they never come in bursts. The queue
 * spreads its backlog evenly over a period, which makes its rate follow the rate at which keys
 * arrive. While the store throttles, that period is longer, and deletes get only a share of the
 * writes that this node still achieves.
 */
public final class DeletionQueue {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final Duration THROTTLED_PERIOD = Duration.ofSeconds(30);

  /**
   * The deleted keys per stored object while the store throttles. A log deletes one key per two
   * PUTs, and the rest reduces the backlog from before.
   */
  private static final double THROTTLED_KEYS_PER_PUT = 0.6;

  /** A backlog is still deleted within this time, unless the deletes are throttled too. */
  private static final Duration CATCH_UP_PERIOD = Duration.ofMinutes(3);

  private static final int MAX_BATCHES_IN_FLIGHT = 8;
  private static final int THROTTLED_BATCHES_PER_SECOND = 10;
  private static final int MIN_BATCH_SIZE = 5;
  private static final int MIN_KEYS_PER_SECOND = 5;

  /** {@code erased} completes once no write can create {@code key} again. */
  private record Entry(String key, Deque<Entry> queue, CompletableFuture<Void> erased) {}

  private record Repeat(DualClockTimer timer, Entry entry) {}

  private final TaskScope scope;
  private final StoreClock clock;
  private final Bucket bucket;

  /** Layers and roll-ups are few and large, so they go before the many segments. */
  private final Deque<Entry> layers = new ArrayDeque<>();

  private final Deque<Entry> segments = new ArrayDeque<>();
  private final Queue<Repeat> repeats = new ArrayDeque<>();
  private int inFlightBatchCount;
  private long throttleNanos;
  private long throttledBatchNanos;

  /** The largest backlog of the current throttling episode. */
  private int peakBacklogSize;

  private int batchSize = Bucket.DELETE_BATCH_SIZE;

  private boolean batchScheduled;
  private boolean retainingLayers;
  private Consumer<String> layerFilter = this::enqueueUnreferenced;

  public DeletionQueue(TaskScope scope, StoreClock clock, Bucket bucket) {
    this.scope = scope;
    this.clock = clock;
    this.bucket = bucket;
  }

  public void startTimers() {
    scope.repeat(PERIOD, this::enqueueDueRepeats);
  }

  /** Postpones or resumes the deletion of layers and roll-ups, which a backup may be reading. */
  public void setRetainingLayers(boolean retaining) {
    retainingLayers = retaining;
    scheduleBatch();
  }

  /** Passes each later key of {@link #enqueueLayer} to {@code filter}, which decides on it. */
  public void setLayerFilter(Consumer<String> filter) {
    layerFilter = filter;
  }

  /** Deletes a layer, a key file or a roll-up, unless a snapshot of the history references it. */
  public void enqueueLayer(String key) {
    layerFilter.accept(key);
  }

  /** For the filter of {@link #setLayerFilter}. */
  public void enqueueUnreferenced(String key) {
    enqueueEntry(new Entry(key, layers, new CompletableFuture<>()));
  }

  /** Completes once {@code keys} are deleted, and no delayed write can create one of them again. */
  public CompletableFuture<Void> eraseSegments(List<String> keys) {
    return Futures.runAll(
        keys,
        key -> {
          var entry = new Entry(key, segments, new CompletableFuture<>());
          enqueueEntry(entry);
          return entry.erased();
        });
  }

  /** Sends one batch now, for a node that is about to stop. Its peers sweep whatever remains. */
  public void sendBatch() {
    List<Entry> batch = new ArrayList<>();
    while (batch.size() < batchSize && getBacklogSize() > 0) {
      batch.add((retainingLayers || layers.isEmpty() ? segments : layers).remove());
    }
    // A PUT that settles while this delete is in flight may take effect after it.
    List<Entry> unsettled =
        batch.stream().filter(entry -> bucket.getSender().hasUnsettledCreate(entry.key())).toList();
    inFlightBatchCount++;
    scope.spawn(
        bucket
            .deleteUnlessThrottled(batch.stream().map(Entry::key).toList())
            .thenAccept(deleted -> {
              inFlightBatchCount--;
              if (!deleted) {
                throttleNanos = scope.readNanos();
                throttledBatchNanos = throttleNanos;
                batch.reversed().forEach(entry -> entry.queue().addFirst(entry));
                scheduleBatch();
                return;
              }
              for (Entry entry : batch) {
                if (unsettled.contains(entry)) {
                  repeats.add(new Repeat(new DualClockTimer(scope, clock), entry));
                } else {
                  entry.erased().complete(null);
                }
              }
              scheduleBatch();
            }));
  }

  private void enqueueDueRepeats() {
    while (!repeats.isEmpty() && repeats.element().timer().hasElapsed(Bucket.MAX_WRITE_DELAY)) {
      segments.addFirst(repeats.remove().entry());
      scheduleBatch();
    }
  }

  private void enqueueEntry(Entry entry) {
    entry.queue().add(entry);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (batchScheduled || getBacklogSize() == 0 || inFlightBatchCount >= MAX_BATCHES_IN_FLIGHT) {
      return;
    }

    batchScheduled = true;
    scope.schedule(
        scope.addJitter(computeInterval()),
        () -> {
          batchScheduled = false;
          sendBatch();
          scheduleBatch();
        });
  }

  private Duration computeInterval() {
    if (bucket.isFleetThrottled()) {
      throttleNanos = scope.readNanos();
    }
    // The period shrinks slowly, so that the backlog of a throttling episode causes no further one.
    Duration period =
        Comparators.max(
            PERIOD, THROTTLED_PERIOD.minusNanos((scope.readNanos() - throttleNanos) / 2));
    double keysPerSecond =
        Math.max(MIN_KEYS_PER_SECOND, getBacklogSize() * 1e3 / period.toMillis());
    if (scope.hasElapsed(throttleNanos, THROTTLED_PERIOD)) {
      batchSize = Bucket.DELETE_BATCH_SIZE;
      peakBacklogSize = 0;
    } else {
      peakBacklogSize = Math.max(peakBacklogSize, getBacklogSize());
      double catchUpRate =
          scope.hasElapsed(throttledBatchNanos, THROTTLED_PERIOD)
              ? (double) peakBacklogSize / CATCH_UP_PERIOD.toSeconds()
              : 0;
      keysPerSecond =
          Math.min(
              keysPerSecond,
              catchUpRate + THROTTLED_KEYS_PER_PUT * bucket.getSender().getPutRate());
      // Each key counts against the store's write rate, so a full batch could block all other
      // writes
      // for a large part of a second.
      batchSize =
          Math.clamp(
              (long) (keysPerSecond / THROTTLED_BATCHES_PER_SECOND),
              MIN_BATCH_SIZE,
              Bucket.DELETE_BATCH_SIZE);
    }
    return Duration.ofNanos(
        (long) Math.min((double) PERIOD.toNanos(), batchSize * 1e9 / keysPerSecond));
  }

  private int getBacklogSize() {
    return (retainingLayers ? 0 : layers.size()) + segments.size();
  }
}
