package io.cellfleet.cli.inspection;

import io.cellfleet.cli.inspection.CheckResult.Status;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.fleet.FleetTokens;
import java.util.Optional;

/** The check of {@code doctor} that a node would accept the bucket. {@code tokens} has an id. */
record FleetIdCheck(BucketConnection connection, FleetTokens tokens) {
  private static final String NAME = "fleet id";

  CheckResult runCheck() {
    Optional<String> storedId;
    try {
      storedId = connection.callBucket((_, bucket) -> new FleetIdStore(bucket).findId());
    } catch (CorruptObjectException corruption) {
      return new CheckResult(NAME, Status.FAILED, corruption.getMessage());
    }
    // Operators verify a backup, which has data and no id, with the fleet's tokens exported.
    boolean mayBeBackup = storedId.isEmpty() && !connection.isUninitialized();
    return tokens
        .findMismatch(connection.getLocation().toString(), storedId)
        .map(mismatch ->
            new CheckResult(NAME, mayBeBackup ? Status.WARNING : Status.FAILED, mismatch))
        .orElseGet(
            () -> new CheckResult(NAME, Status.OK, "the tokens have id " + storedId.orElseThrow()));
  }
}
