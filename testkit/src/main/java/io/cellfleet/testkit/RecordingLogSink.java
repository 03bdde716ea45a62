package io.cellfleet.testkit;

import io.cellfleet.executor.CellLogSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps the events of every level. Not thread-safe. */
final class RecordingLogSink implements CellLogSink {
  private final List<LogEvent> events = new ArrayList<>();

  @Override
  public boolean isLoggable(System.Logger.Level level) {
    return true;
  }

  @Override
  public void writeEvent(Event event) {
    events.add(
        new LogEvent(
            event.request().getType(),
            event.request().getId(),
            event.request().getMethod(),
            event.level(),
            event.message(),
            Optional.ofNullable(event.thrown()),
            event.rolledBack()));
  }

  List<LogEvent> listEvents() {
    return List.copyOf(events);
  }
}
