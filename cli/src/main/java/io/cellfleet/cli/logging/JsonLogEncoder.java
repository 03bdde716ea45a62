package io.cellfleet.cli.logging;

import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import org.jspecify.annotations.Nullable;

/**
 * Logback's JSON format with each key-value pair as a top-level member. Logback's own list of
 * one-member objects cannot be filtered by field in most log stores.
 */
final class JsonLogEncoder extends JsonEncoder {
  JsonLogEncoder() {
    setWithSequenceNumber(false);
    setWithNanoseconds(false);
    setWithContext(false);
    setWithMDC(false);
    setWithKVPList(false);
    setWithMessage(false);
    setWithArguments(false);
  }

  @Override
  protected void appendCustomFields(StringBuilder json, ILoggingEvent event) {
    appendField(json, "message", event.getFormattedMessage());
    if (event.getKeyValuePairs() != null) {
      event.getKeyValuePairs().forEach(pair -> appendField(json, pair.key, pair.value));
    }
  }

  private void appendField(StringBuilder json, String name, @Nullable Object value) {
    appendMemberSeparator(json);
    appendMemberName(json, name);
    if (value instanceof Integer || value instanceof Long || value instanceof Boolean) {
      json.append(value);
    } else {
      appendStringValue(json, String.valueOf(value));
    }
  }
}
