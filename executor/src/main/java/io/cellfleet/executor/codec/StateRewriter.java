package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.executor.codec.UnknownData.findStrictestMember;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cellfleet.executor.WorkerThread;
import io.cellfleet.executor.codec.AmbiguityCheck.Transfer;
import io.cellfleet.executor.codec.DecodedValue.RecordSource;
import io.cellfleet.executor.codec.RecordSources.StateView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Encodes one write of state that involves unknown members.
 *
 * <p>Invariant: an instance that was decoded at its schema path keeps its own unknown members. Any
 * other gets those of its predecessor, which is the stored record at the same component, map key or
 * element key, unless {@link AmbiguityCheck} refuses that. A member that {@code @Replaces} names
 * causes no refusal. It is dropped if the command has read other records, but not the predecessor.
 */
final class StateRewriter {
  private final JsonGenerator generator;
  private final StateView state;
  private final AmbiguityCheck check;

  /** See {@link AmbiguityCheck#checkWrite}. */
  private final Map<Class<?>, @Nullable UnknownMember> newTypes = new HashMap<>();

  private boolean addsRecord;
  private boolean inheritsReplacedMembers;

  StateRewriter(JsonGenerator generator, StateView state) {
    this.generator = generator;
    this.state = state;
    check = state.getAmbiguityCheck();
  }

  /**
   * Writes {@code value} as the content of {@code key}.
   *
   * @param previous the unknown data of the stored value
   * @param hasPredecessor whether {@code key} has a stored value
   * @throws NewerStateException if the write is ambiguous
   */
  void writeRoot(
      ByteString key,
      TypeCodec codec,
      Object value,
      @Nullable UnknownData previous,
      boolean hasPredecessor) {
    inheritsReplacedMembers = !check.hasReadOnlyOtherKeys(key);
    writeValue(codec, value, previous, hasPredecessor);
    check.checkWrite(key, newTypes, addsRecord);
  }

  /** {@code hasPredecessor} is also false if that is not known, since {@code previous} is null. */
  private void writeValue(
      TypeCodec codec, Object value, @Nullable UnknownData previous, boolean hasPredecessor) {
    WorkerThread.checkCancellation();
    Class<?> type = codec.findRecordType();
    if (type == null) {
      codec.writeValue(generator, value);
      return;
    }
    switch (codec) {
      case ListCodec list ->
          writeList(
              list,
              type,
              (Collection<?>) value,
              previous instanceof UnknownData.InList stored ? stored : null);
      case MapCodec map ->
          writeMap(
              map,
              type,
              (Map<?, ?>) value,
              previous instanceof UnknownData.InMap stored ? stored.values() : Map.of());
      case SealedCodec sealed ->
          writeAlternative(sealed.getAlternative(value), type, value, previous);
      default -> writeRecord((RecordCodec) codec, type, value, previous, hasPredecessor);
    }
  }

  /** A stored record of another alternative is no predecessor. */
  private void writeAlternative(
      RecordCodec codec, Class<?> type, Object record, @Nullable UnknownData previous) {
    boolean isSame =
        previous instanceof UnknownData.InRecord stored && stored.codec().equals(codec);
    if (previous != null && !isSame) {
      check.recordRemoval(type, previous.strictestMember());
    }
    writeRecord(codec, type, record, isSame ? previous : null, isSame);
  }

  private void writeRecord(
      RecordCodec codec,
      Class<?> type,
      Object record,
      @Nullable UnknownData previous,
      boolean hasPredecessor) {
    RecordSource source = state.findSource(record);
    if (source != null && state.isApplicable(source, codec)) {
      if (previous != null && !UnknownData.hasEqualContent(previous, source.data())) {
        check.recordRemoval(type, previous.strictestMember());
      }
      if (isMoved(source, previous, hasPredecessor)) {
        UnknownData.forEachEntry(
            source.data(), entry -> check.recordTransfer(entry.member(), Transfer.MOVED));
      }
      writeMembers(codec, record, (UnknownData.InRecord) source.data(), /* keepsReplaced= */ true);
      return;
    }
    if (source != null && !state.hasSamePath(source, codec)) {
      String cause = "copies a record to another state or component";
      check.refuseIfNewer(findStrictestMember(source.data()), cause);
      check.refuseIfNewer(findStrictestMember(previous), cause);
    }
    UnknownData.InRecord predecessor =
        previous instanceof UnknownData.InRecord stored ? stored : null;
    UnknownMember inherited = newTypes.get(type);
    for (UnknownData.Entry entry = predecessor == null ? null : predecessor.lastEntry();
        entry != null;
        entry = entry.previous()) {
      inherited = UnknownMember.selectStricter(inherited, entry.member());
      check.recordTransfer(entry.member(), Transfer.INHERITED);
    }
    newTypes.put(type, inherited);
    addsRecord |= !hasPredecessor;
    writeMembers(codec, record, predecessor, inheritsReplacedMembers);
  }

