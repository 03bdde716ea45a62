package io.cellfleet.cli.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.inspection.StoredJson;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellLimits;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.StateBuilder;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Turns a line of the output of {@code export} back into a cell's stored state. Thread-safe. */
record ExportLineParser(SchemaChecker schema) {
  /** The members of {@code cell} in an export. Only the first three are imported. */
  private static final String[] CELL_MEMBER_NAMES = {
    "type",
    "id",
    "version",
    "shard",
    "owner",
    "leaseState",
    "generation",
    "sizeBytes",
    "hasPendingWork"
  };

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
    checkMemberNames(cell, "'cell'", CELL_MEMBER_NAMES);
    String type = readString(cell, "type", "cell");
    String id = readString(cell, "id", "cell");
    checkArgument(Names.isValidName(type), "cell.type is '%s', which is no valid name", type);
    schema.checkPath(type);
    Names.checkId("cell id", id);
    var state = new StateBuilder();
    readObject(json, "values")
        .forEachEntry((name, value) -> {
          schema.checkState(type + "." + name, value);
          state.addValue(name, encodeValue(name, value));
        });
    JsonNode maps = readObject(json, "maps");
    for (String name : maps.propertyNames()) {
      readEntries(maps, name).forEach(entry -> addMapEntry(state, type, name, entry));
    }
    readEntries(json, "alarms").forEach(alarm -> state.addAlarm(parseAlarm(type, alarm)));
    CellState cellState = state.buildState();
    checkSize(cellState);
    return new ExportedCell(
        type,
        id,
        readVersion(cell),
        ApplicationState.extractRun(cellState),
        !readEntries(json, "pending").isEmpty()
            || readEntries(json, "outbox")
                .valueStream()
                .anyMatch(message -> !message.path("delivered").asBoolean(false)));
  }

  private static OptionalLong readVersion(JsonNode cell) {
    JsonNode version = cell.path("version");
    if (version.isMissingNode()) {
      return OptionalLong.empty();
    }
    checkArgument(
        version.isIntegralNumber() && version.canConvertToLong() && version.longValue() >= 0,
        "cell.version is %s, expected an integer of 0 or more",
        version);
    return OptionalLong.of(version.longValue());
  }

  private static void checkSize(CellState state) {
    checkArgument(
        CellLimits.findViolation(
                Tuning.DEFAULT,
                CellRequest.getDefaultInstance(),
                CellState.EMPTY.data(),
                state.data())
            .isEmpty(),
        "the cell has %s bytes, above the limit of %s",
        state.data().getEncodedBytes(),
        Tuning.DEFAULT.maxCellBytes());
  }

  /** Refuses what no type's decoder reads, also in a fleet without a schema. */
  private static ByteString encodeValue(String name, JsonNode value) {
    checkArgument(!value.isNull(), "'%s' has the value null; omit it instead", name);
    checkStrings(name, value);
    return StoredJson.encodeValue(value);
  }

  private static void checkStrings(String name, JsonNode value) {
    if (value.isString()) {
      var _ = countUtf8Bytes(name, value.asString());
    }
    for (String memberName : value.propertyNames()) {
      checkArgument(
          countUtf8Bytes(name, memberName) <= StreamReadConstraints.DEFAULT_MAX_NAME_LEN,
          "'%s' has a member name above the limit of %s bytes",
          name,
          StreamReadConstraints.DEFAULT_MAX_NAME_LEN);
    }
    value.forEach(child -> checkStrings(name, child));
  }

  private static int countUtf8Bytes(String name, String text) {
    try {
      return Utf8.encodedLength(text);
    } catch (IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          "'%s' has a string that is not valid Unicode".formatted(name), failure);
    }
  }

  private void addMapEntry(StateBuilder state, String type, String name, JsonNode entry) {
    checkMemberNames(entry, "an entry of the map '" + name + "'", "key", "value");
    JsonNode keyJson = entry.path("key");
    checkArgument(
        entry.has("value")
            && (keyJson.isString() || (keyJson.isIntegralNumber() && keyJson.canConvertToLong())),
        "an entry of the map '%s' needs a value, and a key that is a string or a 64-bit integer",
        name);
    Object key = keyJson.isString() ? keyJson.asString() : Long.valueOf(keyJson.longValue());
    schema.checkState(
        "%s.%s[%s]".formatted(type, name, key.getClass().getSimpleName()), entry.path("value"));
    state.addMapEntry(name, key, encodeValue(name, entry.path("value")));
  }

  private Alarm parseAlarm(String type, JsonNode alarm) {
    checkMemberNames(alarm, "an alarm", "name", "time", "method", "argument");
    String method = readString(alarm, "method", "an alarm");
    JsonNode argument = readObject(alarm, "argument");
    schema.checkAlarmMethod(type + "." + method + "()", argument);
    return Alarm.newBuilder()
        .setName(readString(alarm, "name", "an alarm"))
        .setDateSeconds(
            Alarms.roundUpToSeconds(Instant.parse(readString(alarm, "time", "an alarm"))))
        .setMethod(method)
        .setArgument(encodeValue(method, argument))
        .build();
  }

  /** The output of {@code inspect} has only the first entries, and says so by its size. */
  private static JsonNode readEntries(JsonNode parent, String name) {
    if (!parent.has(name)) {
      return JsonNodeFactory.instance.arrayNode();
    }
    JsonNode entries = parent.path(name).path("entries");
    checkArgument(entries.isArray(), "'%s' needs the array 'entries'", name);
    checkMemberNames(parent.path(name), "'" + name + "'", "size", "entries");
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
        json.isObject(),
        "%s has the JSON type %s, expected an object",
        description,
        json.getNodeType());
    checkArgument(
        List.of(validNames).containsAll(json.propertyNames()),
        "%s has the members %s, expected an object whose members are among %s",
        description,
        json.propertyNames(),
        List.of(validNames));
  }
}
