package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Copies layers and key files under their keys in the source.
 *
 * <p>Invariant: it keeps a file of an earlier copy only if that has the ETag of the source's file,
 * or passes its checksums. ETags of equal files differ in some stores, which then costs a read.
 */
record FileCopier(Backup backup, CopyTarget target, StepLimiter limiter) {
  private static final Priority PRIORITY = Priority.RESTORE;

  /** Covers the header of a frame, without which the store's client needs another request. */
  private static final int ETAG_READ_BYTES = 64;

  /** Bounds the bytes in memory and per second. */
  interface StepLimiter {
    <T> CompletableFuture<T> runStep(long byteCount, Supplier<CompletableFuture<T>> step);
  }

  /**
   * A file in the source and in the target. Each reader verifies the checksums, and returns nothing
   * for a file that has expired.
   */
  record SourceFile(
      String key,
      long byteCount,
      Supplier<CompletableFuture<Optional<ByteString>>> sourceReader,
      Supplier<CompletableFuture<?>> targetReader) {}

  CompletableFuture<Void> copyFile(SourceFile file) {
    return target.hasFile(file.key())
        ? isCopyIntact(file)
            .thenCompose(isIntact ->
                isIntact ? completedFuture(null) : transferFile(file, /* isDamaged= */ true))
        : transferFile(file, /* isDamaged= */ false).thenRun(() -> target.addFile(file.key()));
  }

  private CompletableFuture<Boolean> isCopyIntact(SourceFile file) {
    return limiter
        .runStep(
            0,
            () ->
                readEtag(backup.source(), file.key())
                    .thenCombine(
                        readEtag(backup.target(), file.key()),
                        (sourceEtag, targetEtag) ->
                            !targetEtag.isEmpty() && targetEtag.equals(sourceEtag)))
        .thenCompose(isEqual ->
            isEqual
                ? completedFuture(true)
                : limiter.runStep(
                    file.byteCount(),
                    () ->
                        CorruptObjectException.recoverWith(
                            file.targetReader().get().thenApply(_ -> true),
                            _ -> completedFuture(false))));
  }

  private CompletableFuture<Void> transferFile(SourceFile file, boolean isDamaged) {
    return limiter.runStep(
        file.byteCount(),
        () ->
            file.sourceReader()
                .get()
                .thenCompose(body -> {
                  if (body.isEmpty()) {
                    return completedFuture(null);
                  }
                  return isDamaged
                      ? overwriteFile(file.key(), body.get())
                      : backup.target().createUnique(file.key(), body.get(), PRIORITY);
                }));
  }

  /** Uses no deletion, because a delayed one could remove the repaired file. */
  private CompletableFuture<Void> overwriteFile(String key, ByteString body) {
    return sendRequest(backup.target(), new StoreRequest.Get(key))
        .thenCompose(result -> {
          if (!(result instanceof StoreResult.Found found)) {
            return backup.target().createUnique(key, body, PRIORITY);
          }
          return found.body().equals(body)
              ? completedFuture(null)
              : sendRequest(backup.target(), new StoreRequest.Replace(key, body, found.etag()))
                  .thenCompose(written ->
                      written instanceof StoreResult.Stored
                          ? completedFuture(null)
                          : overwriteFile(key, body));
        });
  }

  /** Returns an empty ETag for an object that is absent or empty. */
  private static CompletableFuture<String> readEtag(Bucket bucket, String key) {
    return sendRequest(bucket, new StoreRequest.GetRange(key, 0, ETAG_READ_BYTES))
        .thenApply(result -> result instanceof StoreResult.Found found ? found.etag() : "");
  }

  private static CompletableFuture<StoreResult> sendRequest(Bucket bucket, StoreRequest request) {
    return bucket.getSender().sendUntilDefinite(request, PRIORITY);
  }
}
