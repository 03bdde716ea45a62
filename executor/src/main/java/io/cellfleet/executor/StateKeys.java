package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The stored key format: the state name, a zero byte, a tag, and for a map entry its encoded key.
 * Buckets hold this format, so it must not change. Keys that start with a byte below {@code '-'}
 * are free for the runtime.
 */
public final class StateKeys {
  /** No key that cell code writes is lower. */
  static final ByteString FIRST_KEY = ByteString.copyFromUtf8("-");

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

    /** Returns the lowest key above every entry of the map {@code name}. */
    ByteString createEntryEnd(String name) {
      return createKey(name, (char) (entryTag + 1));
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

  /**
   * A key that cell code wrote.
   *
   * @param mapKey a String or Long for an entry of the map {@code name}, and null for a value
   */
  public record DecodedKey(String name, @Nullable Object mapKey) {}

  private StateKeys() {}

  /** Decodes the key of a value or map entry. Returns nothing for a map's size and a system key. */
  public static Optional<DecodedKey> decodeStoredKey(ByteString key) {
    if (key.isEmpty() || key.byteAt(0) < '-') {
      return Optional.empty();
    }
    int tagIndex = Bytes.indexOf(key.toByteArray(), (byte) 0) + 1;
    String name = key.substring(0, tagIndex - 1).toStringUtf8();
    if (key.byteAt(tagIndex) == VALUE_TAG) {
      return Optional.of(new DecodedKey(name, null));
    }
    return Arrays.stream(KeyFormat.values())
        .filter(format -> key.byteAt(tagIndex) == format.entryTag)
        .findAny()
        .map(format -> new DecodedKey(name, format.decodeKey(key.substring(tagIndex + 1))));
  }

  static ByteString createValueKey(String name) {
    return createKey(name, VALUE_TAG);
  }

  private static ByteString createKey(String name, char tag) {
    Names.checkName(name);
    return ByteString.copyFromUtf8(name + '\0' + tag);
  }
}
