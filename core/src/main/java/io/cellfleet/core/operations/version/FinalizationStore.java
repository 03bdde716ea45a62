package io.cellfleet.core.operations.version;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.schema.SchemaStore;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the fleet's finalization, which is the format of the schema object. Both
 * operations fail with {@link CorruptObjectException} if that object is damaged.
 */
record FinalizationStore(Bucket bucket, NodeConfig config) {
  CompletableFuture<Boolean> isFinalized() {
    return bucket
        .find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP)
        .thenApply(found -> found.isPresent() && FormatVersion.isFormat2(found.get().value()));
  }

  /** Completes once the schema has format 2. Concurrent calls agree. */
  CompletableFuture<Void> writeFinalization() {
    return bucket
        .find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP)
        .thenCompose(found -> {
          if (found.isPresent()) {
            return upgradeSchema(found.get().value(), found.get().etag());
          }
          // Only a fleet without an application records no schema. In any other, an empty object
          // would conceal the deletion.
          if (config.schema().getMembersCount() > 0) {
            throw new CorruptObjectException(SchemaStore.KEY, "is missing");
          }
          return upgradeSchema(RecordedSchema.getDefaultInstance(), null);
        });
  }

  private CompletableFuture<Void> upgradeSchema(RecordedSchema schema, @Nullable String etag) {
    if (FormatVersion.isFormat2(schema)) {
      return completedFuture(null);
    }
    return bucket
        .compareAndSet(
            SchemaStore.KEY,
            etag,
            schema.toBuilder().setFormatVersion(FormatVersion.FORMAT_2).build(),
            RecordedSchema.parser(),
            Priority.OWNERSHIP)
        .thenCompose(result -> upgradeSchema(result.current().value(), result.current().etag()));
  }
}
