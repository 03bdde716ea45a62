package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;

/**
 * An access to a key of a large cell that is not resident. An error rather than an exception, so
 * that cell code is unlikely to catch it. {@link PageMisses} covers code that does.
 */
public final class MissingPageError extends Error {
  private static final long serialVersionUID = 1;

  private final ByteString key;

  MissingPageError(ByteString key) {
    super(
        "The key is not resident; the call runs again once it is loaded",
        /* cause= */ null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
    this.key = key;
  }

  ByteString getKey() {
    return key;
  }
}
