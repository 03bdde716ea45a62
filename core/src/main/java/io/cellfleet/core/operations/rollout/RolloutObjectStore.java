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
 * <p>Invariant: at most one read and one write are in progress, so requests do not accumulate while
 * the store is unavailable. The node's event loop owns each instance.
 */
public final class RolloutObjectStore {
  private static final String KEY = "rollout";

  private final Bucket bucket;
  private CompletableFuture<Optional<RolloutObject>> latestRead = completedFuture(Optional.empty());
  private CompletableFuture<Optional<RolloutObject>> latestWrite =
      completedFuture(Optional.empty());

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
   * afterwards, or nothing if another write is in progress.
   */
  public CompletableFuture<Optional<RolloutObject>> writeObject(RolloutObject update) {
    if (!latestWrite.isDone()) {
      return completedFuture(Optional.empty());
    }
    latestWrite =
        bucket
            .compareAndSet(
                KEY,
                update.etag().isEmpty() ? null : update.etag(),
                StringValue.of(update.json()),
                StringValue.parser(),
                Priority.OWNERSHIP)
            .thenApply(result -> Optional.of(toObject(result.current())));
    return latestWrite;
  }

  private static RolloutObject toObject(Versioned<StringValue> stored) {
    return new RolloutObject(stored.etag(), stored.value().getValue());
  }
}
