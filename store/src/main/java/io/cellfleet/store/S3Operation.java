package io.cellfleet.store;

import java.util.List;

/** The S3 operation that a request names. The record names are those of S3's API. */
sealed interface S3Operation {
  record GetObject(String key) implements S3Operation {}

  record HeadObject(String key) implements S3Operation {}

  record PutObject(String key) implements S3Operation {}

  record DeleteObject(String key) implements S3Operation {}

  record DeleteObjects(List<String> keys, boolean quiet) implements S3Operation {
    @Override
    public String key() {
      return keys.getFirst();
    }
  }

  /** An absent parameter is an empty string. */
  record ListObjectsV2(
      String prefix,
      String delimiter,
      String startAfter,
      String continuationToken,
      int maxKeys,
      boolean urlEncoded)
      implements S3Operation {
    @Override
    public String key() {
      return prefix;
    }
  }

  record HeadBucket() implements S3Operation {}

  record CreateBucket() implements S3Operation {}

  /** A request that this store refuses. An upstream server may still accept it. */
  record Unsupported(S3Exception error) implements S3Operation {}

  /** The key under whose prefix the statistics count this operation. */
  default String key() {
    return "";
  }

  /** Returns the number of requests that the operation counts as in the throttle. */
  default int getKeyCount() {
    return this instanceof DeleteObjects batch ? batch.keys().size() : 1;
  }

  default boolean isWrite() {
    return !(this instanceof GetObject || this instanceof HeadObject || this instanceof HeadBucket);
  }
}
