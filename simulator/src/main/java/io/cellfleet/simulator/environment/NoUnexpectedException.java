package io.cellfleet.simulator.environment;

import com.google.common.base.Throwables;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.Arrays;
import java.util.function.Consumer;

/** The core never calls its invariant violation handler, and no future of a node fails. */
public record NoUnexpectedException(EventQueue queue, String processName)
    implements Consumer<Throwable> {
  /** Throws in a separate event, where the core cannot catch the violation. */
  @Override
  public void accept(Throwable exception) {
    queue.schedule(
        0,
        () -> {
          throw createViolation(exception, "process=" + processName);
        });
  }

  /** Returns a violation whose summary is the type and origin of the root cause. */
  public static InvariantViolation createViolation(Throwable exception, String context) {
    Throwable cause = Throwables.getRootCause(exception);
    String origin =
        Arrays.stream(cause.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.cellfleet."))
            .findFirst()
            .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
            .orElse("");
    var violation =
        new InvariantViolation(
            NoUnexpectedException.class,
            cause.getClass().getSimpleName() + origin,
            context + " " + cause.getMessage());
    violation.initCause(exception);
    return violation;
  }
}
