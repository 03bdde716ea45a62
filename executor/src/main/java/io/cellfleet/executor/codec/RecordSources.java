package io.cellfleet.executor.codec;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import io.cellfleet.executor.WorkerThread;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The stored JSON from which one transaction has decoded each record, so that an instance keeps its
 * own unknown members under any key.
 *
 * <p>Invariant: a source applies only at the schema path from which it was decoded, since a member
 * can have another meaning in another state or component. It applies only until the state is
 * written with another class, which may declare and change its unknown members. Only the records of
 * the last {@link #MAX_TRACKED_BYTES} of decoded values are retained, or else the last value. List
 * elements that their keys do not identify keep their sources while they are reachable.
 *
 * <p>Owned by the transaction's thread.
 */
public final class RecordSources {
  private static final int MAX_TRACKED_BYTES = 1 << 20;

  /**
   * One decoded record.
   *
   * @param instance null in a map with weak keys
   * @param codec identifies the component path, since no two components share a codec
   * @param json may be null if the record has no unknown member at any depth
   * @param offset the number of bytes that were decoded before the value that contains the record
   */
  record DecodedRecord(
      @Nullable Object instance,
      ByteString stateKey,
      RecordCodec codec,
      @Nullable ByteString json,
      long offset) {}

  /**
   * The last write of a state. Each offset is a number of decoded bytes.
   *
   * @param otherTypeOffset the offset of the last write with a class other than {@code type}, or 0
   */
  private record LastWrite(Class<?> type, long offset, long otherTypeOffset) {}

  /**
   * A decoded list with unknown members. The other components are as in {@link DecodedRecord}.
   *
   * @param retentionLimit the {@link UnindexedLists#decodedBytes} above which it is indexed
   */
  private record DecodedList(
      List<Object> elements,
      ByteString stateKey,
      RecordCodec codec,
      ByteString json,
      long offset,
      long retentionLimit) {}

  /**
   * The lists of one state. The sources of a list's elements take several times its memory, so they
   * are created only for a write of that state, or once further reads of that state exceed both the
   * size of the list's value and {@link #MAX_TRACKED_BYTES}.
   */
  private static final class UnindexedLists {
    /** Oldest first. */
    final Deque<DecodedList> lists = new ArrayDeque<>();

    /** The size of the values that were decoded from this state after that of the first list. */
    long decodedBytes;
  }

  private final Map<ByteString, UnindexedLists> unindexedListsByState = new HashMap<>();
  private final ElementIndexes elementIndexes = new ElementIndexes();
  private final Map<ByteString, LastWrite> lastWrites = new HashMap<>();

  /** Has weak identity keys. Null until a list with repeated keys has unknown members. */
  private @Nullable Map<Object, DecodedRecord> elementSources;

  /** Oldest first. */
  private final Deque<DecodedRecord> sources = new ArrayDeque<>(2);

  /** Has all but the last {@link #unindexedCount} sources. Only a lookup adds to it. */
  private final IdentityHashMap<Object, DecodedRecord> index = new IdentityHashMap<>(2);

  private int unindexedCount;
  private long decodedBytes;
  private long valueOffset;
  private long cellDeletionOffset;
  private long unknownMemberCount;

  /** Returns the view of the value or map that {@code stateKey} identifies, as {@code type}. */
  public StateView createView(ByteString stateKey, Class<?> type) {
    return new StateView(stateKey, type);
  }

  /** Invalidates every source, since the cell's later writes start from empty state. */
  public void recordCellDeletion() {
    cellDeletionOffset = decodedBytes;
  }

  private void removeOldestSource() {
    if (unindexedCount == sources.size()) {
      unindexedCount--;
      sources.removeFirst();
    } else {
      index.remove(sources.removeFirst().instance());
    }
  }

  /** Adds sources that are not subject to {@link #MAX_TRACKED_BYTES}, if a key is repeated. */
  private void indexList(DecodedList list) {
    if (!ElementIndexes.hasRepeatedKey(list.elements(), list.codec()::getKey)) {
      return;
    }
    if (elementSources == null) {
      elementSources = new MapMaker().concurrencyLevel(1).weakKeys().makeMap();
    }
    try (JsonParser parser = Json.openParser(list.json())) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        WorkerThread.checkCancellation();
        Object element = list.elements().get(index);
        ByteString json = Json.sliceValue(parser);
        elementSources.put(
            element, new DecodedRecord(null, list.stateKey(), list.codec(), json, list.offset()));
        elementIndexes.setInitialPosition(element, index, json);
      }
    }
  }

  /** The sources of one state. */
  public final class StateView {
    private final ByteString stateKey;
    private final Class<?> type;

    private StateView(ByteString stateKey, Class<?> type) {
      this.stateKey = stateKey;
      this.type = type;
    }

    /** Invalidates the sources that other classes have decoded from this state. Deletions count. */
    public void recordWrite() {
      if (unknownMemberCount > 0 || !sources.isEmpty()) {
        lastWrites.put(stateKey, new LastWrite(type, decodedBytes, getMinValidOffset()));
      }
    }

    private long getMinValidOffset() {
      LastWrite write = lastWrites.get(stateKey);
      if (write == null) {
        return 0;
      }
      return write.type().equals(type) ? write.otherTypeOffset() : write.offset();
    }

    ElementIndexes getElementIndexes() {
      indexLists();
      return elementIndexes;
    }

    private void indexLists() {
      UnindexedLists unindexed = unindexedListsByState.remove(stateKey);
      while (unindexed != null && !unindexed.lists.isEmpty()) {
        indexList(unindexed.lists.removeFirst());
      }
    }

    void countUnknownMember() {
      unknownMemberCount++;
    }

    /** Returns the number of unknown members that the transaction has decoded in any state. */
    long getUnknownMemberCount() {
      return unknownMemberCount;
    }

    /** Called before a stored value of {@code byteCount} bytes is decoded. */
    void startValue(int byteCount) {
      valueOffset = decodedBytes;
      decodedBytes += byteCount;
      while (!sources.isEmpty() && !isTracked(sources.getFirst().offset())) {
        removeOldestSource();
      }
      UnindexedLists unindexed = unindexedListsByState.get(stateKey);
      if (unindexed != null) {
        unindexed.decodedBytes += byteCount;
        while (!unindexed.lists.isEmpty()
            && unindexed.decodedBytes > unindexed.lists.getFirst().retentionLimit()) {
          indexList(unindexed.lists.removeFirst());
        }
      }
    }

    /** Of a value that exceeds the limit, only the outermost record is tracked. */
    boolean tracksRecord(int nestingDepth) {
      return nestingDepth == 1 || isTracked(valueOffset);
    }

    private boolean isTracked(long offset) {
      return decodedBytes - offset <= MAX_TRACKED_BYTES;
    }

    void addSource(Object record, RecordCodec codec, @Nullable ByteString json) {
      sources.addLast(new DecodedRecord(record, stateKey, codec, json, valueOffset));
      unindexedCount++;
    }

    /** Adds a decoded list that has unknown members. */
    void addList(List<Object> elements, RecordCodec elementCodec, ByteString json) {
      UnindexedLists unindexed =
          unindexedListsByState.computeIfAbsent(stateKey, _ -> new UnindexedLists());
      long retentionLimit =
          unindexed.decodedBytes + Math.max(MAX_TRACKED_BYTES, decodedBytes - valueOffset);
      unindexed.lists.addLast(
          new DecodedList(elements, stateKey, elementCodec, json, valueOffset, retentionLimit));
    }

    /** Returns null unless {@code codec} has decoded {@code record} from this state. */
    @Nullable DecodedRecord findSource(Object record, RecordCodec codec) {
      indexLists();
      if (unindexedCount > 0) {
        Iterator<DecodedRecord> newest = sources.descendingIterator();
        for (; unindexedCount > 0; unindexedCount--) {
          DecodedRecord source = newest.next();
          index.put(source.instance(), source);
        }
      }
      DecodedRecord source = elementSources == null ? null : elementSources.get(record);
      if (source == null) {
        source = index.get(record);
      }
      return source != null
              && source.codec().equals(codec)
              && source.stateKey().equals(stateKey)
              && source.offset() >= Math.max(cellDeletionOffset, getMinValidOffset())
          ? source
          : null;
    }
  }
}
