package io.cellfleet.server.http;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.operations.history.HistoryStatus;
import io.cellfleet.core.storage.state.ApplicationWrites;
import io.cellfleet.executor.StateKeys;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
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

  static byte[] encodePage(FeedPage page) {
    return encodeValue(json -> {
      json.writeStartObject().writeStringProperty("cursor", page.cursor());
      page.completeTime()
          .ifPresent(time -> json.writeStringProperty("completeTime", time.toString()));
      json.writeArrayPropertyStart("changes");
      page.changes().forEach(change -> writeChange(json, change));
      json.writeEndArray().writeEndObject();
    });
  }

  public static byte[] encodeChange(FeedChange change) {
    return encodeValue(json -> writeChange(json, change));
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

  private static byte[] encodeValue(Consumer<JsonGenerator> writer) {
    var body = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), body)) {
      writer.accept(json);
    }
    return body.toByteArray();
  }

  /** Stored values are JSON already, so their numbers keep every digit. */
  private static void writeChange(JsonGenerator json, FeedChange change) {
    json.writeStartObject()
        .writeStringProperty("type", change.type())
        .writeStringProperty("id", change.id())
        .writeNumberProperty("version", change.version())
        .writeStringProperty("time", change.time().toString())
        .writeBooleanProperty("reset", change.reset())
        .writeArrayPropertyStart("entries");
    for (var write : ApplicationWrites.listWrites(change.run())) {
      StateKeys.decodeStoredKey(write.getKey())
          .ifPresent(key ->
              json.writeStartObject()
                  .writeStringProperty("state", key.name())
                  .writeStringProperty("key", Objects.toString(key.mapKey(), null))
                  .writeName("value")
                  .writeRawValue(write.getValue().map(ByteString::toStringUtf8).orElse("null"))
                  .writeEndObject());
    }
    json.writeEndArray().writeEndObject();
  }
}
