package io.cellfleet.cli.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.Termination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A cellfleet command that runs in a process of its own and writes its output to {@code logFile}.
 *
 * <p>Invariants: the child ignores the signals that a terminal sends to the whole process group, so
 * the parent decides the shutdown order; and it does not outlive the parent, even after SIGKILL.
 */
record ChildProcess(String name, Process process, Path logFile) {
  private static final int LOG_TAIL_LINE_COUNT = 10;

  /** A signal that is ignored stays ignored across exec, and the JVM installs no handler for it. */
  private static final String IGNORE_TERMINAL_SIGNALS = "trap '' INT HUP; exec \"$0\" \"$@\"";

  /** Replaces the user's AWS settings. The local store accepts any key. */
  private static final Map<String, String> AWS_ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID", "dev",
          "AWS_SECRET_ACCESS_KEY", "dev",
          "AWS_REGION", "us-east-1",
          "AWS_EC2_METADATA_DISABLED", "true");

  /** With {@code inheritsStdout}, only stderr is written to the log file. */
  static ChildProcess startCommand(
      String name, List<String> arguments, Path logDirectory, boolean inheritsStdout)
      throws IOException {
    String launcher = System.getProperty("cellfleet.launcher");
    if (launcher == null) {
      throw new CommandException(
          "system property cellfleet.launcher is not set; run this command through bin/cellfleet");
    }
    List<String> command = new ArrayList<>(List.of("sh", "-c", IGNORE_TERMINAL_SIGNALS, launcher));
    command.addAll(arguments);
    Path logFile = logDirectory.resolve(name + ".log");
    ProcessBuilder builder = new ProcessBuilder(command);
    if (inheritsStdout) {
      builder.redirectOutput(ProcessBuilder.Redirect.INHERIT).redirectError(logFile.toFile());
    } else {
      builder.redirectErrorStream(true).redirectOutput(logFile.toFile());
    }
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(variable -> variable.startsWith("AWS_"));
    environment.putAll(AWS_ENVIRONMENT);
    environment.put("CELLFLEET_IGNORE_FLEET_ID", "true");
    environment.put(Termination.EXIT_ON_STDIN_EOF, "1");
    return new ChildProcess(name, builder.start(), logFile);
  }

  void sendSigterm() {
    // Process.destroy() would also close stdin, which halts the child before it has drained.
    process.toHandle().destroy();
  }

  /** Returns the exit code and the end of the log. The process must have exited. */
  String describeExit() throws IOException {
    List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
    List<String> tail =
        lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
    return "%s (pid %d) exited with code %d. End of %s:\n%s"
        .formatted(
            name, process.pid(), process.exitValue(), logFile, String.join("\n", tail).indent(2))
        .stripTrailing();
  }
}
