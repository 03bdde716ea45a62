package io.cellfleet.core.bucket;

import io.cellfleet.core.async.TaskScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Collects keys that nothing references or can come to reference, and deletes them in batches. */
public final class DeletionQueue {
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(5);

  private final Bucket bucket;
  private final List<String> keys = new ArrayList<>();

  public DeletionQueue(TaskScope scope, Bucket bucket, UnaryOperator<Duration> scaleInterval) {
    this.bucket = bucket;
    scope.repeatSequentially(() -> scaleInterval.apply(FLUSH_INTERVAL), this::flush);
  }

  public void add(String key) {
    keys.add(key);
  }

  public CompletableFuture<Void> flush() {
    List<String> batch = List.copyOf(keys);
    keys.clear();
    return bucket.deleteKeys(batch);
  }
}
