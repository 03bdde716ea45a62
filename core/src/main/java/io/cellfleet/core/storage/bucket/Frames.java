package io.cellfleet.core.storage.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Frames a message for storage: the magic bytes {@code CLF}, a format version byte, the CRC32C of
 * the payload, and the payload. The checksum also covers the object's key, so an object that was
 * copied to another key is rejected. The version byte must equal the payload's {@link
 * FormatVersion}.
 */
public final class Frames {
  public static final int HEADER_BYTES = 8;

  /**
   * Precedes the frame of an indexed block that has a reference. It is part of format 1, whose
   * readers expect it.
   */
  public static final ByteString REFERENCE_MARKER = ByteString.copyFromUtf8("REFS");

  private static final int MAGIC = 0x434c4600;

  private Frames() {}

  /**
   * Returns whether {@code bytes} begin like a frame, with or without {@link #REFERENCE_MARKER}.
   */
  public static boolean hasHeader(ByteString bytes) {
    int offset = bytes.startsWith(REFERENCE_MARKER) ? REFERENCE_MARKER.size() : 0;
    return bytes.size() >= offset + HEADER_BYTES
        && isKnownFormat(
            bytes.substring(offset, offset + HEADER_BYTES).asReadOnlyByteBuffer().getInt());
  }

  private static boolean isKnownFormat(int magicAndVersion) {
    return magicAndVersion == MAGIC + FormatVersion.FORMAT_1
        || magicAndVersion == MAGIC + FormatVersion.FORMAT_2;
  }

  public static ByteString encode(String key, MessageLite message) {
    int payloadBytes = message.getSerializedSize();
    byte[] frame = new byte[HEADER_BYTES + payloadBytes];
    try {
      message.writeTo(CodedOutputStream.newInstance(frame, HEADER_BYTES, payloadBytes));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return addHeader(key, FormatVersion.getVersion(message), frame);
  }

  /**
   * Frames a message of format 1 that consists of {@code header} and the encoded fields in {@code
   * parts}. Concatenated messages parse as one, with their repeated fields concatenated.
   */
  public static ByteString encodeParts(String key, MessageLite header, List<ByteString> parts) {
    ByteBuffer frame =
        ByteBuffer.allocate(
            HEADER_BYTES
                + header.getSerializedSize()
                + parts.stream().mapToInt(ByteString::size).sum());
    frame.position(HEADER_BYTES).put(header.toByteArray());
    parts.forEach(part -> part.copyTo(frame));
    return addHeader(key, FormatVersion.FORMAT_1, frame.array());
  }

  private static ByteString addHeader(String key, int version, byte[] frame) {
    int payloadBytes = frame.length - HEADER_BYTES;
    ByteBuffer.wrap(frame)
        .putInt(MAGIC + version)
        .putInt(computeChecksum(key, ByteBuffer.wrap(frame, HEADER_BYTES, payloadBytes)));
    return UnsafeByteOperations.unsafeWrap(frame);
  }

  /** Returns the framed message, or throws {@link CorruptObjectException}. */
  public static <T> T decode(String key, ByteString frame, Parser<T> parser) {
    if (frame.size() < HEADER_BYTES) {
      throw new CorruptObjectException(
          key,
          "has a frame of %d bytes, expected at least %d".formatted(frame.size(), HEADER_BYTES));
    }
    // This is the only copy: the message's byte fields share the array.
    ByteString contiguous = UnsafeByteOperations.unsafeWrap(frame.toByteArray());
    ByteBuffer buffer = contiguous.asReadOnlyByteBuffer();
    int format = buffer.getInt();
    if (!isKnownFormat(format)) {
      throw new CorruptObjectException(
          key,
          "has format=%08x, expected %08x or %08x"
              .formatted(format, MAGIC + FormatVersion.FORMAT_1, MAGIC + FormatVersion.FORMAT_2));
    }
    int expectedChecksum = buffer.getInt();
    int checksum = computeChecksum(key, buffer);
    if (checksum != expectedChecksum) {
      throw new CorruptObjectException(
          key, "has checksum=%08x, expected %08x".formatted(checksum, expectedChecksum));
    }
    CodedInputStream payload = contiguous.substring(HEADER_BYTES).newCodedInput();
    payload.enableAliasing(true);
    T message = parseStream(key, payload, parser);
    // The checksum does not cover the version byte.
    int expectedFormat = MAGIC + FormatVersion.getVersion((MessageLite) message);
    if (format != expectedFormat) {
      throw new CorruptObjectException(
          key, "has format=%08x, expected %08x".formatted(format, expectedFormat));
    }
    return message;
  }

  /**
   * Parses a message that is part of the object {@code key}, or throws {@link
   * CorruptObjectException}.
   */
  public static <T> T parsePayload(String key, ByteString payload, Parser<T> parser) {
    return parseStream(key, payload.newCodedInput(), parser);
  }

  private static <T> T parseStream(String key, CodedInputStream payload, Parser<T> parser) {
    try {
      T message = parser.parseFrom(payload);
      payload.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException failure) {
      throw new CorruptObjectException(key, "cannot be parsed: " + failure.getMessage());
    }
  }

  private static int computeChecksum(String key, ByteBuffer payload) {
    var checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.UTF_8));
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
