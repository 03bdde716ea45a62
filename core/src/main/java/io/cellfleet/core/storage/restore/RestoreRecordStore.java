package io.cellfleet.core.storage.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads and writes the object {@code restore}, which changes only by conditional write. */
public record RestoreRecordStore(Bucket bucket) {
  public static final String KEY = "restore";

  public static boolean isUnfinished(RestoreRecord record) {
    return record.getNumber() > record.getEndedNumber();
  }

  /** Returns the default instance if the fleet has never been restored. */
  public CompletableFuture<RestoreRecord> readRecord() {
    return findRecord().thenApply(RestoreRecordStore::getValue);
  }

  /**
   * Returns the stored record, which equals that of {@code update} if this call or an earlier one
   * has written it. A delayed call has no effect once any other update has been written.
   */
  public CompletableFuture<RestoreRecord> updateRecord(RestoreRecordUpdate update) {
    return findRecord()
        .thenCompose(found ->
            getValue(found).getWriteId() != update.getExpectedWriteId()
                ? completedFuture(getValue(found))
                : bucket
                    .compareAndSet(
                        KEY,
                        found.map(Versioned::etag).orElse(null),
                        update.getRecord(),
                        RestoreRecord.parser(),
                        Priority.OWNERSHIP)
                    .thenApply(result -> result.current().value()));
  }

  private CompletableFuture<Optional<Versioned<RestoreRecord>>> findRecord() {
    return bucket.find(KEY, RestoreRecord.parser(), Priority.OWNERSHIP);
  }

  private static RestoreRecord getValue(Optional<Versioned<RestoreRecord>> found) {
    return found.map(Versioned::value).orElse(RestoreRecord.getDefaultInstance());
  }
}
