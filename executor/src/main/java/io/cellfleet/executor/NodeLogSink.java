package io.cellfleet.executor;

import com.google.common.net.UrlEscapers;
import io.cellfleet.core.proto.CellRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;

/** Writes the events of cell code to the node's log. Thread-safe. */
final class NodeLogSink implements CellLogSink {
  private static final Logger LOGGER = LoggerFactory.getLogger("io.cellfleet.app");

  @Override
  public boolean isLoggable(System.Logger.Level level) {
    return LOGGER.isEnabledForLevel(convertLevel(level));
  }

  @Override
  public void writeEvent(Event event) {
    CellRequest request = event.request();
    // As in a URL, so that a quote in the id cannot end the field of a text line.
    String cellId = UrlEscapers.urlPathSegmentEscaper().escape(request.getId());
    LoggingEventBuilder builder =
        LOGGER
            .atLevel(convertLevel(event.level()))
            .addKeyValue("cell", request.getType() + "/" + cellId)
            .addKeyValue("method", request.getMethod())
            .addKeyValue("rolled_back", event.rolledBack());
    if (!request.getTraceId().isEmpty()) {
      builder = builder.addKeyValue("trace_id", request.getTraceId());
    }
    builder.setCause(event.thrown()).log("{}", event.message());
  }

  private static Level convertLevel(System.Logger.Level level) {
    return switch (level) {
      case ALL, TRACE -> Level.TRACE;
      case DEBUG -> Level.DEBUG;
      case INFO -> Level.INFO;
      case WARNING -> Level.WARN;
      case ERROR, OFF -> Level.ERROR;
    };
  }
}
