package io.cellfleet.cli.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.cellfleet.cli.inspection.StoredJson;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.StateBuilder;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Turns a line of the output of {@code export} back into a cell's stored state. Thread-safe. */
record ExportLineParser(SchemaChecker schema) {
  /**
   * One line.
   *
   * @param run the values, maps and alarms as a sorted run
   */
  record ExportedCell(
      String type, String id, OptionalLong version, ByteString run, boolean hasPendingMessages) {}

  /** Throws a {@link RuntimeException} that names the invalid member. */
  ExportedCell parseLine(String line) {
    JsonNode json = StoredJson.parseValue(line);
    checkMemberNames(json, "the line", "cell", "values", "maps", "alarms", "outbox", "pending");
    JsonNode cell = json.path("cell");
    String type = readString(cell, "type", "cell");
    String id = readString(cell, "id", "cell");
    checkArgument(Names.isValidName(type), "cell.type is '%s', which is no valid name", type);
    schema.checkPath(type);
    Names.checkId("cell id", id);
    var state = new StateBuilder();
    readObject(json, "values")
        .forEachEntry((name, value) -> {
          schema.checkState(type + "." + name, value);
          state.addValue(name, StoredJson.encodeValue(value));
        });
    JsonNode maps = readObject(json, "maps");
    for (String name : maps.propertyNames()) {
      readEntries(maps, name).forEach(entry -> addMapEntry(state, type, name, entry));
    }
    readEntries(json, "alarms").forEach(alarm -> state.addAlarm(parseAlarm(type, alarm)));
    return new ExportedCell(
        type,
        id,
        cell.has("version")
            ? OptionalLong.of(cell.path("version").longValue())
            : OptionalLong.empty(),
        ApplicationState.extractRun(state.buildState()),
        !readEntries(json, "pending").isEmpty()
            || readEntries(json, "outbox")
                .valueStream()
                .anyMatch(message -> !message.path("delivered").asBoolean(false)));
  }

  private void addMapEntry(StateBuilder state, String type, String name, JsonNode entry) {
    JsonNode keyJson = entry.path("key");
    checkArgument(
        entry.has("value")
            && (keyJson.isString() || (keyJson.isIntegralNumber() && keyJson.canConvertToLong())),
        "an entry of the map '%s' needs a value, and a key that is a string or a 64-bit integer",
        name);
    Object key = keyJson.isString() ? keyJson.asString() : Long.valueOf(keyJson.longValue());
    schema.checkState(
        "%s.%s[%s]".formatted(type, name, key.getClass().getSimpleName()), entry.path("value"));
    state.addMapEntry(name, key, StoredJson.encodeValue(entry.path("value")));
  }

  private Alarm parseAlarm(String type, JsonNode alarm) {
    checkMemberNames(alarm, "an alarm", "name", "time", "method", "argument");
    String method = readString(alarm, "method", "an alarm");
    JsonNode argument = readObject(alarm, "argument");
    schema.checkMethodArgument(type + "." + method + "()", argument);
    return Alarm.newBuilder()
        .setName(readString(alarm, "name", "an alarm"))
        .setDateSeconds(
            Alarms.roundUpToSeconds(Instant.parse(readString(alarm, "time", "an alarm"))))
        .setMethod(method)
        .setArgument(StoredJson.encodeValue(argument))
        .build();
  }

  /** The output of {@code inspect} has only the first entries, and says so by its size. */
  private static JsonNode readEntries(JsonNode parent, String name) {
    if (!parent.has(name)) {
      return JsonNodeFactory.instance.arrayNode();
    }
    JsonNode entries = parent.path(name).path("entries");
    checkArgument(entries.isArray(), "'%s' needs the array 'entries'", name);
    long size = parent.path(name).path("size").asLong(entries.size());
    checkArgument(
        size == entries.size(),
        "'%s' has size=%s but %s entries; correct or omit the size",
        name,
        size,
        entries.size());
    return entries;
  }

  private static JsonNode readObject(JsonNode parent, String name) {
    JsonNode member = parent.has(name) ? parent.path(name) : JsonNodeFactory.instance.objectNode();
    checkArgument(member.isObject(), "'%s' is no object", name);
    return member;
  }

  private static String readString(JsonNode parent, String name, String parentName) {
    checkArgument(parent.path(name).isString(), "%s needs the string '%s'", parentName, name);
    return parent.path(name).asString();
  }

  /** An optional member with a mistyped name would otherwise be imported as absent. */
  private static void checkMemberNames(JsonNode json, String description, String... validNames) {
    checkArgument(
        json.isObject() && List.of(validNames).containsAll(json.propertyNames()),
        "%s has the members %s, expected an object whose members are among %s",
        description,
        json.propertyNames(),
        List.of(validNames));
  }
}