  /** Returns false only if the instance of {@code source} certainly replaces itself. */
  @SuppressWarnings("ReferenceEquality") // Two records can have equal unknown data.
  private static boolean isMoved(
      RecordSource source, @Nullable UnknownData previous, boolean hasPredecessor) {
    // ElementMatcher gives a decoded list element no other predecessor.
    return (source.elementIndex() >= 0 && hasPredecessor)
        ? !UnknownData.hasEqualContent(previous, source.data())
        : previous != source.data();
  }

  private void writeMembers(
      RecordCodec codec,
      Object record,
      UnknownData.@Nullable InRecord data,
      boolean keepsReplaced) {
    @Nullable UnknownData[] components = data == null ? null : data.components();
    codec.writeStart(generator);
    for (RecordMember member : codec.getMembers()) {
      UnknownData previous = components == null ? null : components[member.getIndex()];
      Object value = member.startMember(generator, record);
      if (value != null) {
        writeValue(member.getCodec(), value, previous, previous != null || !member.isOptional());
      } else if (previous != null) {
        check.recordRemoval(
            requireNonNull(member.getCodec().findRecordType()), previous.strictestMember());
      }
    }
    writeEntries(data == null ? null : data.lastEntry(), keepsReplaced);
    generator.writeEndObject();
  }

  /** Writes the entries in their stored order. */
  private void writeEntries(UnknownData.@Nullable Entry entry, boolean keepsReplaced) {
    if (entry != null) {
      writeEntries(entry.previous(), keepsReplaced);
      if (keepsReplaced || entry.member().kind() != UnknownMember.Kind.REPLACED) {
        Json.writeRawMember(generator, entry.member().name(), entry.json());
      }
    }
  }

  private void writeMap(
      MapCodec codec,
      Class<?> type,
      Map<?, ?> entries,
      Map<String, @Nullable UnknownData> previous) {
    int rebuiltCount = 0;
    UnknownMember inherited = null;
    generator.writeStartObject();
    for (Map.Entry<?, ?> entry : entries.entrySet()) {
      String key = (String) entry.getKey();
      Object value = MapCodec.startEntry(generator, entry);
      writeValue(codec.valueCodec(), value, previous.get(key), previous.containsKey(key));
      if (previous.containsKey(key) && isNewInstance(value)) {
        rebuiltCount++;
        inherited = UnknownMember.selectStricter(inherited, findStrictestMember(previous.get(key)));
      }
    }
    generator.writeEndObject();
    if (rebuiltCount > 1) {
      check.checkRebuiltEntries(inherited);
    }
    previous.forEach((key, data) -> {
      if (!entries.containsKey(key)) {
        check.recordRemoval(type, findStrictestMember(data));
      }
    });
  }

  private boolean isNewInstance(Object value) {
    return value instanceof Record && state.findSource(value) == null;
  }

  private void writeList(
      ListCodec codec, Class<?> type, Collection<?> value, UnknownData.@Nullable InList previous) {
    List<Object> elements = new ArrayList<>(value.size());
    value.forEach(element -> elements.add(ListCodec.checkElement(element)));
    ElementMatcher matcher =
        previous == null
            ? null
            : new ElementMatcher(codec, elements, previous, state, this::refuseAmbiguousElements);
    generator.writeStartArray();
    for (int index = 0; index < elements.size(); index++) {
      writeValue(
          codec.elementCodec(),
          elements.get(index),
          matcher == null ? null : matcher.findPredecessorData(index),
          matcher != null && matcher.hasPredecessor(index));
    }
    generator.writeEndArray();
    if (matcher != null) {
      matcher.forEachRemoved(data -> check.recordRemoval(type, findStrictestMember(data)));
    }
  }

  /** Returns normally if {@code member} may be dropped. */
  private void refuseAmbiguousElements(UnknownMember member) {
    check.refuseIfNewer(
        member, "rewrites elements of a List or Set that their keys do not identify");
    checkState(
        member.kind() != UnknownMember.Kind.OTHER_CLASS,
        "Cannot tell which list element keeps %s, since the command rebuilds elements with equal"
            + " keys and adds, removes or reorders them: write the list with the class that"
            + " declares that member, or give each element a unique @ElementKey",
        member.path());
  }
}
