package io.cellfleet.core.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.FleetRecord;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.settings.OriginStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the object {@code fleet}.
 *
 * <p>Invariant: no node creates it, no backup copies it, and its id is valid only in the bucket
 * whose {@linkplain OriginStore origin} it records. So neither a mistyped prefix nor a copy accepts
 * the tokens of a fleet.
 */
public final class FleetIdStore {
  public static final String KEY = "fleet";

  /**
   * The stored object.
   *
   * @param isCopy whether it was written for another bucket, which makes its id invalid here
   */
  public record StoredId(Versioned<FleetRecord> record, boolean isCopy) {
    public String getId() {
      return record.value().getId();
    }
  }

  private final Bucket bucket;

  public FleetIdStore(Bucket bucket) {
    this.bucket = bucket;
  }

  public CompletableFuture<Optional<String>> findId() {
    return findRecord().thenApply(found -> found.map(record -> record.value().getId()));
  }

  public CompletableFuture<Optional<StoredId>> findStoredId(OriginStore origins) {
    return findRecord()
        .thenCompose(found ->
            found.isEmpty()
                ? completedFuture(Optional.empty())
                : isCopy(found.get().value(), origins)
                    .thenApply(isCopy -> Optional.of(new StoredId(found.get(), isCopy))));
  }

  /**
   * Stores {@code id} without an origin, as 0.4.0 did, unless the bucket has one. Returns the id
   * that it has afterwards.
   */
  public CompletableFuture<String> createIfAbsent(String id) {
    return writeRecord(null, FleetRecord.newBuilder().setId(id).build());
  }

  /** Stores {@code id} unless the bucket has a valid one, and returns the id that it then has. */
  public CompletableFuture<String> assignId(String id, OriginStore origins) {
    return findStoredId(origins)
        .thenCompose(stored ->
            origins
                .createIfAbsent()
                .thenCompose(origin ->
                    stored.isPresent() && !stored.get().isCopy()
                        ? addOrigin(stored.get().record(), origin)
                        : writeRecord(
                            stored.map(copied -> copied.record().etag()).orElse(null),
                            FleetRecord.newBuilder().setId(id).setOrigin(origin).build())));
  }

  /**
   * Fails with {@link IllegalArgumentException} unless all of {@code tokens} have the bucket's
   * valid id. Writes nothing, and sends no request if no token has an id.
   */
  public CompletableFuture<Optional<StoredId>> checkTokens(
      FleetTokens tokens, OriginStore origins) {
    return tokens.idsByVariable().isEmpty()
        ? completedFuture(Optional.empty())
        : findStoredId(origins)
            .thenApply(stored -> {
              tokens
                  .findMismatch(bucket.getLocation(), stored)
                  .ifPresent(mismatch -> {
                    throw new IllegalArgumentException(mismatch);
                  });
              return stored;
            });
  }

  /** Adds {@code origin} to a record of 0.4.0, and returns the id that the bucket then has. */
  public CompletableFuture<String> addOrigin(Versioned<FleetRecord> record, BucketOrigin origin) {
    return record.value().hasOrigin()
        ? completedFuture(record.value().getId())
        : writeRecord(record.etag(), record.value().toBuilder().setOrigin(origin).build());
  }

  /**
   * A record of 0.4.0 has no origin, so the settings decide. Paused tasks show a backup, whose
   * settings name its source although its id is its own.
   */
  private CompletableFuture<Boolean> isCopy(FleetRecord record, OriginStore origins) {
    return origins
        .readOrigin()
        .thenCompose(origin ->
            record.hasOrigin()
                ? completedFuture(!record.getOrigin().equals(origin))
                : CorruptObjectException.recoverWith(
                    new SettingsStore(origins.scope(), bucket)
                        .readSettings()
                        .thenApply(settings ->
                            !settings.getTasksPaused()
                                && SettingsStore.belongsToOtherBucket(settings, origin)),
                    _ -> completedFuture(false)));
  }

  private CompletableFuture<Optional<Versioned<FleetRecord>>> findRecord() {
    return bucket.find(KEY, FleetRecord.parser(), Priority.OWNERSHIP);
  }

  private CompletableFuture<String> writeRecord(@Nullable String expectedEtag, FleetRecord record) {
    return bucket
        .compareAndSet(KEY, expectedEtag, record, FleetRecord.parser(), Priority.OWNERSHIP)
        .thenApply(result -> result.current().value().getId());
  }
}
