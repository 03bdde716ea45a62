package io.cellfleet.core.spi;

import com.google.protobuf.ByteString;
import java.util.List;

/** The outcome of one attempt of a {@link StoreRequest}. */
public sealed interface StoreResult {
  /**
   * A GET succeeded.
   *
   * @param modifiedSeconds the {@code Last-Modified} date in seconds since the epoch, or 0
   */
  record Found(ByteString body, String etag, long modifiedSeconds) implements StoreResult {
    public Found(ByteString body, String etag) {
      this(body, etag, /* modifiedSeconds= */ 0);
    }
  }

  /** A PUT was applied. */
  record Stored(String etag) implements StoreResult {}

  /**
   * One page of a listing, in ascending order. Separate pages are not one snapshot. A page that
   * crosses delete markers may be empty without being the last.
   *
   * @param continuationToken empty on the last page
   */
  record Listed(List<String> keys, String continuationToken) implements StoreResult {
    public boolean isTruncated() {
      return !continuationToken.isEmpty();
    }
  }

  /** Every key of a batch is deleted. A partial failure is {@link Indeterminate}. */
  record Deleted() implements StoreResult {}

  /** 404 {@code NoSuchKey}, for a GET or a PUT with {@code If-Match}. */
  record NotFound() implements StoreResult {}

  /** 412. This attempt was not applied; an earlier attempt of the same write may have been. */
  record PreconditionFailed() implements StoreResult {}

  /** 503 {@code SlowDown} or 429. */
  record Throttled() implements StoreResult {}

  /** A refusal that points to configuration, such as 403, 501 or {@code NoSuchBucket}. */
  record Refused(String reason) implements StoreResult {}

  /**
   * A timeout, connection failure, 409, 5xx, or a response that is not the store's. The attempt may
   * have been applied or may still be.
   */
  record Indeterminate(String reason) implements StoreResult {}
}
