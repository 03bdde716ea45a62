package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;

/**
 * The stored key format: the state name, a zero byte, a tag, and for a map entry its encoded key.
 * Buckets hold this format, so it must not change. Keys that start with a byte below {@code '-'}
 * are free for the runtime.
 */
final class StateKeys {
  private static final char VALUE_TAG = 'v';

  /** An encoding of map keys whose unsigned byte order is the order of the keys. */
  enum KeyFormat {
    /** UTF-8. */
    STRING('s', 'S'),
    /** Eight bytes, big-endian, with the sign bit inverted. */
    LONG('l', 'L');

    private final char entryTag;
    private final char sizeTag;

    KeyFormat(char entryTag, char sizeTag) {
      this.entryTag = entryTag;
      this.sizeTag = sizeTag;
    }

    static KeyFormat forType(Class<?> keyType) {
      checkArgument(
          keyType == String.class || keyType == Long.class,
          "unsupported keyType %s; expected String or Long",
          keyType.getName());
      return keyType == String.class ? STRING : LONG;
    }

    ByteString createEntryPrefix(String name) {
      return createKey(name, entryTag);
    }

    ByteString createSizeKey(String name) {
      return createKey(name, sizeTag);
    }

    ByteString encodeKey(Object key) {
      if (this == LONG) {
        return ByteString.copyFrom(Longs.toByteArray((Long) key ^ Long.MIN_VALUE));
      }
      // Throws for an unpaired surrogate, which would be encoded as '?' and alias another key.
      var _ = Utf8.encodedLength((String) key);
      return ByteString.copyFromUtf8((String) key);
    }

    Object decodeKey(ByteString key) {
      return switch (this) {
        case STRING -> key.toStringUtf8();
        case LONG -> Longs.fromByteArray(key.toByteArray()) ^ Long.MIN_VALUE;
      };
    }
  }

  private StateKeys() {}

  static ByteString createValueKey(String name) {
    return createKey(name, VALUE_TAG);
  }

  private static ByteString createKey(String name, char tag) {
    Names.checkName(name);
    return ByteString.copyFromUtf8(name + '\0' + tag);
  }
}
