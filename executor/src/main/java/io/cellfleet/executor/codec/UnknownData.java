package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The unknown members of a stored value, as a tree with the shape of that value. A subtree without
 * an unknown member is null. Owned by the transaction's thread.
 */
sealed interface UnknownData {
  /** Returns the member of this subtree that restricts a write most. */
  UnknownMember strictestMember();

  /** One stored member, in a linked list with the others of its record. */
  record Entry(UnknownMember member, ByteString json, @Nullable Entry previous) {}

  /**
   * A record.
   *
   * @param components by component index; null if no component has unknown data
   */
  @SuppressWarnings("ArrayRecordComponent") // Instances are compared by hasEqualContent.
  record InRecord(
      RecordCodec codec,
      @Nullable Entry lastEntry,
      @Nullable UnknownData @Nullable [] components,
      UnknownMember strictestMember)
      implements UnknownData {}

  /**
   * A map.
   *
   * @param values has every stored key
   */
  record InMap(Map<String, @Nullable UnknownData> values, UnknownMember strictestMember)
      implements UnknownData {}

  /**
   * A list of records.
   *
   * @param elements has one item per stored element
   * @param instances the decoded elements, or null if the command has not decoded this list
   */
  record InList(
      List<@Nullable UnknownData> elements,
      @Nullable List<Object> instances,
      ByteString json,
      UnknownMember strictestMember)
      implements UnknownData {
    /** Returns the stored elements, which it decodes with {@code elementCodec} if necessary. */
    List<Object> decodeElements(TypeCodec elementCodec) {
      if (instances != null) {
        return instances;
      }
      List<Object> decoded = new ArrayList<>(elements.size());
      try (JsonParser parser = Json.openParser(json)) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          decoded.add(elementCodec.readValue(parser, TypeCodec.Source.STORAGE));
        }
      }
      return decoded;
    }
  }

  static @Nullable UnknownMember findStrictestMember(@Nullable UnknownData data) {
    return data == null ? null : data.strictestMember();
  }

  @SuppressWarnings("ReferenceEquality") // Identical trees need no traversal.
  static boolean hasEqualContent(@Nullable UnknownData first, @Nullable UnknownData second) {
    return first == second || listContent(first).equals(listContent(second));
  }

  /** Returns the names and values of the unknown members in {@code data}, for comparisons. */
  static List<Object> listContent(@Nullable UnknownData data) {
    List<Object> content = new ArrayList<>();
    forEachEntry(data, entry -> Collections.addAll(content, entry.member().path(), entry.json()));
    return content;
  }

  /** Calls {@code action} with each unknown member in {@code data}, at any depth. */
  static void forEachEntry(@Nullable UnknownData data, Consumer<Entry> action) {
    switch (data) {
      case null -> {}
      case InMap map -> map.values().values().forEach(value -> forEachEntry(value, action));
      case InList list -> list.elements().forEach(element -> forEachEntry(element, action));
      case InRecord record -> {
        for (Entry entry = record.lastEntry(); entry != null; entry = entry.previous()) {
          action.accept(entry);
        }
        if (record.components() != null) {
          for (UnknownData component : record.components()) {
            forEachEntry(component, action);
          }
        }
      }
    }
  }
}
