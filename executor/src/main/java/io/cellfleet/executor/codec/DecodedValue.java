package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import io.cellfleet.executor.codec.RecordSources.StateView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * One decoding of a stored value by a command. The decoding only lists the instances. They are
 * paired with their unknown members by a second parse, if a write needs them.
 *
 * <p>Owned by the transaction's thread.
 */
final class DecodedValue {
  /**
   * The origin of a decoded record.
   *
   * @param offset the number of bytes that the command had decoded before the record's value
   * @param data its codec identifies the schema path within the state
   * @param elementIndex the record's index in its stored list, or -1
   */
  record RecordSource(
      ByteString stateKey,
      long offset,
      UnknownData.InRecord data,
      RecordPosition position,
      int elementIndex) {}

  private final StateView state;
  private final ByteString key;
  private final TypeCodec codec;
  private final ByteString json;
  private final long offset;

  /** In the order of their construction. */
  private final List<Object> instances = new ArrayList<>(1);

  private @Nullable UnknownMember strictestMember;
  private @Nullable UnknownData data;
  private boolean indexed;

  DecodedValue(StateView state, ByteString key, TypeCodec codec, ByteString json, long offset) {
    this.state = state;
    this.key = key;
    this.codec = codec;
    this.json = json;
    this.offset = offset;
  }

  void addInstance(Object record) {
    instances.add(record);
  }

  /** Notes that a record of {@code recordCodec} has the undeclared member {@code name}. */
  void addUnknownMember(RecordCodec recordCodec, String name, JsonToken valueToken) {
    UnknownMember member = state.getMembers().classifyMember(recordCodec, name, valueToken);
    strictestMember = UnknownMember.selectStricter(strictestMember, member);
    if (member.isNewer()) {
      state.getAmbiguityCheck().recordNewerMember(recordCodec.findRecordType(), member);
    }
  }

  @Nullable UnknownMember findStrictestMember() {
    return strictestMember;
  }

  StateView getState() {
    return state;
  }

  long getEndOffset() {
    return offset + json.size();
  }

  int getInstanceCount() {
    return instances.size();
  }

  int getByteCount() {
    return json.size();
  }

  boolean isDecodingOf(ByteString otherKey, TypeCodec otherCodec, ByteString otherJson) {
    return key.equals(otherKey) && codec.equals(otherCodec) && json.equals(otherJson);
  }

  boolean isIndexed() {
    return indexed;
  }

  /** Returns the value's unknown data. It requires {@link #addToIndex}. */
  @Nullable UnknownData findData() {
    return data;
  }

  /** Puts the source of each instance into {@code index}, which compares keys by identity. */
  void addToIndex(Map<Object, RecordSource> index) {
    data =
        UnknownDataParser.parseDecodedValue(
            key,
            codec,
            json,
            state.getMembers(),
            instances,
            (instance, recordData, position, elementIndex) ->
                index.put(
                    instance,
                    new RecordSource(
                        state.getStateKey(), offset, recordData, position, elementIndex)));
    indexed = true;
  }

  void removeFromIndex(Map<Object, RecordSource> index) {
    if (indexed) {
      instances.forEach(index::remove);
    }
  }
}
