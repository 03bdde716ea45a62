package io.cellfleet.testkit;

import java.util.Optional;

/**
 * An event that cell code has logged.
 *
 * @param rolledBack whether the method was rejected or failed
 */
public record LogEvent(
    String cellType,
    String cellId,
    String method,
    System.Logger.Level level,
    String message,
    Optional<Throwable> thrown,
    boolean rolledBack) {}
