package io.cellfleet.cli.inspection;

import io.cellfleet.cli.inspection.CheckResult.Status;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.fleet.FleetIdStore.StoredId;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.core.storage.settings.OriginStore;
import java.util.Optional;

/** The check of {@code doctor} that a node would accept the bucket. {@code tokens} has an id. */
record FleetIdCheck(BucketConnection connection, FleetTokens tokens) {
  private static final String NAME = "fleet id";

  CheckResult runCheck() {
    Optional<StoredId> storedId;
    try {
      storedId = findStoredId(connection);
    } catch (CorruptObjectException corruption) {
      return new CheckResult(NAME, Status.FAILED, corruption.getMessage());
    }
    // Operators verify a copy, which has data and no valid id, with the fleet's tokens exported.
    boolean mayBeBackup =
        storedId.map(StoredId::isCopy).orElse(true) && !connection.isUninitialized();
    return tokens
        .findMismatch(connection.getLocation().toString(), storedId)
        .map(mismatch ->
            new CheckResult(NAME, mayBeBackup ? Status.WARNING : Status.FAILED, mismatch))
        .orElseGet(() ->
            new CheckResult(
                NAME, Status.OK, "the tokens have id " + storedId.orElseThrow().getId()));
  }

  static Optional<StoredId> findStoredId(BucketConnection connection) {
    return connection.callBucket(
        (scope, bucket) -> new FleetIdStore(bucket).findStoredId(new OriginStore(scope, bucket)));
  }
}
