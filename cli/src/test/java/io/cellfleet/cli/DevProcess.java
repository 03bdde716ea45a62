package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.cli.dev.DevPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A run of {@code bin/cellfleet dev}. Closing it kills every process that it started. */
final class DevProcess implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String READY_MESSAGE = "The fleet is ready";
  private static final Pattern PROCESS_ROW = Pattern.compile("(?m)^(\\S+) +(\\d+) +http://");

  private final Path outputFile;
  private final Process process;
  private final Map<String, ProcessHandle> children = new HashMap<>();

  DevProcess(Path workingDirectory, DevPorts ports, String... extraArguments) throws IOException {
    this(
        Path.of(System.getProperty("cellfleet.launcher")), workingDirectory, ports, extraArguments);
  }

  DevProcess(Path launcher, Path workingDirectory, DevPorts ports, String... extraArguments)
      throws IOException {
    this(launcher, workingDirectory, ports, Map.of(), extraArguments);
  }

  DevProcess(
      Path launcher,
      Path workingDirectory,
      DevPorts ports,
      Map<String, String> environment,
      String... extraArguments)
      throws IOException {
    outputFile = Files.createTempFile(workingDirectory, "dev", ".log");
    List<String> command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                "dev",
                "--port=" + ports.basePort(),
                "--nodes=" + ports.nodeCount()));
    command.addAll(List.of(extraArguments));
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    process =
        builder
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
  }

  void waitUntilReady() throws IOException {
    waitForOutput(READY_MESSAGE);
    for (Matcher row = PROCESS_ROW.matcher(readOutput()); row.find(); ) {
      children.put(row.group(1), ProcessHandle.of(Long.parseLong(row.group(2))).orElseThrow());
    }
    assertThat(process.children()).containsExactlyInAnyOrderElementsOf(children.values());
  }

  void waitForOutput(String expected) throws IOException {
    await().atMost(TIMEOUT).until(() -> !process.isAlive() || readOutput().contains(expected));
    assertThat(readOutput()).contains(expected);
  }

  /** Waits until the process and the children that it listed have exited. */
  void waitForExit(int expectedExitCode) throws IOException {
    await().atMost(TIMEOUT).until(() -> !process.isAlive());
    assertThat(process.exitValue()).as(readOutput()).isEqualTo(expectedExitCode);
    await().untilAsserted(() -> assertThat(children.values()).noneMatch(DevProcess::isRunning));
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  ProcessHandle getChild(String name) {
    return children.get(name);
  }

  String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    children.values().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }

  /** A zombie is alive but has no command, and a container's init process may never reap it. */
  private static boolean isRunning(ProcessHandle handle) {
    return handle.isAlive() && handle.info().command().isPresent();
  }
}
