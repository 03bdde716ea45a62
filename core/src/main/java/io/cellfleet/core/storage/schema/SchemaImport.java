package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Prepares a fleet for the cells of a backup. It checks the node's {@code schema} against the
 * backup's, as if the node started on the backup, and records the backup's members in the fleet's
 * bucket, so that later versions are checked against them too.
 */
public record SchemaImport(
    Bucket bucket, ApplicationSchema schema, BooleanSupplier hasMixedAppVersions) {
  /** Fails with {@link IncompatibleSchemaException} if the cells must not be restored. */
  public CompletableFuture<Void> importSchema(RecordedSchema backup, boolean dryRun) {
    return bucket
        .find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP)
        .thenCompose(found -> {
          RecordedSchema recorded =
              found.map(Versioned::value).orElse(RecordedSchema.getDefaultInstance());
          RecordedSchema updated = addBackup(recorded, backup);
          if (dryRun || updated.equals(recorded)) {
            return completedFuture(null);
          }
          return bucket
              .compareAndSet(
                  SchemaStore.KEY,
                  found.map(Versioned::etag).orElse(null),
                  updated,
                  RecordedSchema.parser(),
                  Priority.OWNERSHIP)
              .thenCompose(result ->
                  result instanceof CasResult.Applied<RecordedSchema>
                      ? completedFuture(null)
                      : importSchema(backup, dryRun));
        });
  }

  /** The backup's fingerprints are not added, since they were not checked against this fleet. */
  private RecordedSchema addBackup(RecordedSchema recorded, RecordedSchema backup) {
    // Every version that wrote the backup has run here, and each later one was checked against it.
    if (new HashSet<>(recorded.getFingerprintsList()).containsAll(backup.getFingerprintsList())) {
      return recorded;
    }
    if (hasMixedAppVersions.getAsBoolean()) {
      throw new IncompatibleSchemaException(
          List.of(
              "The backup is of another fleet, and this fleet runs several versions: finish the deploy first."));
    }
    Map<String, RecordedMember> members = new LinkedHashMap<>();
    recorded.getMembersList().forEach(entry -> members.put(entry.getMember().getPath(), entry));
    for (RecordedMember entry : SchemaHistory.addVersion(backup, schema).getMembersList()) {
      members.merge(entry.getMember().getPath(), entry, SchemaImport::addTypes);
    }
    return recorded.toBuilder().clearMembers().addAllMembers(members.values()).build();
  }

  private static RecordedMember addTypes(RecordedMember recorded, RecordedMember imported) {
    RecordedMember.Builder merged = recorded.toBuilder();
    merged
        .getMemberBuilder()
        .clearTypes()
        .addAllTypes(
            SchemaTypes.mergeTypes(
                imported.getMember().getTypesList(), recorded.getMember().getTypesList()));
    return merged.build();
  }
}
