package io.cellfleet.executor;

import io.cellfleet.core.proto.CellRequest;
import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/** Receives what cell code has logged, on the thread of the call and after its method has ended. */
public interface CellLogSink {
  /**
   * One event of a call.
   *
   * @param rolledBack whether the method was rejected or failed
   */
  record Event(
      CellRequest request,
      Level level,
      String message,
      @Nullable Throwable thrown,
      boolean rolledBack) {}

  boolean isLoggable(Level level);

  void writeEvent(Event event);
}
