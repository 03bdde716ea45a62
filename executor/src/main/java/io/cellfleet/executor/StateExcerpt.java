package io.cellfleet.executor;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.executor.StateKeys.DecodedKey;
import io.cellfleet.executor.StateKeys.KeyFormat;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Describes the start of a cell's values, maps, alarms, undelivered messages, tasks and handlers as
 * JSON.
 *
 * <p>Invariant: neither the result's size nor the work grows with the number of a map's entries.
 * Stored JSON is passed on as a string, so it can be truncated, and no reader rounds its numbers.
 * One thread owns each instance.
 */
final class StateExcerpt {
  /** For each list, such as that of the values. */
  static final int MAX_LIST_ENTRIES = 50;

  static final int MAX_MAP_ENTRIES = 20;
  static final int MAX_JSON_BYTES = 64 << 10;

  /** Once this much stored JSON is included, each further one gets {@link #MIN_JSON_BYTES}. */
  static final int JSON_BUDGET_BYTES = 256 << 10;

  private static final int MIN_JSON_BYTES = 200;

  private static final int MAX_KEY_BYTES = 1 << 10;
  private static final JsonFactory JSON = new JsonFactory();

  private final StateSnapshot state;
  private final String fromKey;
  private final JsonGenerator json;
  private int remainingBytes = JSON_BUDGET_BYTES;

  private StateExcerpt(StateSnapshot state, String fromKey, JsonGenerator json) {
    this.state = state;
    this.fromKey = fromKey;
    this.json = json;
  }

