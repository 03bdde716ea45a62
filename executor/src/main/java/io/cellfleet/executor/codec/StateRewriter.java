package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.executor.WorkerThread;
import io.cellfleet.executor.codec.AmbiguityCheck.Change;
import io.cellfleet.executor.codec.AmbiguityCheck.ChangeKind;
import io.cellfleet.executor.codec.DecodedValue.RecordSource;
import io.cellfleet.executor.codec.RecordSources.StateView;
import io.cellfleet.executor.codec.UnknownData.OwnMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Encodes one write of state that involves unknown members, and reports its changes to the {@link
 * AmbiguityCheck}.
 *
 * <p>Invariant: an instance that was decoded at its schema path keeps its own unknown members. Any
 * other gets those of its predecessor, which is the stored record at the same component, map key or
 * element key. It gets the abandoned ones only at the end of an unambiguous command.
 */
final class StateRewriter {
  private record ByteRange(int startOffset, int endOffset) {}

  private final StateView state;
  private final ByteString key;
  private final AmbiguityCheck check;

  /** The parts of the document that hold inherited abandoned members, in ascending order. */
  private final List<ByteRange> abandonedRanges = new ArrayList<>();

  private int flushedBytes;

  private StateRewriter(StateView state, ByteString key) {
    this.state = state;
    this.key = key;
    check = state.getAmbiguityCheck();
  }

  /** Encodes {@code value} for {@code key}, whose stored value has the data {@code previous}. */
  static ByteString encodeValue(
      StateView state,
      ByteString key,
      TypeCodec codec,
      Object value,
      @Nullable UnknownData previous) {
    var rewriter = new StateRewriter(state, key);
    RecordPosition root = RecordPosition.createRoot(key);
    return rewriter.removeAbandonedRanges(
        Json.writeDocument(
            generator -> rewriter.writeValue(generator, codec, value, previous, root),
            partBytes -> rewriter.flushedBytes += partBytes,
            Json.WriteOptions.forStorage(state.getMembers())));
  }

  private ByteString removeAbandonedRanges(ByteString json) {
    if (abandonedRanges.isEmpty()) {
      return json;
    }
    List<ByteString> parts = new ArrayList<>();
    int offset = 0;
    for (ByteRange range : abandonedRanges) {
      parts.add(json.substring(offset, range.startOffset()));
      offset = range.endOffset();
    }
    parts.add(json.substring(offset));
    // A concatenation alone would retain the removed bytes.
    ByteString stored = UnsafeByteOperations.unsafeWrap(ByteString.copyFrom(parts).toByteArray());
    check.recordEncodings(key, new AmbiguityCheck.Encodings(stored, json));
    return stored;
  }

