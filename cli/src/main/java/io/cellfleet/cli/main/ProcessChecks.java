package io.cellfleet.cli.main;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the errors in a process's input and output that the JVM does not report. */
final class ProcessChecks {
  /** The JVM puts this in place of each byte that it cannot decode. */
  private static final String REPLACEMENT_CHARACTER = Character.toString(0xFFFD);

  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int FILE_TYPE_PIPE = 0x1000;

  private ProcessChecks() {}

  /**
   * Describes the first argument or variable that the locale's encoding could not decode.
   *
   * <p>The launcher must not choose a UTF-8 locale instead: a fleet that was started with such a
   * prefix has its data under the misdecoded one, and would silently start empty.
   */
  static Optional<String> findUndecodableInput(
      List<String> arguments, Map<String, String> environment) {
    String encoding = System.getProperty("sun.jnu.encoding");
    if ("UTF-8".equals(encoding)) {
      return Optional.empty();
    }
    return Stream.concat(
            IntStream.range(0, arguments.size())
                .filter(index -> arguments.get(index).contains(REPLACEMENT_CHARACTER))
                .mapToObj(index -> "argument " + (index + 1)),
            environment.entrySet().stream()
                .filter(variable -> variable.getValue().contains(REPLACEMENT_CHARACTER))
                .map(Map.Entry::getKey)
                .filter(name -> name.startsWith("CELLFLEET_")))
        .findFirst()
        .map(name ->
            "%s has a character that the locale's encoding %s lacks; set LC_ALL=C.UTF-8. A fleet that has already run with such a --bucket has U+FFFD in its prefix for each non-ASCII byte"
                .formatted(name, encoding));
  }

  /** The reader of a pipe may choose to exit early, as {@code head} does. */
  static boolean isOutputIncomplete() {
    return System.out.checkError() && !isStdoutPipe();
  }

  private static boolean isStdoutPipe() {
    try {
      int mode = (Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      return (mode & FILE_TYPE_MASK) == FILE_TYPE_PIPE;
    } catch (IOException _) {
      return false;
    }
  }
}
