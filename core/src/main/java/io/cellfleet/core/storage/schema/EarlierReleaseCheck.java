package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Recognizes a rollback to a version that has run only on an earlier release. That release recorded
 * less, so its fingerprints can be equal for two versions, but its leases have their labels.
 */
record EarlierReleaseCheck(Bucket bucket) {
  private static final int BATCH_SIZE = 256;

  /** It can read every lease, so it is only for a version that would otherwise be refused. */
  CompletableFuture<Boolean> hasRunBefore(RecordedSchema recorded, ApplicationSchema schema) {
    List<Long> fingerprints = recorded.getFingerprintsList();
    boolean hasRecordedMembers =
        fingerprints.contains(SchemaHistory.computeFingerprint(schema))
            || (schema.hasPartialFingerprint()
                && fingerprints.contains(schema.getPartialFingerprint()));
    // A label that stays the same in each deploy is the first on this release, and has then
    // started.
    if (!hasRecordedMembers
        || recorded.getStartedVersionsCount() == 0
        || NameHistory.hasStarted(recorded, schema)) {
      return completedFuture(false);
    }
    return bucket
        .listKeys(LeaseStore.getKey(""), "", Priority.OWNERSHIP)
        .thenCompose(keys ->
            containsVersion(Lists.partition(keys, BATCH_SIZE).iterator(), schema.getAppVersion()));
  }

  private CompletableFuture<Boolean> containsVersion(
      Iterator<List<String>> keyBatches, String appVersion) {
    if (!keyBatches.hasNext()) {
      return completedFuture(false);
    }
    return Futures.flatMapAll(
            keyBatches.next(), key -> MissingSchemaCheck.readIntactLease(bucket, key))
        .thenCompose(leases ->
            leases.stream()
                    .filter(MissingSchemaCheck::impliesSchema)
                    .map(Lease::getAppVersion)
                    .anyMatch(appVersion::equals)
                ? completedFuture(true)
                : containsVersion(keyBatches, appVersion));
  }
}
