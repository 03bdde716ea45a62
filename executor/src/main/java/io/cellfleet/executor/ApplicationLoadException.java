package io.cellfleet.executor;

import java.io.IOException;
import java.nio.file.Path;

/** An application JAR is unreadable or invalid. The message is complete enough to show alone. */
public final class ApplicationLoadException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ApplicationLoadException(String message) {
    super(message);
  }

  ApplicationLoadException(String message, Throwable cause) {
    super(message, cause);
  }

  static ApplicationLoadException forJar(Path jar, IOException cause) {
    return new ApplicationLoadException(
        "Cannot read application JAR %s: %s".formatted(jar, cause), cause);
  }
}
