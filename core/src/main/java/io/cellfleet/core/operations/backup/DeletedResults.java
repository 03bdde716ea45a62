package io.cellfleet.core.operations.backup;

import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Merged changes without the results of deleted cells, which no node would erase from a backup.
 *
 * <p>Invariant: every removed idempotency record has expired after {@code expiryDelay}. Until then
 * a fleet on the copy would apply a repeat again, so the copy must stay incomplete.
 */
record DeletedResults(List<CellChange> remainingChanges, Duration expiryDelay) {
  /** Records from before {@code horizonDateSeconds} have already expired. */
  static DeletedResults removeResults(List<CellChange> changes, long horizonDateSeconds) {
    List<CellChange> remaining = new ArrayList<>();
    long delaySeconds = 0;
    for (CellChange change : changes) {
      if (!CellChanges.deletesCell(change)) {
        remaining.add(change);
        continue;
      }
      long resultDateSeconds = IdempotencyRecords.findResultEndSeconds(change);
      delaySeconds = Math.max(delaySeconds, resultDateSeconds - horizonDateSeconds);
      remaining.addAll(
          CellChanges.mergeByCell(
              List.of(change), Math.max(resultDateSeconds, horizonDateSeconds)));
    }
    // Cap the delay at RETENTION: every record was written before now, even if its date is in the
    // future.
    return new DeletedResults(
        remaining, Duration.ofSeconds(Math.min(delaySeconds, ExpiryHorizon.RETENTION.toSeconds())));
  }
}
