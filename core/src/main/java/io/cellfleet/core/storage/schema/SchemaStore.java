package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks a starting node's {@code schema} against the bucket, and records it there.
 *
 * <p>Invariant: a version is recorded, by conditional write, before any of its nodes joins.
 * Versions that start together are therefore checked against each other, and a refused one writes
 * nothing. The object needs no write id, since each write is valid whenever the content that it
 * replaces is current.
 */
public record SchemaStore(
    Bucket bucket, ApplicationSchema schema, RunningVersionCheck versionCheck) {
  public static final String KEY = "schema";

  /**
   * Fails with {@link IncompatibleSchemaException} if the node must not join. The object is read at
   * once, and written only after {@code precondition} has succeeded.
   */
  public CompletableFuture<Void> recordSchema(CompletableFuture<?> precondition) {
    var read = bucket.find(KEY, RecordedSchema.parser(), Priority.OWNERSHIP);
    return precondition
        .thenCompose(_ -> read)
        .thenCompose(found ->
            found.isPresent()
                ? updateObject(found.get().value(), found.get().etag())
                : updateObject(RecordedSchema.getDefaultInstance(), null));
  }

  private CompletableFuture<Void> updateObject(RecordedSchema recorded, @Nullable String etag) {
    return versionCheck
        .checkUpdate(recorded, SchemaHistory.addVersion(recorded, schema), schema)
        .thenCompose(updated -> writeIfChanged(recorded, updated, etag));
  }

  private CompletableFuture<Void> writeIfChanged(
      RecordedSchema recorded, RecordedSchema updated, @Nullable String etag) {
    return updated.equals(recorded)
        ? completedFuture(null)
        : bucket
            .compareAndSet(KEY, etag, updated, RecordedSchema.parser(), Priority.OWNERSHIP)
            .thenCompose(result -> updateObject(result.current().value(), result.current().etag()));
  }
}
