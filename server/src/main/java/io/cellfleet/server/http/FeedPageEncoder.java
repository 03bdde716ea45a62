package io.cellfleet.server.http;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.storage.state.ApplicationWrites;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Yields the JSON of a page in parts. Each entry repeats its state's name, so the whole can have
 * many times the size of the page. A part has about {@code PART_BYTES}, or ends with a larger value
 * that shares the page's memory.
 *
 * <p>Not thread-safe.
 */
final class FeedPageEncoder extends AbstractIterator<ByteString> {
  private static final int PART_BYTES = 64 << 10;

  private final ByteString.Output output = ByteString.newOutput();
  private final JsonGenerator json = HistoryJson.createGenerator(output);
  private final Iterator<FeedChange> changes;
  private Iterator<Map.Entry<ByteString, Optional<ByteString>>> writes =
      Collections.emptyIterator();
  private ByteString part = ByteString.EMPTY;
  private boolean isInChange;

  FeedPageEncoder(FeedPage page) {
    changes = page.changes().iterator();
    json.writeStartObject().writeStringProperty("cursor", page.cursor());
    page.completeTime()
        .ifPresent(time -> json.writeStringProperty("completeTime", time.toString()));
    json.writeArrayPropertyStart("changes");
  }

  @Override
  protected @Nullable ByteString computeNext() {
    if (json.isClosed()) {
      return endOfData();
    }
    part = ByteString.EMPTY;
    while (!json.isClosed() && part.size() + output.size() < PART_BYTES) {
      writeNextElement();
    }
    return part.concat(takeOutput());
  }

  private void writeNextElement() {
    if (writes.hasNext()) {
      HistoryJson.writeEntry(json, writes.next(), this::appendValue);
    } else if (isInChange) {
      json.writeEndArray().writeEndObject();
      isInChange = false;
    } else if (changes.hasNext()) {
      FeedChange change = changes.next();
      HistoryJson.writeChangeStart(json, change);
      writes = ApplicationWrites.iterateWrites(change.run());
      isInChange = true;
    } else {
      json.writeEndArray().writeEndObject().close();
    }
  }

  private void appendValue(ByteString value) {
    if (value.size() < PART_BYTES) {
      json.writeRawValue(value.toStringUtf8());
    } else {
      json.writeRawValue("").flush();
      part = part.concat(takeOutput()).concat(value);
    }
  }

  private ByteString takeOutput() {
    ByteString bytes = output.toByteString();
    output.reset();
    return bytes;
  }
}
