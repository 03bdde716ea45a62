package io.cellfleet.core.operations.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * One run's writes of the fleet's {@link RestoreRecord}.
 *
 * <p>Invariant: each write replaces the record that this run last read or wrote. So a fleet has at
 * most one unfinished restore, and only its latest run can advance it. Not thread-safe.
 */
public final class RestoreRecordWriter {
  private final RestoreTarget target;
  private final RandomGenerator random;
  private RestoreRecord record = RestoreRecord.getDefaultInstance();

  public RestoreRecordWriter(RestoreTarget target, RandomGenerator random) {
    this.target = target;
    this.random = random;
  }

  /** Describes an unfinished restore, and how the operator can end it. */
  public static String describeUnfinished(RestoreRecord record) {
    return ("'restore %s' is running or was interrupted, so its cells are locked. Repeat it to finish"
                + " it, or run ")
            .formatted(record.getDescription())
        + (record.getReplacing()
            ? "'restore --abort --allow-external-effects' to unlock the cells partly restored"
            : "'restore --abort' to unlock the cells unchanged");
  }

  /** Returns the record that this run last wrote, or the default instance. */
  public RestoreRecord getRecord() {
    return record;
  }

  /**
   * Ends the unfinished restore, if there is one, and returns its former record. Each owner then
   * unlocks a cell at its next request.
   */
  public CompletableFuture<Optional<RestoreRecord>> abortRestore(boolean allowExternalEffects) {
    return target
        .readRecord()
        .thenCompose(current -> {
          if (!RestoreRecordStore.isUnfinished(current)) {
            return completedFuture(Optional.empty());
          }
          if (current.getReplacing() && !allowExternalEffects) {
            throw new RestoreException(
                "an abort would leave only some cells restored. " + describeUnfinished(current));
          }
          return writeEnd(current).thenApply(_ -> Optional.of(current));
        });
  }

  /**
   * If the fleet has no record, writes one that ends every restore up to {@code number}, and
   * returns true. Without it, the locks that remain from before the deletion of a damaged record
   * would stay.
   */
  public CompletableFuture<Boolean> recreateRecord(long number) {
    return target
        .readRecord()
        .thenCompose(current ->
            current.getWriteId() != 0
                ? completedFuture(false)
                : writeEnd(current.toBuilder().setNumber(number).build()).thenApply(_ -> true));
  }

  /**
   * Begins a restore, or takes over the unfinished one. Its locks then stay valid, and so does the
   * fact that it may have replaced cells.
   */
  CompletableFuture<Void> beginRun(RestorePlan plan, long minNumber) {
    long selectionHash = plan.computeSelectionHash();
    return target
        .readRecord()
        .thenCompose(current -> {
          if (RestoreRecordStore.isUnfinished(current)
              && current.getSelectionHash() != selectionHash) {
            throw new RestoreException(
                "a restore of other cells is unfinished. " + describeUnfinished(current));
          }
          return writeRecord(
              current,
              current.toBuilder()
                  .setNumber(Math.max(current.getNumber() + 1, minNumber))
                  .setSelectionHash(selectionHash)
                  .setDescription(plan.formatDescription()));
        });
  }

  CompletableFuture<Void> beginReplacing(OptionalLong balanceSum) {
    RestoreRecord.Builder next = record.toBuilder().setReplacing(true);
    balanceSum.ifPresent(next::setBalanceSum);
    return writeRecord(record, next);
  }

  CompletableFuture<Void> endRestore() {
    return writeEnd(record);
  }

  private CompletableFuture<Void> writeEnd(RestoreRecord current) {
    return writeRecord(
        current,
        RestoreRecord.newBuilder()
            .setNumber(current.getNumber())
            .setEndedNumber(current.getNumber()));
  }

  private CompletableFuture<Void> writeRecord(RestoreRecord expected, RestoreRecord.Builder next) {
    RestoreRecord proposed = next.setWriteId(random.nextLong(1, Long.MAX_VALUE)).build();
    return target
        .updateRecord(
            RestoreRecordUpdate.newBuilder()
                .setExpectedWriteId(expected.getWriteId())
                .setRecord(proposed)
                .build())
        .thenAccept(stored -> {
          if (!stored.equals(proposed)) {
            throw new RestoreException(
                "another run of restore has begun, ended or aborted a restore during this run");
          }
          record = stored;
        });
  }
}
