package io.cellfleet.executor;

/** An application JAR is unreadable or invalid. The message is complete enough to show alone. */
public final class ApplicationLoadException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ApplicationLoadException(String message) {
    super(message);
  }

  ApplicationLoadException(String message, Throwable cause) {
    super(message, cause);
  }
}
