package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.operations.restore.RestoreRecordWriter;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the cut of {@code backup} apart from restores in place, during which only some of the cells
 * are replaced.
 */
record RestoreGuard(Backup backup) {
  /** Fails with {@link BackupException} if a restore is unfinished. */
  CompletableFuture<RestoreRecord> readEndedRecord() {
    return readRecord()
        .thenApply(record -> {
          if (RestoreRecordStore.isUnfinished(record)) {
            throw new BackupException(
                "Cannot back up during a restore: "
                    + RestoreRecordWriter.describeUnfinished(record));
          }
          return record;
        });
  }

  /** Returns the result of {@code cutReader}, and fails if a restore has overlapped it. */
  <T> CompletableFuture<T> readWithoutRestore(Supplier<CompletableFuture<T>> cutReader) {
    return readEndedRecord()
        .thenCompose(before ->
            cutReader
                .get()
                .thenCompose(cut ->
                    readRecord()
                        .thenApply(after -> {
                          if (after.getNumber() != before.getNumber()) {
                            throw new BackupException.Retryable("A restore began during the cut");
                          }
                          return cut;
                        })));
  }

  /**
   * The copy's cells keep their restore numbers, and possibly stale locks. So the copy needs a
   * record of an ended restore with at least those numbers. Call after the cut.
   */
  CompletableFuture<Void> copyNumber(CopyTarget target) {
    return readRecord()
        .thenCompose(record ->
            record.getNumber() == 0
                ? completedFuture(null)
                : target.writeObject(
                    RestoreRecordStore.KEY,
                    RestoreRecord.newBuilder()
                        .setWriteId(record.getWriteId())
                        .setNumber(record.getNumber())
                        .setEndedNumber(record.getNumber())
                        .build(),
                    RestoreRecord.parser()));
  }

  private CompletableFuture<RestoreRecord> readRecord() {
    return new RestoreRecordStore(backup.source()).readRecord();
  }
}
