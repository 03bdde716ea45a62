package io.cellfleet.core.storage.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The one encoding of key-value entries, in memory, on the wire and in the bucket.
 *
 * <p>A run is a sequence of entries in unsigned key order: a 4-byte key length, a 4-byte value
 * length (-1 for a deletion), the key and the value. Adjacent runs concatenate to a run, so state
 * moves between nodes without being re-encoded.
 */
final class SortedRun {
  static final int HEADER_BYTES = 8;
  private static final int DELETION = -1;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] RANGE_TOMBSTONE_BOUND = encodeBound(SystemKeys.RANGE_TOMBSTONE);

  /** A run whose only entry is the range tombstone. */
  static final ByteString RANGE_TOMBSTONE_RUN =
      ByteString.copyFrom(
          encode(Map.of(SystemKeys.RANGE_TOMBSTONE, Optional.of(ByteString.EMPTY))));

  private SortedRun() {}

  /** Returns the entries from {@code startKey} to before {@code endKey}, which may be empty. */
  static ByteString selectRange(ByteString run, ByteString startKey, ByteString endKey) {
    Cursor cursor = openCursor(run);
    int startOffset = cursor.advanceTo(encodeBound(startKey)).getRemainingBytes();
    return endKey.isEmpty()
        ? run.substring(startOffset)
        : run.substring(
            startOffset, startOffset + cursor.advanceTo(encodeBound(endKey)).getRemainingBytes());
  }

  /** Copies adjacent runs into one array, which {@link #openCursor} need not copy again. */
  static ByteString concatenate(List<ByteString> runs) {
    return UnsafeByteOperations.unsafeWrap(ByteString.copyFrom(runs).toByteArray());
  }

  static byte[] encode(Map<ByteString, Optional<ByteString>> mutations) {
    if (mutations instanceof EncodedMutations encoded) {
      return encoded.getRun();
    }
    List<Map.Entry<ByteString, Optional<ByteString>>> entries =
        new ArrayList<>(mutations.entrySet());
    entries.sort(Map.Entry.comparingByKey(ByteString.unsignedLexicographicalComparator()));
    return encodeSorted(entries);
  }

  static int countEntryBytes(Map.Entry<ByteString, Optional<ByteString>> entry) {
    return HEADER_BYTES + entry.getKey().size() + entry.getValue().orElse(ByteString.EMPTY).size();
  }

  /** Iterates twice over {@code entries}, whose keys must ascend. */
  static byte[] encodeSorted(Iterable<Map.Entry<ByteString, Optional<ByteString>>> entries) {
    int byteCount = 0;
    for (var entry : entries) {
      byteCount += countEntryBytes(entry);
    }
    ByteBuffer run = ByteBuffer.allocate(byteCount);
    for (var entry : entries) {
      run.putInt(entry.getKey().size())
          .putInt(entry.getValue().map(ByteString::size).orElse(DELETION));
      entry.getKey().copyTo(run);
      entry.getValue().ifPresent(value -> value.copyTo(run));
    }
    return run.array();
  }

  /** Consumes both cursors. Of two entries with one key, the one in {@code newer} wins. */
  static ByteString merge(Cursor older, Cursor newer, boolean keepDeletions) {
    ByteBuffer merged = ByteBuffer.allocate(older.getRemainingBytes() + newer.getRemainingBytes());
    while (newer.hasEntry()) {
      older.advanceTo(newer.run, newer.offset).copyEntries(merged, keepDeletions);
      if (older.hasEntry() && older.compareKey(newer.run, newer.offset) == 0) {
        older.advance();
      }
      if (keepDeletions || newer.getValueLength() >= 0) {
        merged.put(newer.run, newer.offset, newer.getEntryBytes());
      }
      newer.advance();
    }
    older.copyEntries(merged, keepDeletions);
    return UnsafeByteOperations.unsafeWrap(merged.array(), 0, merged.position());
  }

  /**
   * Returns a cursor over the entries of {@code older} that no range tombstone in {@code newer}
   * deletes.
   */
  static Cursor skipDeletedRange(ByteString older, ByteString newer) {
    Cursor cursor = openCursor(older);
    return containsRangeTombstone(newer) ? cursor.advanceTo(RANGE_TOMBSTONE_BOUND) : cursor;
  }

  static boolean containsRangeTombstone(ByteString run) {
    Cursor cursor = openCursor(run);
    cursor.advanceTo(RANGE_TOMBSTONE_BOUND);
    return cursor.hasEntry() && cursor.compareKey(RANGE_TOMBSTONE_BOUND, 0) == 0;
  }

  /**
   * Returns a cursor on the array behind {@code run}, so that a large cell is not copied for each
   * merge.
   */
  static Cursor openCursor(ByteString run) {
    return BackingArray.openCursor(run);
  }

  /** Returns a run whose only entry has {@code key}, for use as a search bound. */
  static byte[] encodeBound(ByteString key) {
    ByteBuffer run =
        ByteBuffer.allocate(HEADER_BYTES + key.size()).putInt(key.size()).putInt(DELETION);
    key.copyTo(run);
    return run.array();
  }

  private static int readInt(byte[] run, int offset) {
    return (int) INT_VIEW.get(run, offset);
  }

  /**
   * Returns the first 8 bytes of the key of the entry at {@code offset}, padded with zeros. If two
   * prefixes differ, their unsigned order is that of their keys.
   */
  static long readKeyPrefix(byte[] run, int offset) {
    int keyLength = readInt(run, offset);
    if (keyLength >= Long.BYTES) {
      return (long) LONG_VIEW.get(run, offset + HEADER_BYTES);
    }
    long prefix = 0;
    for (int index = 0; index < keyLength; index++) {
      prefix |=
          (run[offset + HEADER_BYTES + index] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - index));
    }
    return prefix;
  }

  /** A position in a run. The run is never modified. */
  static final class Cursor {
    private final byte[] run;
    private final int endOffset;
    private int offset;

    Cursor(byte[] run) {
      this(run, 0, run.length);
    }

    Cursor(byte[] run, int offset, int endOffset) {
      this.run = run;
      this.offset = offset;
      this.endOffset = endOffset;
    }

    boolean hasEntry() {
      return offset < endOffset;
    }

    boolean containsDeletion() {
      var scan = new Cursor(run, offset, endOffset);
      while (scan.hasEntry() && scan.getValueLength() >= 0) {
        scan.advance();
      }
      return scan.hasEntry();
    }

    /** Returns an array of just the entries from {@code startOffset} up to this position. */
    byte[] extractFrom(int startOffset) {
      return startOffset == 0 && offset == run.length
          ? run
          : Arrays.copyOfRange(run, startOffset, offset);
    }

    int getOffset() {
      return offset;
    }

    int getRemainingBytes() {
      return endOffset - offset;
    }

    int getEntryBytes() {
      int keyLength = readInt(run, offset);
      long entryBytes = (long) HEADER_BYTES + keyLength + Math.max(0, getValueLength());
      checkArgument(
          keyLength >= 0 && entryBytes <= getRemainingBytes(),
          "Entry at offset=%s has an invalid length",
          offset);
      return (int) entryBytes;
    }

    Map.Entry<ByteString, ByteString> getEntry() {
      int keyLength = readInt(run, offset);
      return Map.entry(
          UnsafeByteOperations.unsafeWrap(run, offset + HEADER_BYTES, keyLength),
          UnsafeByteOperations.unsafeWrap(
              run, offset + HEADER_BYTES + keyLength, getValueLength()));
    }

    /** Like {@link #getEntry}, for a run that may have deletions. */
    Map.Entry<ByteString, Optional<ByteString>> getMutation() {
      return Map.entry(
          UnsafeByteOperations.unsafeWrap(run, offset + HEADER_BYTES, readInt(run, offset)),
          getValueLength() == DELETION ? Optional.empty() : Optional.of(getEntry().getValue()));
    }

    void advanceToEnd() {
      offset = endOffset;
    }

    void advance() {
      offset += getEntryBytes();
    }

    /**
     * Advances past the entries below the first key of {@code bound}, and returns a cursor over
     * them.
     */
    Cursor advanceTo(byte[] bound) {
      return advanceTo(bound, 0);
    }

    private Cursor advanceTo(byte[] boundRun, int boundOffset) {
      int startOffset = offset;
      long boundPrefix = readKeyPrefix(boundRun, boundOffset);
      while (hasEntry()) {
        int order = Long.compareUnsigned(getKeyPrefix(), boundPrefix);
        if (order > 0 || (order == 0 && compareKey(boundRun, boundOffset) >= 0)) {
          break;
        }
        advance();
      }
      return new Cursor(run, startOffset, offset);
    }

    /** Consumes this cursor, with one copy for each sequence of entries between two deletions. */
    private void copyEntries(ByteBuffer output, boolean keepDeletions) {
      while (hasEntry()) {
        int startOffset = offset;
        while (hasEntry() && (keepDeletions || getValueLength() >= 0)) {
          advance();
        }
        output.put(run, startOffset, offset - startOffset);
        if (hasEntry()) {
          advance();
        }
      }
    }

    long getKeyPrefix() {
      return readKeyPrefix(run, offset);
    }

    /**
     * Compares the current key with that of the entry at {@code otherOffset} in {@code otherRun}.
     */
    int compareKey(byte[] otherRun, int otherOffset) {
      int start = offset + HEADER_BYTES;
      int otherStart = otherOffset + HEADER_BYTES;
      return Arrays.compareUnsigned(
          run,
          start,
          start + readInt(run, offset),
          otherRun,
          otherStart,
          otherStart + readInt(otherRun, otherOffset));
    }

    private int getValueLength() {
      return readInt(run, offset + Integer.BYTES);
    }
  }
}
