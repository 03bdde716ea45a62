package io.cellfleet.executor.codec;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import io.cellfleet.executor.codec.DecodedValue.RecordSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The stored value from which one command has decoded each record instance, so that the instance
 * keeps its own unknown members under any key.
 *
 * <p>Invariant: a source applies only at the schema path from which it was decoded, since a member
 * can have another meaning in another state or component. It applies only until the state is
 * written with another class, which may declare and change its unknown members.
 *
 * <p>Only the last {@link #MAX_TRACKED_BYTES} of decoded values are retained. An older record
 * counts as a new instance, for which {@link AmbiguityCheck} has the stricter rules. That check
 * does not cover the members of a state's other classes, so the records of a state with several
 * classes keep their sources while they are reachable.
 *
 * <p>Owned by the transaction's thread.
 */
public final class RecordSources {
  private static final int MAX_TRACKED_BYTES = 1 << 20;

  /**
   * The last write of a state. Each offset is a number of decoded bytes.
   *
   * @param otherTypeOffset the offset of the last write with a class other than {@code type}, or 0
   */
  private record LastWrite(Class<?> type, long offset, long otherTypeOffset) {}

  private final Map<ByteString, LastWrite> lastWrites = new HashMap<>();

  /** Oldest first. */
  private final Deque<DecodedValue> values = new ArrayDeque<>(2);

  /** By state, oldest first: the {@link #values} that are not in {@link #index}. */
  private final Map<ByteString, Deque<DecodedValue>> unindexedValues = new HashMap<>();

  private IdentityHashMap<Object, RecordSource> index = new IdentityHashMap<>(2);

  /** The sources that have left {@link #values}, with weak identity keys. Usually null. */
  private @Nullable Map<Object, RecordSource> weakIndex;

  /** Null until the command meets an unknown member. */
  private @Nullable AmbiguityCheck ambiguityCheck;

  /** The first key whose record-valued content was decoded. */
  private @Nullable ByteString firstKey;

  private boolean hasSeveralKeys;
  private final boolean tracksReads;
  private long decodedBytes;
  private long cellDeletionOffset;

  private RecordSources(boolean tracksReads) {
    this.tracksReads = tracksReads;
  }

  public static RecordSources forCommand() {
    return new RecordSources(/* tracksReads= */ true);
  }

  /** A query stores nothing, so it needs no source. */
  public static RecordSources forQuery() {
    return new RecordSources(/* tracksReads= */ false);
  }

  /** Returns the view of the value or map that {@code stateKey} identifies, as {@code type}. */
  public StateView createView(ByteString stateKey, Class<?> type, StateMembers members) {
    return new StateView(stateKey, type, members);
  }

  /** Returns an empty value unless the command has met an unknown member. */
  public Optional<AmbiguityCheck> findAmbiguityCheck() {
    return Optional.ofNullable(ambiguityCheck);
  }

  /** Invalidates every source, since the cell's later writes start from empty state. */
  public void recordCellDeletion() {
    cellDeletionOffset = decodedBytes;
    findAmbiguityCheck().ifPresent(AmbiguityCheck::recordCellDeletion);
  }

  /** A large value with unknown members stays while the command reads twice its size again. */
  private void evictValues(int nextByteCount) {
    while (!values.isEmpty()) {
      DecodedValue oldest = values.getFirst();
      long laterBytes = decodedBytes + nextByteCount - oldest.getEndOffset();
      long ownBytes = oldest.getByteCount();
      if (oldest.findStrictestMember() == null
          ? laterBytes + ownBytes <= MAX_TRACKED_BYTES
          : laterBytes <= Math.max(MAX_TRACKED_BYTES, 2 * ownBytes)) {
        return;
      }
      values.removeFirst().removeFromIndex(index);
      StateView state = oldest.getState();
      if (!oldest.isIndexed()) {
        state.getUnindexedValues().removeFirst();
      }
      if (state.members.hasOtherClass(state.type)) {
        if (weakIndex == null) {
          weakIndex = new MapMaker().concurrencyLevel(1).weakKeys().makeMap();
        }
        oldest.addToIndex(weakIndex);
      }
    }
  }

  /** The sources of one state. */
  public final class StateView {
    private final ByteString stateKey;
    private final Class<?> type;
    private final StateMembers members;
    private @Nullable Deque<DecodedValue> unindexed;

    private StateView(ByteString stateKey, Class<?> type, StateMembers members) {
      this.stateKey = stateKey;
      this.type = type;
      this.members = members;
    }

    /** Records the deletion of {@code key} from this state. */
    public void recordDeletion(ByteString key) {
      recordWrite();
      if (ambiguityCheck != null) {
        ambiguityCheck.recordDeletion(key);
      }
    }

    /** Invalidates the sources that other classes have decoded from this state. */
    void recordWrite() {
      if (decodedBytes > 0) {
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

    boolean tracksReads() {
      return tracksReads;
    }

    ByteString getStateKey() {
      return stateKey;
    }

    StateMembers getMembers() {
      return members;
    }

    AmbiguityCheck getAmbiguityCheck() {
      if (ambiguityCheck == null) {
        ambiguityCheck = new AmbiguityCheck();
      }
      return ambiguityCheck;
    }

    /** Returns whether the command has decoded an unknown member in any state. */
    boolean hasDecodedUnknownMember() {
      return ambiguityCheck != null && ambiguityCheck.hasReadUnknownMember();
    }

    boolean hasReadRecord() {
      return firstKey != null;
    }

    boolean hasReadOtherKey(ByteString key) {
      return hasSeveralKeys || (firstKey != null && !firstKey.equals(key));
    }

    /** Called before a stored value of {@code byteCount} bytes is decoded. */
    void prepareDecoding(int byteCount) {
      evictValues(byteCount);
    }

    DecodedValue startDecoding(ByteString key, TypeCodec codec, ByteString json) {
      return new DecodedValue(this, key, codec, json, decodedBytes);
    }

    /** Adds {@code value}, which was stored under {@code key}, after its successful decoding. */
    void finishDecoding(ByteString key, DecodedValue value) {
      values.addLast(value);
      getUnindexedValues().addLast(value);
      decodedBytes = value.getEndOffset();
      hasSeveralKeys = hasReadOtherKey(key);
      firstKey = firstKey == null ? key : firstKey;
      UnknownMember member = value.findStrictestMember();
      if (member != null) {
        getAmbiguityCheck().recordRead(key, member);
      }
    }

    /**
     * Returns the unknown data of the {@code json} of {@code key}, which a write is about to
     * replace. Returns null if neither it nor an earlier read of that key has an unknown member.
     */
    @Nullable UnknownData findUnknownData(ByteString key, TypeCodec codec, ByteString json) {
      DecodedValue last = values.peekLast();
      boolean wasRead = ambiguityCheck != null && ambiguityCheck.hasReadUnknownMember(key);
      if (last == null || !last.isDecodingOf(key, codec, json)) {
        return wasRead || Json.readDocument(json, codec::containsUnknownMember)
            ? UnknownDataParser.parseValue(codec, json, members)
            : null;
      }
      if (!wasRead) {
        return null;
      }
      indexValues();
      return last.findData();
    }

    private Deque<DecodedValue> getUnindexedValues() {
      if (unindexed == null) {
        unindexed = unindexedValues.computeIfAbsent(stateKey, _ -> new ArrayDeque<>(2));
      }
      return unindexed;
    }

    /** The index takes more memory than the values, so a write builds it for its own state only. */
    private void indexValues() {
      while (!getUnindexedValues().isEmpty()) {
        DecodedValue value = getUnindexedValues().removeFirst();
        if (index.isEmpty()) {
          // Growing the table for a long list would take longer than filling it.
          index = new IdentityHashMap<>(value.getInstanceCount());
        }
        value.addToIndex(index);
      }
    }

    /** Returns null for a new instance, and may do so for one from another state. */
    @Nullable RecordSource findSource(Object record) {
      indexValues();
      RecordSource source = index.get(record);
      return source == null && weakIndex != null ? weakIndex.get(record) : source;
    }

    /** Returns whether {@code source} was decoded at the path of {@code codec} in this state. */
    boolean hasSamePath(RecordSource source, RecordCodec codec) {
      return source.data().codec().equals(codec) && source.stateKey().equals(stateKey);
    }

    /** Returns whether a write with {@code codec} stores the unknown data of {@code source}. */
    boolean isApplicable(RecordSource source, RecordCodec codec) {
      return hasSamePath(source, codec)
          && source.offset() >= Math.max(cellDeletionOffset, getMinValidOffset());
    }
  }
}
