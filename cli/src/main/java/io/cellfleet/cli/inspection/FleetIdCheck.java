package io.cellfleet.cli.inspection;

import io.cellfleet.cli.inspection.CheckResult.Status;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.core.storage.reader.BucketReader;
import java.util.Optional;

/** The check of {@code doctor} that a node with {@code tokens} would accept the bucket. */
record FleetIdCheck(BucketConnection connection, FleetTokens tokens) {
  private static final String NAME = "fleet id";

  /** Has no result if neither the bucket nor a token has an id. */
  Optional<CheckResult> runCheck() {
    Optional<String> storedId;
    try {
      storedId = connection.callBucket((_, bucket) -> new FleetIdStore(bucket).findId());
    } catch (CorruptObjectException corruption) {
      return Optional.of(new CheckResult(NAME, Status.FAILED, corruption.getMessage()));
    }
    return tokens
        .findMismatch(connection.getLocation().toString(), storedId)
        .map(mismatch ->
            new CheckResult(
                NAME, storedId.isEmpty() && isBackup() ? Status.WARNING : Status.FAILED, mismatch))
        .or(() -> storedId.map(id -> new CheckResult(NAME, Status.OK, id)));
  }

  /** Operators verify backups with the tokens of the running fleet in their environment. */
  private boolean isBackup() {
    return !connection.isUninitialized() && !connection.callReader(BucketReader::containsAnyLease);
  }
}
