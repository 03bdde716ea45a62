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
 * The unknown members of a stored value, as a tree with a node for each record in that value and
 * each collection of records. Owned by the transaction's thread.
 */
sealed interface UnknownData {
  /** Returns the member of this subtree that restricts a write most. */
  @Nullable UnknownMember strictestMember();

  /** A summary of one record's unknown members, without those of the records within it. */
  record OwnMembers(@Nullable UnknownMember newerMember, boolean hasAbandonedMember) {
    static final OwnMembers NONE = new OwnMembers(null, false);
  }

  /** One stored member, in a linked list with the others of its record. */
  record Entry(UnknownMember member, ByteString json, @Nullable Entry previous) {}

  /**
   * A record.
   *
   * @param components by component index; null if no component contains a record
   */
  @SuppressWarnings("ArrayRecordComponent") // Instances are compared by hasEqualContent.
  record InRecord(
      RecordCodec codec,
      @Nullable Entry lastEntry,
      @Nullable UnknownData @Nullable [] components,
      @Nullable UnknownMember strictestMember)
      implements UnknownData {
    OwnMembers summarizeMembers() {
      UnknownMember newerMember = null;
      boolean hasAbandonedMember = false;
      for (Entry entry = lastEntry; entry != null; entry = entry.previous()) {
        newerMember = entry.member().isNewer() ? entry.member() : newerMember;
        hasAbandonedMember |= entry.member().isAbandoned();
      }
      return new OwnMembers(newerMember, hasAbandonedMember);
    }
  }

  /**
   * A map.
   *
   * @param values has every stored key
   */
  record InMap(Map<String, @Nullable UnknownData> values, @Nullable UnknownMember strictestMember)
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
      @Nullable UnknownMember strictestMember)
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
    forEachRecord(
        data,
        record -> {
          for (Entry entry = record.lastEntry(); entry != null; entry = entry.previous()) {
            Collections.addAll(content, entry.member().path(), entry.json());
          }
        });
    return content;
  }

  /** Calls {@code action} with each record in {@code data}, at any depth. */
  static void forEachRecord(@Nullable UnknownData data, Consumer<InRecord> action) {
    switch (data) {
      case null -> {}
      case InMap map -> map.values().values().forEach(value -> forEachRecord(value, action));
      case InList list -> list.elements().forEach(element -> forEachRecord(element, action));
      case InRecord record -> {
        action.accept(record);
        if (record.components() != null) {
          for (UnknownData component : record.components()) {
            forEachRecord(component, action);
          }
        }
      }
    }
  }
}
