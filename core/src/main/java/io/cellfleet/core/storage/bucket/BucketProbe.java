package io.cellfleet.core.storage.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Checks at start-up that the store's conditional writes are atomic. The writes race, because some
 * S3 servers pass a sequential check and still let two concurrent writers win.
 */
public final class BucketProbe {
  private static final int WRITER_COUNT = 6;

  /** The bucket cannot hold a fleet. The message says why. */
  public static final class UnusableBucketException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnusableBucketException(String problem) {
      super("The bucket is unusable: " + problem);
    }
  }

  private final Bucket bucket;
  private final String key;

  public BucketProbe(Bucket bucket, String probeId) {
    this.bucket = bucket;
    this.key = "probes/" + probeId;
  }

  /** Returns the key of the object that it wrote, or fails with {@link UnusableBucketException}. */
  public CompletableFuture<String> checkBucket() {
    return raceWrites(
        "If-None-Match",
        body -> new StoreRequest.Create(key, body),
        etag ->
            raceWrites(
                "If-Match",
                body -> new StoreRequest.Replace(key, body, etag),
                _ -> completedFuture(key)));
  }

  /** Fails with {@link UnusableBucketException} if the store refuses to delete objects. */
  public CompletableFuture<?> checkDeletion() {
    return sendRequest(new StoreRequest.Delete(List.of(key + "-absent")), "batch delete");
  }

  /**
   * Returns the result of {@code nextStep}, which gets the ETag of the winning write. It does not
   * wait for the losing writes, but a second winner takes precedence over its result.
   */
  private CompletableFuture<String> raceWrites(
      String header,
      Function<ByteString, StoreRequest> createRequest,
      Function<String, CompletableFuture<String>> nextStep) {
    List<ByteString> bodies =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(index -> Frames.encode(key, StringValue.of(header + index)))
            .toList();
    String operation = "PUT with the %s header".formatted(header);
    var decided = new CompletableFuture<Void>();
    CompletableFuture<String> nextResult =
        decided.thenCompose(_ -> readEtag(bodies, operation)).thenCompose(nextStep);
    return Futures.mapAll(
            bodies,
            body ->
                sendRequest(createRequest.apply(body), operation)
                    .thenApply(result -> {
                      if (result instanceof StoreResult.Stored) {
                        decided.complete(null);
                      }
                      return result;
                    }))
        .thenCompose(results -> {
          // The winner's response may have been lost, so zero successes are legal.
          long successCount = results.stream().filter(StoreResult.Stored.class::isInstance).count();
          if (successCount > 1) {
            throw new UnusableBucketException(
                "%d of %d concurrent attempts of a %s succeeded, expected 1"
                    .formatted(successCount, WRITER_COUNT, operation));
          }
          decided.complete(null);
          return nextResult;
        });
  }

  private CompletableFuture<String> readEtag(List<ByteString> expectedBodies, String operation) {
    return sendRequest(new StoreRequest.Get(key), "GET")
        .thenApply(result -> {
          if (result instanceof StoreResult.Found found && expectedBodies.contains(found.body())) {
            return found.etag();
          }
          throw new UnusableBucketException(
              "a GET of key=%s does not reflect the preceding %s".formatted(key, operation));
        });
  }

  private CompletableFuture<StoreResult> sendRequest(StoreRequest request, String operation) {
    return bucket
        .getSender()
        .sendWithRetries(request, Priority.OWNERSHIP, RequestSender::isTransient)
        .thenApply(result -> {
          if (result instanceof StoreResult.Refused(String reason)) {
            throw new UnusableBucketException("a %s was refused: %s".formatted(operation, reason));
          }
          return result;
        });
  }
}
