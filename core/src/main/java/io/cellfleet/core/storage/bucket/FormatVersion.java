package io.cellfleet.core.storage.bucket;

import com.google.protobuf.MessageLiteOrBuilder;
import io.cellfleet.core.proto.LeaseOrBuilder;
import io.cellfleet.core.proto.OwnershipRecordOrBuilder;
import io.cellfleet.core.proto.RecordedSchemaOrBuilder;

/**
 * The storage format of a message, which is also the version in its frame. Release 0.3.0 reads only
 * format 1, and treats an object with any other frame version as corrupt.
 *
 * <p>Invariant: the {@code format_version} of an object never decreases. It is part of the message,
 * so a write that starts from {@code toBuilder()} preserves it.
 */
public final class FormatVersion {
  public static final int FORMAT_1 = 1;
  public static final int FORMAT_2 = 2;

  private FormatVersion() {}

  /** Returns {@link #FORMAT_1} for a message that has no {@code format_version}. */
  public static int getVersion(MessageLiteOrBuilder message) {
    int storedVersion =
        switch (message) {
          case LeaseOrBuilder lease -> lease.getFormatVersion();
          case OwnershipRecordOrBuilder record -> record.getFormatVersion();
          case RecordedSchemaOrBuilder schema -> schema.getFormatVersion();
          default -> 0;
        };
    return Math.max(FORMAT_1, storedVersion);
  }

  public static boolean isFormat2(MessageLiteOrBuilder message) {
    return getVersion(message) >= FORMAT_2;
  }
}
