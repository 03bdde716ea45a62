package io.cellfleet.core.operations.rollout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.StringValue;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and conditionally writes the {@link RolloutObject} for operators.
 *
 * <p>Invariant: at most one read and {@link #MAX_WRITE_COUNT} writes are in progress, so requests
 * do not accumulate while the store is unavailable. The node's event loop owns each instance.
 */
public final class RolloutObjectStore {
  private static final String KEY = "rollout";

  /** Concurrent runs must see their conflict, because a run goes on after a refused write. */
  private static final int MAX_WRITE_COUNT = 8;

  private final Bucket bucket;
  private CompletableFuture<Optional<RolloutObject>> latestRead = completedFuture(Optional.empty());
  private int writeCount;

  public RolloutObjectStore(Bucket bucket) {
    this.bucket = bucket;
  }

  /** Callers share a read that is in progress, so the result can be one round trip old. */
  public CompletableFuture<Optional<RolloutObject>> readObject() {
    if (latestRead.isDone()) {
      latestRead =
          bucket
              .find(KEY, StringValue.parser(), Priority.OWNERSHIP)
              .thenApply(found ->
                  Optional.of(
                      found.map(RolloutObjectStore::toObject).orElse(RolloutObject.ABSENT)));
    }
    return latestRead;
  }

  /**
   * Stores the JSON of {@code update} if the object still has its ETag. Returns the object as it is
   * afterwards, or nothing if too many writes are in progress.
   */
  public CompletableFuture<Optional<RolloutObject>> writeObject(RolloutObject update) {
    if (writeCount >= MAX_WRITE_COUNT) {
      return completedFuture(Optional.empty());
    }
    writeCount++;
    return bucket
        .compareAndSet(
            KEY,
            update.etag().isEmpty() ? null : update.etag(),
            StringValue.of(update.json()),
            StringValue.parser(),
            Priority.OWNERSHIP)
        .thenApply(result -> Optional.of(toObject(result.current())))
        .whenComplete((_, _) -> writeCount--);
  }

  private static RolloutObject toObject(Versioned<StringValue> stored) {
    return new RolloutObject(stored.etag(), stored.value().getValue());
  }
}
