package io.cellfleet.core.storage.state;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.spi.StateSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The keys that the runtime stores beside those of a cell's code, which all sort after them. They
 * are written in the cell's transactions, so they commit, move and recover with its state.
 */
final class SystemKeys {
  static final ByteString OUTBOX_SEQUENCE = createKey(0x01);
  static final ByteString OUTBOX_PREFIX = createKey(0x02);
  static final ByteString RECEIPT_PREFIX = createKey(0x03);
  static final ByteString EQUIVALENT_VERSIONS = createKey(0x04);

  static final ByteString CONTINUATION_PREFIX = createKey(0x05);
  static final ByteString PENDING_REPLY_PREFIX = createKey(0x06);
  static final ByteString TASK_PREFIX = createKey(0x07);
  static final ByteString RESTORE_PROGRESS = createKey(0x08);
  static final ByteString TASK_DATE_PREFIX = createKey(0x09);
  static final ByteString AWAITED_PREFIX = createKey(0x0A);
  static final ByteString READY_PREFIX = createKey(0x0B);
  static final ByteString MESSAGE_BALANCE = createKey(0x0F);

  /**
   * A run that has this key deletes every older entry above it: the alarms and the state of the
   * cell's code.
   */
  static final ByteString RANGE_TOMBSTONE = createKey(0x10);

  static final ByteString ALARM_PREFIX = createKey(0x11);
  static final ByteString ALARM_DATE_PREFIX = createKey(0x12);

  private static final int FIRST_APPLICATION_BYTE = 0x20;

  static final ByteString FIRST_APPLICATION_KEY = createKey(FIRST_APPLICATION_BYTE);

  private SystemKeys() {}

  static boolean isSystemKey(ByteString key) {
    return !key.isEmpty() && Byte.toUnsignedInt(key.byteAt(0)) < FIRST_APPLICATION_BYTE;
  }

  static ByteString encodeLong(long value) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
  }

  static long decodeLong(ByteString bytes) {
    if (bytes.size() < Long.BYTES) {
      throw new InconsistentCellException(
          "A number in a system entry has %d bytes, expected %d"
              .formatted(bytes.size(), Long.BYTES));
    }
    return bytes.asReadOnlyByteBuffer().getLong();
  }

  /**
   * Returns up to {@code limit} entries whose keys have {@code prefix}, starting at {@code
   * fromKey}.
   */
  static List<Map.Entry<ByteString, ByteString>> scanPrefix(
      StateSnapshot state, ByteString prefix, ByteString fromKey, int limit) {
    return streamPrefix(state, prefix, fromKey).limit(limit).toList();
  }

  static Stream<Map.Entry<ByteString, ByteString>> streamPrefix(
      StateSnapshot state, ByteString prefix, ByteString fromKey) {
    return Streams.stream(state.scanFrom(fromKey))
        .takeWhile(entry -> entry.getKey().startsWith(prefix));
  }

  static boolean containsPrefix(Table data, ByteString prefix) {
    Map.Entry<ByteString, ByteString> first = data.findCeiling(prefix);
    return first != null && first.getKey().startsWith(prefix);
  }

  /** Returns the keys with {@code prefix} that {@code change} writes. */
  static List<ByteString> listWrittenKeys(CellChange change, ByteString prefix) {
    List<ByteString> keys = new ArrayList<>();
    SortedRun.Cursor cursor = SortedRun.openCursor(change.getData());
    var _ = cursor.advanceTo(SortedRun.encodeBound(prefix));
    for (;
        cursor.hasEntry() && cursor.getMutation().getKey().startsWith(prefix);
        cursor.advance()) {
      if (cursor.getMutation().getValue().isPresent()) {
        keys.add(cursor.getMutation().getKey());
      }
    }
    return keys;
  }

  /** The byte fields of the result share the memory of {@code value}, so none is copied. */
  static <T> T parseValue(ByteString value, Parser<T> parser) {
    CodedInputStream input = value.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException failure) {
      throw new InconsistentCellException("Cannot parse a system value: " + failure.getMessage());
    }
  }

  private static ByteString createKey(int firstByte) {
    return ByteString.copyFrom(new byte[] {(byte) firstByte});
  }
}
