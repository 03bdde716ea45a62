package io.cellfleet.core.spi;

import com.google.protobuf.ByteString;
import java.util.List;

/** An S3 operation. Every PUT is conditional. */
public sealed interface StoreRequest {
  /** GET of a whole object. */
  record Get(String key) implements StoreRequest {}

  /** Ranged GET. Past the end of the object, the body is shorter than {@code length} or empty. */
  record GetRange(String key, long offset, int length) implements StoreRequest {}

  /** PUT with {@code If-None-Match: *}. */
  record Create(String key, ByteString body) implements StoreRequest {}

  /** PUT with {@code If-Match: expectedEtag}. */
  record Replace(String key, ByteString body, String expectedEtag) implements StoreRequest {}

  /**
   * One page of the keys with {@code prefix} that follow {@code startAfter}, which may be empty.
   *
   * @param continuationToken empty for the first page, and otherwise from the previous page
   */
  record ListKeys(String prefix, String startAfter, String continuationToken)
      implements StoreRequest {
    public ListKeys(String prefix, String startAfter) {
      this(prefix, startAfter, "");
    }

    public ListKeys continueAfter(StoreResult.Listed page) {
      return new ListKeys(prefix, startAfter, page.continuationToken());
    }
  }

  /** Batch DELETE of 1 to 1,000 keys. Absent keys count as deleted. */
  record Delete(List<String> keys) implements StoreRequest {}
}
