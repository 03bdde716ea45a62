package io.cellfleet.executor.codec;

import static io.cellfleet.executor.codec.UnknownData.findStrictestMember;
import static io.cellfleet.executor.codec.UnknownMember.selectStricter;

import com.google.protobuf.ByteString;
import io.cellfleet.executor.WorkerThread;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Extracts the {@link UnknownData} of one stored value, without running application code.
 *
 * <p>Invariant: it completes the records in the order in which a decoding constructs them, so it
 * can pair them with the instances of an earlier decoding.
 */
final class UnknownDataParser {
  /** Receives each instance of the earlier decoding. */
  interface RecordListener {
    /** {@code elementIndex} is the record's index in its stored list, or -1. */
    void acceptRecord(
        Object instance, UnknownData.InRecord data, RecordPosition position, int elementIndex);
  }

  private final JsonParser parser;
  private final StateMembers members;
  private final List<Object> instances;
  private final RecordListener listener;
  private int recordCount;

  private UnknownDataParser(
      JsonParser parser, StateMembers members, List<Object> instances, RecordListener listener) {
    this.parser = parser;
    this.members = members;
    this.instances = instances;
    this.listener = listener;
  }

  /** Parses {@code json}, which the command need not have decoded. */
  static @Nullable UnknownData parseValue(TypeCodec codec, ByteString json, StateMembers members) {
    return parseDecodedValue(ByteString.EMPTY, codec, json, members, List.of(), (_, _, _, _) -> {});
  }

  /**
   * Parses the {@code json} of {@code key}, from which {@code codec} has constructed the records
   * {@code instances}.
   */
  static @Nullable UnknownData parseDecodedValue(
      ByteString key,
      TypeCodec codec,
      ByteString json,
      StateMembers members,
      List<Object> instances,
      RecordListener listener) {
    try (JsonParser parser = Json.openStreamParser(json)) {
      return new UnknownDataParser(parser, members, instances, listener)
          .parseNested(codec, RecordPosition.createRoot(key), -1);
    }
  }

  private @Nullable UnknownData parseNested(
      @Nullable TypeCodec codec, RecordPosition position, int elementIndex) {
    WorkerThread.checkCancellation();
    boolean isObject = parser.isExpectedStartObjectToken();
    return switch (codec) {
      case RecordCodec record when isObject -> parseRecord(record, position, elementIndex);
      case SealedCodec sealed ->
          parseNested(sealed.findAlternative(parser), position, elementIndex);
      case MapCodec map when isObject && map.findRecordType() != null -> parseMap(map, position);
      case ListCodec list
          when parser.isExpectedStartArrayToken() && list.findRecordType() != null ->
          parseList(list, position);
      case null, default -> {
        parser.skipChildren();
        yield null;
      }
    };
  }

  private UnknownData parseRecord(RecordCodec codec, RecordPosition position, int elementIndex) {
    UnknownData.Entry lastEntry = null;
    @Nullable UnknownData[] components = null;
    UnknownMember strictest = null;
    for (int index = 0; Json.advanceToName(parser, codec.getMemberNames(), index); index++) {
      String name = parser.currentName();
      parser.nextToken();
      RecordMember member = codec.findMember(name);
      if (codec.isTypeMember(name)) {
        continue;
      }
      if (member == null) {
        UnknownMember unknown = members.classifyMember(codec, name, parser.currentToken());
        lastEntry = new UnknownData.Entry(unknown, Json.sliceValue(parser), lastEntry);
        strictest = selectStricter(strictest, unknown);
        continue;
      }
      if (member.getCodec().findRecordType() == null) {
        parser.skipChildren();
        continue;
      }
      UnknownData component = parseNested(member.getCodec(), position.enterComponent(member), -1);
      if (component != null) {
        if (components == null) {
          components = new UnknownData[codec.getMembers().size()];
        }
        components[member.getIndex()] = component;
        strictest = selectStricter(strictest, component.strictestMember());
      }
    }
    var data = new UnknownData.InRecord(codec, lastEntry, components, strictest);
    if (!instances.isEmpty()) {
      listener.acceptRecord(instances.get(recordCount++), data, position, elementIndex);
    }
    return data;
  }

  private UnknownData parseMap(MapCodec codec, RecordPosition position) {
    Map<String, @Nullable UnknownData> values = new LinkedHashMap<>();
    UnknownMember strictest = null;
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      UnknownData value =
          parseNested(
              codec.valueCodec(),
              instances.isEmpty() ? position : position.enterCollection(key),
              -1);
      values.put(key, value);
      strictest = selectStricter(strictest, findStrictestMember(value));
    }
    return new UnknownData.InMap(values, strictest);
  }

  private UnknownData parseList(ListCodec codec, RecordPosition position) {
    int startOffset = Json.getTokenOffset(parser);
    List<@Nullable UnknownData> elements = new ArrayList<>();
    List<Object> elementInstances = instances.isEmpty() ? null : new ArrayList<>();
    UnknownMember strictest = null;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      // Only instances need their positions.
      var step = instances.isEmpty() ? null : new RecordPosition.Element(codec, null);
      UnknownData element =
          parseNested(
              codec.elementCodec(),
              step == null ? position : position.enterCollection(step),
              elements.size());
      elements.add(element);
      strictest = selectStricter(strictest, findStrictestMember(element));
      if (elementInstances != null && step != null) {
        // In a stored list, an element that contains records is itself one, and is completed last.
        elementInstances.add(instances.get(recordCount - 1));
        step.setInstance(elementInstances.getLast());
      }
    }
    return new UnknownData.InList(
        elements, elementInstances, Json.sliceFrom(parser, startOffset), strictest);
  }
}
