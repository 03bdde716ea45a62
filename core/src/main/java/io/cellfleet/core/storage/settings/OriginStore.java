package io.cellfleet.core.storage.settings;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.OriginMark;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and creates the object {@code origin}, which tells a bucket from its copies. Nothing
 * rewrites that object, and the store dates every write, so a copy has another {@code
 * Last-Modified} date or another location. Its content is never read.
 *
 * <p>Invariant: it is created after {@code settings}, so it also proves that those have existed. A
 * bucket without a name has no origin.
 */
public record OriginStore(TaskScope scope, Bucket bucket) {
  public static final String KEY = "origin";

  private static final Duration DATE_POLL_INTERVAL = Duration.ofMillis(100);

  /** Covers one second, and bounds the wait on a store whose {@code Date} does not advance. */
  private static final int MAX_DATE_POLL_COUNT = 10;

  /** Returns this bucket's origin, whose date is 0 if the object is absent. */
  public CompletableFuture<BucketOrigin> readOrigin() {
    return findObject(bucket, KEY)
        .thenApply(found ->
            BucketOrigin.newBuilder()
                .setLocation(bucket.getLocation())
                .setDateSeconds(found.map(StoreResult.Found::modifiedSeconds).orElse(0L))
                .build());
  }

  /**
   * Creates the object unless it exists, and before it the default settings of a bucket that has
   * never had any. Completes after the second of its date, so that every later copy has another.
   */
  public CompletableFuture<BucketOrigin> createIfAbsent() {
    return findObject(bucket, KEY)
        .thenCompose(found -> found.isPresent() ? completedFuture(null) : createObject())
        .thenCompose(_ -> awaitLaterDate(MAX_DATE_POLL_COUNT));
  }

  private CompletableFuture<Void> createObject() {
    OriginMark mark = OriginMark.newBuilder().setWriteId(scope.getRandom().nextLong()).build();
    return new SettingsStore(scope, bucket)
        .createUnlessLost()
        .thenCompose(_ ->
            Futures.discardResult(
                bucket.createIfAbsent(KEY, Frames.encode(KEY, mark), Priority.OWNERSHIP)));
  }

  private CompletableFuture<BucketOrigin> awaitLaterDate(int remainingPollCount) {
    return readOrigin()
        .thenCompose(origin ->
            remainingPollCount == 0
                    || origin.getDateSeconds() == 0
                    || bucket.getDateSeconds() > origin.getDateSeconds()
                ? completedFuture(origin)
                : scope
                    .sleep(DATE_POLL_INTERVAL)
                    .thenCompose(_ -> awaitLaterDate(remainingPollCount - 1)));
  }

  /** Reads {@code key} without decoding it, so a damaged object is found too. */
  static CompletableFuture<Optional<StoreResult.Found>> findObject(Bucket bucket, String key) {
    return bucket
        .getSender()
        .sendUntilDefinite(new StoreRequest.Get(key), Priority.RECOVERY)
        .thenApply(result ->
            result instanceof StoreResult.Found found ? Optional.of(found) : Optional.empty());
  }
}
