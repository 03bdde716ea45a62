package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells a deleted schema from one that was never recorded. After a deletion only a version that has
 * run on the bucket may record it again, because no other could be compared with the stored data.
 *
 * @param appVersion that of the starting node
 */
public record MissingSchemaCheck(Bucket bucket, LeaseStore leases, String appVersion) {
  /** Incarnation ids are random, so the first leases of a listing are a sample of all. */
  private static final int MAX_SAMPLE_COUNT = 256;

  /** Returns whether the node recorded its application's schema before it wrote {@code lease}. */
  public static boolean impliesSchema(Lease lease) {
    return lease.getProtocolRevision() > 0 && lease.getCellTypesCount() > 0;
  }

  /**
   * For a node that has found no recorded member. Fails with {@link IncompatibleSchemaException} if
   * it must not record its own.
   */
  CompletableFuture<Void> checkLeases() {
    return listAppVersions()
        .thenCompose(versions ->
            versions.isEmpty() || versions.contains(appVersion)
                ? completedFuture(null)
                : failIfStillMissing(versions));
  }

  /**
   * Reads the schema again before it fails. The leases of {@code versions} may belong to nodes that
   * have started on a new bucket, and recorded the schema, since the first read.
   */
  private CompletableFuture<Void> failIfStillMissing(List<String> versions) {
    return bucket
        .find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP)
        .thenAccept(found -> {
          if (found.isEmpty() || found.get().value().getMembersCount() == 0) {
            throw new IncompatibleSchemaException(
                List.of(
                    "The object 'schema' has been deleted, so version %s cannot be checked against the data of the versions %s: restore the object, or first start a node of the latest of those; if the stored classes are unchanged, start one node with --record-schema %s."
                        .formatted(appVersion, versions, appVersion)));
          }
        });
  }

  /** Returns the versions that imply a schema, among the members and a sample of all leases. */
  private CompletableFuture<List<String>> listAppVersions() {
    return leases
        .listIncarnations(Priority.OWNERSHIP)
        .thenCombine(
            bucket.listKeys(LeaseStore.getKey(""), "", Priority.OWNERSHIP),
            (members, keys) ->
                Stream.concat(
                        members.stream().map(LeaseStore::getKey),
                        keys.stream().limit(MAX_SAMPLE_COUNT))
                    .distinct()
                    .toList())
        .thenCompose(keys -> Futures.flatMapAll(keys, key -> readIntactLease(bucket, key)))
        .thenApply(intact ->
            intact.stream()
                .filter(MissingSchemaCheck::impliesSchema)
                .map(Lease::getAppVersion)
                .distinct()
                .toList());
  }

  static CompletableFuture<List<Lease>> readIntactLease(Bucket bucket, String key) {
    return CorruptObjectException.recoverWith(
        bucket
            .read(key, Lease.parser(), Priority.OWNERSHIP)
            .thenApply(lease -> List.of(lease.value())),
        _ -> completedFuture(List.of()));
  }
}
