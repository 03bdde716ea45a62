package io.cellfleet.server.s3;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreResult;

/** What {@link ResponseDecoder} concludes from one response. */
sealed interface Outcome {
  /** The store gave this result. */
  record Complete(StoreResult result) implements Outcome {}

  /** No store answers the request like this. Nothing in the response counts, not even its date. */
  record Unrecognized(String problem) implements Outcome {}

  /** The PUT was applied if {@code etag} is the MD5 of {@code body}. */
  record UnverifiedPut(ByteString body, String etag) implements Outcome {}

  /** The GET returned the object if a listing shows the same ETag for {@code key}. */
  record UnverifiedGet(String key, StoreResult.Found found) implements Outcome {}
}
