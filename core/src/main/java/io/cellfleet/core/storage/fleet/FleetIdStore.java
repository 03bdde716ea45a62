package io.cellfleet.core.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.FleetRecord;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and creates the object {@code fleet}.
 *
 * <p>Invariant: no node creates it, and no backup copies it. So neither a mistyped prefix nor a
 * backup accepts the tokens of a fleet that has an id.
 */
public final class FleetIdStore {
  public static final String KEY = "fleet";

  private final Bucket bucket;

  public FleetIdStore(Bucket bucket) {
    this.bucket = bucket;
  }

  public CompletableFuture<Optional<String>> findId() {
    return bucket
        .find(KEY, FleetRecord.parser(), Priority.OWNERSHIP)
        .thenApply(found -> found.map(record -> record.value().getId()));
  }

  /** Stores {@code id} unless the bucket has one, and returns the id that it has afterwards. */
  public CompletableFuture<String> createIfAbsent(String id) {
    return bucket
        .compareAndSet(
            KEY,
            /* expectedEtag= */ null,
            FleetRecord.newBuilder().setId(id).build(),
            FleetRecord.parser(),
            Priority.OWNERSHIP)
        .thenApply(result -> result.current().value().getId());
  }

  /**
   * Fails with {@link IllegalArgumentException} unless all of {@code tokens} have the stored id.
   * Sends no request if none has an id. {@code location} names the bucket in the error.
   */
  public CompletableFuture<Void> checkTokens(FleetTokens tokens, String location) {
    return tokens.idsByVariable().isEmpty()
        ? completedFuture(null)
        : findId()
            .thenAccept(id ->
                tokens
                    .findMismatch(location, id)
                    .ifPresent(mismatch -> {
                      throw new IllegalArgumentException(mismatch);
                    }));
  }
}