  private void writeValue(
      JsonGenerator generator,
      TypeCodec codec,
      Object value,
      @Nullable UnknownData previous,
      RecordPosition position) {
    WorkerThread.checkCancellation();
    switch (codec) {
      case ListCodec list -> writeList(generator, list, (Collection<?>) value, previous, position);
      case MapCodec map -> writeMap(generator, map, (Map<?, ?>) value, previous, position);
      case SealedCodec sealed ->
          writeRecord(generator, sealed.getAlternative(value), value, previous, position);
      default -> writeRecord(generator, (RecordCodec) codec, value, previous, position);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Identical nodes need no comparison.
  private void writeRecord(
      JsonGenerator generator,
      RecordCodec codec,
      Object record,
      @Nullable UnknownData previous,
      RecordPosition position) {
    RecordSource source = state.findSource(record);
    if (source != null && state.isApplicable(source, codec)) {
      if (previous != source.data()
          && !(previous != null
              && position.equals(source.position())
              && UnknownData.hasEqualContent(previous, source.data()))) {
        recordRemoval(previous, position);
        recordChanges(ChangeKind.MOVED, source.data(), position);
      }
      writeComponents(generator, codec, record, source.data(), position);
      writeEntries(generator, source.data().lastEntry(), _ -> true);
      generator.writeEndObject();
      return;
    }
    boolean isCopy = source != null && !state.hasSamePath(source, codec);
    if (source != null && isCopy) {
      check.recordAmbiguity(
          source.data().strictestMember(), "copies a record to another state or component");
    }
    // A stored record of another alternative is no predecessor.
    if (previous instanceof UnknownData.InRecord stored && stored.codec().equals(codec)) {
      writeComponents(generator, codec, record, stored, position);
      check.recordRebuiltInstance(record);
      writeInheritedMembers(generator, stored, position, isCopy);
    } else {
      recordRemoval(previous, position);
      // With the position of their collection, any number of added elements are one change.
      RecordPosition parent = requireNonNullElse(position.parent(), position);
      recordChange(new Change(ChangeKind.ADDED, codec.findRecordType(), parent, OwnMembers.NONE));
      writeComponents(generator, codec, record, null, position);
    }
    generator.writeEndObject();
  }

  /** {@code isCopy} is true for an instance that was decoded at another schema path. */
  private void writeInheritedMembers(
      JsonGenerator generator,
      UnknownData.InRecord predecessor,
      RecordPosition position,
      boolean isCopy) {
    OwnMembers members = predecessor.summarizeMembers();
    recordChange(
        new Change(ChangeKind.REBUILT, predecessor.codec().findRecordType(), position, members));
    writeEntries(generator, predecessor.lastEntry(), member -> !member.isAbandoned());
    // A StoredValue is one record for good, whereas a key can pass to another record.
    boolean isStoredValue = !state.getMembers().isMap() && position.getOwner().parent() == null;
    if (!isStoredValue && !check.hasReadUnknownMember(key)) {
      check.recordAmbiguity(members.newerMember(), "overwrites a record that it has not read");
    } else if (isCopy || state.hasReadOtherKey(key)) {
      check.recordAmbiguity(members.newerMember(), "overwrites a record after reading another");
    } else if (members.hasAbandonedMember()) {
      // As the object's last members, they can be removed with the comma that precedes them.
      int startOffset = flushedBytes + generator.streamWriteOutputBuffered();
      writeEntries(generator, predecessor.lastEntry(), UnknownMember::isAbandoned);
      abandonedRanges.add(
          new ByteRange(startOffset, flushedBytes + generator.streamWriteOutputBuffered()));
    }
  }

  /** Starts the object, and writes the members that {@code codec} declares. */
  private void writeComponents(
      JsonGenerator generator,
      RecordCodec codec,
      Object record,
      UnknownData.@Nullable InRecord data,
      RecordPosition position) {
    @Nullable UnknownData[] components = data == null ? null : data.components();
    codec.writeStart(generator);
    for (RecordMember member : codec.getMembers()) {
      UnknownData previous = components == null ? null : components[member.getIndex()];
      Object value = member.startMember(generator, record);
      if (value == null) {
        recordRemoval(previous, position);
      } else if (member.getCodec().findRecordType() == null) {
        member.getCodec().writeValue(generator, value);
      } else {
        writeValue(generator, member.getCodec(), value, previous, position.enterComponent(member));
      }
    }
  }

  /** Writes the selected entries in their stored order. */
  private static void writeEntries(
      JsonGenerator generator, UnknownData.@Nullable Entry entry, Predicate<UnknownMember> filter) {
    if (entry != null) {
      writeEntries(generator, entry.previous(), filter);
      if (filter.test(entry.member())) {
        Json.writeRawMember(generator, entry.member().name(), entry.json());
      }
    }
  }

  private void writeMap(
      JsonGenerator generator,
      MapCodec codec,
      Map<?, ?> entries,
      @Nullable UnknownData previous,
      RecordPosition position) {
    Map<String, @Nullable UnknownData> stored =
        previous instanceof UnknownData.InMap map ? map.values() : Map.of();
    generator.writeStartObject();
    for (Map.Entry<?, ?> entry : entries.entrySet()) {
      Object value = MapCodec.startEntry(generator, entry);
      String entryKey = (String) entry.getKey();
      writeValue(
          generator,
          codec.valueCodec(),
          value,
          stored.get(entryKey),
          position.enterCollection(entryKey));
    }
    generator.writeEndObject();
    stored.forEach((entryKey, data) -> {
      if (!entries.containsKey(entryKey)) {
        recordRemoval(data, position);
      }
    });
  }

  private void writeList(
      JsonGenerator generator,
      ListCodec codec,
      Collection<?> value,
      @Nullable UnknownData previous,
      RecordPosition position) {
    List<Object> elements = new ArrayList<>(value.size());
    value.forEach(element -> elements.add(ListCodec.checkElement(element)));
    ElementMatcher matcher =
        previous instanceof UnknownData.InList stored
            ? new ElementMatcher(codec, elements, stored, state, this::recordAmbiguousElements)
            : null;
    generator.writeStartArray();
    for (int index = 0; index < elements.size(); index++) {
      Object element = elements.get(index);
      // Another write may have another element at this index, so that position equals no other.
      Object step =
          matcher != null && matcher.isMatchedByIndex(index)
              ? new Object()
              : new RecordPosition.Element(codec, element);
      writeValue(
          generator,
          codec.elementCodec(),
          element,
          matcher == null ? null : matcher.findPredecessorData(index),
          position.enterCollection(step));
    }
    generator.writeEndArray();
    if (matcher != null) {
      matcher.forEachRemoved(data -> recordRemoval(data, position));
    }
  }

  /** A command cannot have copied a record that it has not read. */
  private void recordRemoval(@Nullable UnknownData data, RecordPosition position) {
    if (data != null && check.hasReadUnknownMember(key)) {
      recordChanges(ChangeKind.REMOVED, data, position);
    }
  }

  private void recordChanges(ChangeKind kind, UnknownData data, RecordPosition position) {
    UnknownData.forEachRecord(
        data,
        record ->
            recordChange(
                new Change(
                    kind, record.codec().findRecordType(), position, record.summarizeMembers())));
  }

  /** A command that has read no record cannot have copied one. */
  private void recordChange(Change change) {
    if (state.hasReadRecord()) {
      check.recordChange(key, change);
    }
  }

  /** Returns normally unless {@code member} belongs to another class of this version. */
  private void recordAmbiguousElements(UnknownMember member) {
    check.recordAmbiguity(
        member, "rewrites elements of a List or Set that their keys do not identify");
    checkState(
        member.kind() != UnknownMember.Kind.OTHER_CLASS,
        "Cannot tell which list element keeps %s, since the command rebuilds elements with equal"
            + " keys and adds, removes or reorders them: write the list with the class that"
            + " declares that member, or give each element a unique @ElementKey",
        member.path());
  }
}
