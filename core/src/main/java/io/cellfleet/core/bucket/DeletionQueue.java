package io.cellfleet.core.bucket;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.time.DualClockTimer;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Collects keys that nothing references or can come to reference, and deletes them in batches. */
public final class DeletionQueue {
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(5);

  /** A delayed write can create an object again, so each key is deleted once more after this. */
  private static final Duration REPEAT_DELAY = Duration.ofMinutes(5);

  private record Repeat(DualClockTimer timer, List<String> keys) {}

  private final TaskScope scope;
  private final StoreClock clock;
  private final Bucket bucket;
  private final List<Repeat> repeats = new ArrayList<>();
  private final List<String> keys = new ArrayList<>();

  public DeletionQueue(
      TaskScope scope, StoreClock clock, Bucket bucket, UnaryOperator<Duration> scaleInterval) {
    this.scope = scope;
    this.clock = clock;
    this.bucket = bucket;
    scope.repeatSequentially(() -> scaleInterval.apply(FLUSH_INTERVAL), this::flush);
  }

  public void add(String key) {
    keys.add(key);
  }

  public CompletableFuture<Void> flush() {
    List<String> batch = new ArrayList<>(keys);
    List<Repeat> dueRepeats =
        repeats.stream().filter(repeat -> repeat.timer().hasElapsed(REPEAT_DELAY)).toList();
    dueRepeats.forEach(repeat -> batch.addAll(repeat.keys()));
    repeats.removeAll(dueRepeats);
    if (!keys.isEmpty()) {
      repeats.add(new Repeat(new DualClockTimer(scope, clock), List.copyOf(keys)));
    }
    keys.clear();
    return bucket.deleteKeys(batch);
  }
}
