package io.cellfleet.server.http;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.storage.state.ApplicationWrites;
import io.cellfleet.executor.StateKeys;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON of the change feed and of the history's status, for HTTP and the command line. */
public final class HistoryJson {
  private static final JsonFactory JSON = new JsonFactory();

  private HistoryJson() {}

  public static byte[] encodeChange(FeedChange change) {
    var body = new ByteArrayOutputStream();
    try (JsonGenerator json = createGenerator(body)) {
      writeChangeStart(json, change);
      ApplicationWrites.iterateWrites(change.run())
          .forEachRemaining(
              write -> writeEntry(json, write, value -> json.writeRawValue(value.toStringUtf8())));
      json.writeEndArray().writeEndObject();
    }
    return body.toByteArray();
  }

  public static ObjectNode describeStatus(HistoryStatus status) {
    Optional<Range<Instant>> times = status.restorableTimes();
    return JsonMapper.shared()
        .createObjectNode()
        .put("retentionSeconds", status.retention().toSeconds())
        .put(
            "earliestRestoreTime",
            times.map(range -> range.lowerEndpoint().toString()).orElse(null))
        .put("latestTime", times.map(range -> range.upperEndpoint().toString()).orElse(null));
  }

  static JsonGenerator createGenerator(OutputStream output) {
    return JSON.createGenerator(ObjectWriteContext.empty(), output);
  }

  /** Writes {@code change} up to the start of its entries. */
  static void writeChangeStart(JsonGenerator json, FeedChange change) {
    json.writeStartObject()
        .writeStringProperty("type", change.type())
        .writeStringProperty("id", change.id())
        .writeNumberProperty("version", change.version())
        .writeStringProperty("time", change.time().toString())
        .writeBooleanProperty("reset", change.reset())
        .writeArrayPropertyStart("entries");
  }

  /**
   * Writes one entry of a change. Stored values are JSON already, so {@code valueWriter} copies
   * them, and their numbers keep every digit.
   */
  static void writeEntry(
      JsonGenerator json,
      Map.Entry<ByteString, Optional<ByteString>> write,
      Consumer<ByteString> valueWriter) {
    StateKeys.decodeStoredKey(write.getKey())
        .ifPresent(key -> {
          json.writeStartObject()
              .writeStringProperty("state", key.name())
              .writeStringProperty("key", Objects.toString(key.mapKey(), null));
          // Maps with both key types can have one name.
          if (key.mapKey() != null) {
            json.writeStringProperty("keyType", key.mapKey() instanceof Long ? "long" : "string");
          }
          json.writeName("value");
          write.getValue().ifPresentOrElse(valueWriter, json::writeNull);
          json.writeEndObject();
        });
  }
}
