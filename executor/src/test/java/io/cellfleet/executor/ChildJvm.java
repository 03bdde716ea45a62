package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a part of a test that would damage the JVM of the other tests. */
final class ChildJvm {
  private static final String RESULT_FILE = "result";

  private ChildJvm() {}

  /**
   * Passes {@code directory} and {@code arguments} to {@code mainClass}, and returns its result.
   */
  static String runMain(Class<?> mainClass, Path directory, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                directory.toString()));
    command.addAll(List.of(arguments));
    Path log = directory.resolve("log");
    int exitCode =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    checkState(exitCode == 0, "The process exited with %s: %s", exitCode, Files.readString(log));
    return Files.readString(directory.resolve(RESULT_FILE));
  }

  static void writeResult(Path directory, String result) throws IOException {
    Files.writeString(directory.resolve(RESULT_FILE), result);
  }
}