  /**
   * Returns the description in UTF-8.
   *
   * @param fromKey the first key of each map. A map with Long keys ignores one that is no number.
   * @param typeNames the application's cell types, by which a reader recognizes a mistyped one
   */
  static ByteString encodeState(StateSnapshot state, String fromKey, Collection<String> typeNames) {
    ByteString.Output output = ByteString.newOutput();
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), output)) {
      json.writeStartObject().writeArrayPropertyStart("knownTypes");
      typeNames.stream().sorted().forEach(json::writeString);
      json.writeEndArray();
      new StateExcerpt(state, fromKey, json).writeState();
      json.writeEndObject();
    }
    return output.toByteString();
  }

  private void writeState() {
    List<DecodedKey> firstKeys = listFirstKeys();
    writeList("values", firstKeys.stream().filter(key -> key.mapKey() == null), this::writeValue);
    writeList("maps", firstKeys.stream().filter(key -> key.mapKey() != null), this::writeMap);
    writeList(
        "alarms",
        Alarms.listDueAlarms(state, Long.MAX_VALUE, MAX_LIST_ENTRIES + 1).stream(),
        this::writeAlarm);
    writeList(
        "messages",
        Outbox.streamEntries(state).filter(message -> !message.getDelivered()),
        this::writeMessage);
    writeList("tasks", Tasks.streamTasks(state), this::writeTask);
    writeList(
        "handlers",
        Continuations.streamContinuations(state)
            .filter(handler -> !handler.getContinuation().getDiscarded()),
        this::writeHandler);
  }

  /** Returns the key of each value, and the first key of each map. */
  private List<DecodedKey> listFirstKeys() {
    List<DecodedKey> keys = new ArrayList<>();
    Iterator<Map.Entry<ByteString, ByteString>> entries = state.scanFrom(StateKeys.FIRST_KEY);
    while (entries.hasNext()) {
      Optional<DecodedKey> key = StateKeys.decodeStoredKey(entries.next().getKey());
      key.ifPresent(keys::add);
      if (key.isPresent() && key.get().mapKey() != null) {
        entries = state.scanFrom(getKeyFormat(key.get()).createEntryEnd(key.get().name()));
      }
    }
    return keys;
  }

  private void writeValue(DecodedKey key) {
    json.writeStringProperty("name", key.name());
    writeStoredJson(requireNonNull(state.get(StateKeys.createValueKey(key.name()))));
  }

  private void writeMap(DecodedKey firstKey) {
    String name = firstKey.name();
    KeyFormat format = getKeyFormat(firstKey);
    ByteString size = requireNonNull(state.get(format.createSizeKey(name)));
    json.writeStringProperty("name", name)
        .writeNumberProperty("size", Long.parseLong(size.toStringUtf8()));
    ByteString prefix = format.createEntryPrefix(name);
    Object start = format == KeyFormat.LONG ? Longs.tryParse(fromKey) : fromKey;
    writeEntries(
        Streams.stream(
                state.scanFrom(start == null ? prefix : prefix.concat(format.encodeKey(start))))
            .takeWhile(entry -> entry.getKey().startsWith(prefix)),
        // A map that follows large ones gets one entry, which bounds the total size of the keys.
        remainingBytes > 0 ? MAX_MAP_ENTRIES : 1,
        entry -> {
          ByteString key = entry.getKey().substring(prefix.size());
          ByteString keyStart = takePrefix(key, MAX_KEY_BYTES);
          json.writeStringProperty("key", format.decodeKey(keyStart).toString())
              .writeNumberProperty("omittedKeyBytes", key.size() - keyStart.size());
          writeStoredJson(entry.getValue());
        });
  }

  private void writeAlarm(Alarm alarm) {
    json.writeStringProperty("name", alarm.getName())
        .writeStringProperty("time", Instant.ofEpochSecond(alarm.getDateSeconds()).toString())
        .writeStringProperty("method", alarm.getMethod());
    writeStoredJson(alarm.getArgument());
  }

  private void writeMessage(OutboxEntry message) {
    json.writeNumberProperty("sequence", message.getSequence())
        .writeStringProperty("type", message.getType())
        .writeStringProperty("id", message.getId())
        .writeStringProperty("method", message.getMethod());
    writeStoredJson(message.getArgument());
  }

  private void writeTask(StoredTask task) {
    json.writeNumberProperty("sequence", task.getSequence())
        .writeStringProperty("method", task.getMethod())
        .writeNumberProperty("attemptNumber", task.getAttemptNumber());
    writeStoredJson(task.getArgument());
  }

  private void writeHandler(ContinuationWithOutcomes handler) {
    json.writeNumberProperty("sequence", handler.getContinuation().getSequence())
        .writeStringProperty("method", handler.getContinuation().getMethod())
        .writeNumberProperty(
            "awaitedOutcomeCount",
            handler.getOutcomesList().stream().filter(Continuations::isAwaited).count());
    writeStoredJson(handler.getContinuation().getArgument());
  }

  private void writeStoredJson(ByteString stored) {
    ByteString start =
        takePrefix(stored, Math.clamp(remainingBytes, MIN_JSON_BYTES, MAX_JSON_BYTES));
    json.writeStringProperty("json", start.toStringUtf8())
        .writeNumberProperty("omittedBytes", stored.size() - start.size());
  }

  /** Returns the whole characters in the first {@code maxBytes}, and charges them to the budget. */
  private ByteString takePrefix(ByteString text, int maxBytes) {
    int length = Math.min(text.size(), maxBytes);
    while (length < text.size() && (text.byteAt(length) & 0xC0) == 0x80) {
      length--; // A UTF-8 continuation byte.
    }
    remainingBytes -= length;
    return text.substring(0, length);
  }

  private static KeyFormat getKeyFormat(DecodedKey key) {
    return KeyFormat.forType(requireNonNull(key.mapKey()).getClass());
  }

  private <T> void writeList(String name, Stream<T> elements, Consumer<T> memberWriter) {
    json.writeObjectPropertyStart(name);
    writeEntries(elements, MAX_LIST_ENTRIES, memberWriter);
    json.writeEndObject();
  }

  private <T> void writeEntries(Stream<T> elements, int limit, Consumer<T> memberWriter) {
    json.writeArrayPropertyStart("entries");
    Iterator<T> iterator = elements.iterator();
    for (int count = 0; count < limit && iterator.hasNext(); count++) {
      json.writeStartObject();
      memberWriter.accept(iterator.next());
      json.writeEndObject();
    }
    json.writeEndArray().writeBooleanProperty("hasMore", iterator.hasNext());
  }
}
