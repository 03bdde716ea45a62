package io.cellfleet.core.bucket;

import io.cellfleet.core.async.TaskScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Collects keys that nothing references or can come to reference, and deletes them in batches. */
public final class DeletionQueue {
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(5);

  /** A delayed write can create an object again, so each key is deleted once more after this. */
  private static final Duration REPEAT_DELAY = Duration.ofMinutes(5);

  private final TaskScope scope;
  private final Bucket bucket;
  private final List<String> repeatedKeys = new ArrayList<>();
  private final List<String> keys = new ArrayList<>();

  public DeletionQueue(TaskScope scope, Bucket bucket, UnaryOperator<Duration> scaleInterval) {
    this.scope = scope;
    this.bucket = bucket;
    scope.repeatSequentially(() -> scaleInterval.apply(FLUSH_INTERVAL), this::flush);
  }

  public void add(String key) {
    keys.add(key);
  }

  public CompletableFuture<Void> flush() {
    List<String> newKeys = List.copyOf(keys);
    scope.schedule(REPEAT_DELAY, () -> repeatedKeys.addAll(newKeys));
    List<String> batch = Stream.concat(newKeys.stream(), repeatedKeys.stream()).toList();
    keys.clear();
    repeatedKeys.clear();
    return bucket.deleteKeys(batch);
  }
}
