package io.cellfleet.executor;

import io.cellfleet.core.proto.CellRequest;
import java.text.MessageFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.ResourceBundle;
import org.jspecify.annotations.Nullable;

/**
 * The logger of one call. It buffers events until the method has ended, when the outcome is known.
 * Cell code, which can overflow its stack at any point, thus never holds a lock of the node's log.
 *
 * <p>Not thread-safe. The thread of the call owns it.
 */
final class CallLogger implements System.Logger {
  private static final int MAX_EVENT_COUNT = 100;
  private static final int MAX_MESSAGE_LENGTH = 4096;

  private record BufferedEvent(Level level, String message, @Nullable Throwable thrown) {}

  private final CellRequest request;
  private final CellLogSink sink;
  private final List<BufferedEvent> events = new ArrayList<>();
  private long omittedCount;

  CallLogger(CellRequest request, CellLogSink sink) {
    this.request = request;
    this.sink = sink;
  }

  @Override
  public String getName() {
    return request.getType() + "/" + request.getId();
  }

  @Override
  public boolean isLoggable(Level level) {
    return level != Level.OFF && sink.isLoggable(level);
  }

  @Override
  public void log(
      Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String message,
      @Nullable Throwable thrown) {
    if (isLoggable(level)) {
      addEvent(level, localizeMessage(bundle, message), thrown);
    }
  }

  @Override
  public void log(
      Level level,
      @Nullable ResourceBundle bundle,
      @Nullable String format,
      @Nullable Object @Nullable ... parameters) {
    if (isLoggable(level)) {
      addEvent(level, formatMessage(localizeMessage(bundle, format), parameters), null);
    }
  }

  void flushEvents(boolean rolledBack) {
    if (omittedCount > 0) {
      String message =
          "Omitted %d events, because a call can log at most %d"
              .formatted(omittedCount, MAX_EVENT_COUNT);
      events.add(new BufferedEvent(Level.WARNING, message, null));
    }
    // A copy, because the sink can call a method of the application's exception that logs.
    for (BufferedEvent event : List.copyOf(events)) {
      sink.writeEvent(
          new CellLogSink.Event(
              request, event.level(), event.message(), event.thrown(), rolledBack));
    }
  }

  private void addEvent(Level level, String message, @Nullable Throwable thrown) {
    if (events.size() < MAX_EVENT_COUNT) {
      events.add(new BufferedEvent(level, truncateMessage(message), thrown));
    } else {
      omittedCount++;
    }
  }

  private static String truncateMessage(String message) {
    if (message.length() <= MAX_MESSAGE_LENGTH) {
      return message;
    }
    boolean splitsPair = Character.isHighSurrogate(message.charAt(MAX_MESSAGE_LENGTH - 1));
    return message.substring(0, MAX_MESSAGE_LENGTH - (splitsPair ? 1 : 0)) + "...";
  }

  private static String localizeMessage(@Nullable ResourceBundle bundle, @Nullable String message) {
    return bundle != null && message != null && bundle.containsKey(message)
        ? bundle.getString(message)
        : String.valueOf(message);
  }

  /** An invalid pattern must not fail the command, least of all only at some log levels. */
  private static String formatMessage(String format, @Nullable Object @Nullable [] parameters) {
    if (parameters == null || parameters.length == 0) {
      return format;
    }
    try {
      return new MessageFormat(format, Locale.ROOT).format(parameters);
    } catch (IllegalArgumentException _) {
      return format + " " + Arrays.toString(parameters);
    }
  }
}
