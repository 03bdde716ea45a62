package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bin/cellfleet} in a checkout whose Maven and JDK are stubs. */
@Timeout(60)
class LauncherIT {
  private static final String SOURCE_FILE = "cli/src/main/Main.java";

  @TempDir private Path temporaryDirectory;
  private Path checkout;

  @BeforeEach
  void createCheckout() throws IOException {
    checkout = temporaryDirectory.resolve("path with spaces");
    Path binDirectory = Files.createDirectories(checkout.resolve("bin"));
    Path launcher = Path.of(System.getProperty("cellfleet.launcher"));
    for (String script : List.of("cellfleet", "find-jdk.sh")) {
      Files.copy(launcher.resolveSibling(script), binDirectory.resolve(script), COPY_ATTRIBUTES);
    }
    writeFile("pom.xml", "");
    writeFile("cli/pom.xml", "");
    writeFile(SOURCE_FILE, "original");
    writeFile("jdk/release", "JAVA_VERSION=\"25.0.1\"");
    writeFile("jdk/bin/javac", "");
    writeFile(
        "jdk/bin/java",
        """
        #!/usr/bin/env bash
        [[ $* == *DefaultHeapPercent ]] && echo "probe: $* ${JAVA_TOOL_OPTIONS:-}" >&2 && echo 55.5 && exit
        printf '%s\\n' "pid=$$" "$@"
        if [[ $* == *AOTMode=create* && ! -e $JAVA_HOME/training-fails ]]; then
          for option; do
            [[ $option != -XX:AOTCache=* ]] || touch "${option#*=}"
          done
        fi
        """);
    writeFile(
        "mvnw",
        """
        #!/bin/sh
        echo build >>builds.log
        grep -q invalid cli/src/main/Main.java && exit 1
        sleep 0.3
        mkdir -p cli/target examples/target
        cat cli/src/main/Main.java >cli/target/cellfleet.jar
        echo examples >examples/target/cellfleet-examples.jar
        """);
  }

  @Test
  void replacesItselfWithJvmAndPutsJavaOptsAfterDefaults() throws Exception {
    Process process = startLauncher();

    assertThat(readOutput(process, 0))
        .containsSubsequence("pid=" + process.pid(), "-XX:+UseZGC", "-Xmx1g", "-Da=b", "-jar")
        .endsWith("node", "one argument");
  }

  @Test
  void concurrentStartsBuildOnce() throws Exception {
    List<Process> processes = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      processes.add(startLauncher());
    }
    for (Process process : processes) {
      assertThat(readOutput(process, 0)).contains("-jar");
    }

    assertThat(countBuilds()).isEqualTo(1);
  }

  @Test
  void doesNotRebuildWhenOnlyPathAndModificationTimeChange() throws Exception {
    readOutput(startLauncher(), 0);
    checkout = Files.move(checkout, temporaryDirectory.resolve("moved"));
    Files.setLastModifiedTime(
        checkout.resolve(SOURCE_FILE), FileTime.from(Instant.now().plusSeconds(3600)));

    readOutput(startLauncher(), 0);

    assertThat(countBuilds()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {SOURCE_FILE, "api/src/main/New.java", "pom.xml", "cli/target/cellfleet.jar"})
  void rebuildsWhenContentChanges(String changedFile) throws Exception {
    readOutput(startLauncher(), 0);
    writeFile(changedFile, "modified");

    readOutput(startLauncher(), 0);

    assertThat(countBuilds()).isEqualTo(2);
  }

  @Test
  void rebuildDoesNotModifyJarThatIsOpen() throws Exception {
    readOutput(startLauncher(), 0);
    Path jar = checkout.resolve("cli/target/cellfleet.jar");
    try (var openJar = Files.newInputStream(jar)) {
      writeFile(SOURCE_FILE, "modified");

      readOutput(startLauncher(), 0);

      assertThat(jar).hasContent("modified");
      assertThat(openJar).hasContent("original");
    }
  }

  @Test
  void doesNotRunStaleJarWhenBuildFails() throws Exception {
    readOutput(startLauncher(), 0);
    writeFile(SOURCE_FILE, "invalid");

    assertThat(readOutput(startLauncher(), 1)).endsWith("cellfleet: the build failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cli/target/cellfleet.jar", "jdk/release"})
  void usesAotCacheUntilJarOrJdkChanges(String changedFile) throws Exception {
    assertThat(readOutput(startLauncher(), 0)).anyMatch(LauncherIT::isAotCacheOption);
    Files.writeString(checkout.resolve(changedFile), "\nmodified", StandardOpenOption.APPEND);

    assertThat(readOutput(startLauncher(Map.of("CELLFLEET_SKIP_BUILD", "1")), 0))
        .noneMatch(LauncherIT::isAotCacheOption);
  }

  @Test
  void runsWithoutAotCacheWhenTrainingFails() throws Exception {
    writeFile("jdk/training-fails", "");

    assertThat(readOutput(startLauncher(), 0))
        .endsWith("node", "one argument")
        .anyMatch(line -> line.contains("cannot create the AOT cache"));
    assertThat(readOutput(startLauncher(), 0)).noneMatch(LauncherIT::isAotCacheOption);
  }

  @Test
  void omitsDefaultCollectorAndItsAotCacheWhenJavaOptsSelectsAnother() throws Exception {
    readOutput(startLauncher(), 0);

    assertThat(readOutput(startLauncher(Map.of("JAVA_OPTS", "-XX:+UseG1GC")), 0))
        .contains("-XX:+UseG1GC")
        .doesNotContain("-XX:+UseZGC")
        .noneMatch(LauncherIT::isAotCacheOption);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"})
  void omitsDefaultsThatTheJdksVariablesOverride(String variable) throws Exception {
    String options =
        "-XX:+UseG1GC -XX:MaxRAMPercentage=30 -Xms1g -XX:+ZUncommit -XX:MaxInlineLevel=9";

    assertThat(readOutput(startLauncher(Map.of(variable, options)), 0))
        .contains("-XX:FreqInlineSize=100")
        .noneMatch(
            line -> line.matches("-X.*(UseZGC|MaxRAMPercentage|ms64m|ZUncommit|MaxInlineLevel).*"));
  }

  @Test
  void computesHeapPercentWithOnlyTheOptionsThatDescribeTheMachine() throws Exception {
    readOutput(startLauncher(), 0);
    var environment =
        Map.of("JAVA_OPTS", "-XX:MaxRAM=512m -Da=b", "JAVA_TOOL_OPTIONS", "-javaagent:a.jar");

    assertThat(readOutput(startLauncher(environment), 0))
        .contains("-XX:MaxRAMPercentage=55.5")
        .filteredOn(line -> line.startsWith("probe:"))
        .singleElement(STRING)
        .contains("-XX:MaxRAM=512m")
        .doesNotContain("-Da=b", "-javaagent");
  }

  private static boolean isAotCacheOption(String line) {
    return line.startsWith("-XX:AOTCache=");
  }

  private Process startLauncher() throws IOException {
    return startLauncher(Map.of("JAVA_OPTS", "-Xmx1g -Da=b"));
  }

  private Process startLauncher(Map<String, String> environment) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(checkout.resolve("bin/cellfleet").toString(), "node", "one argument");
    builder.environment().remove("CELLFLEET_SKIP_BUILD");
    builder.environment().put("JAVA_HOME", checkout.resolve("jdk").toString());
    builder.environment().putAll(environment);
    return builder.redirectErrorStream(true).start();
  }

  private static List<String> readOutput(Process process, int expectedExitCode) throws Exception {
    int exitCode = process.waitFor();
    List<String> lines = process.inputReader(UTF_8).lines().toList();
    assertThat(exitCode).as("exit code with output %s", lines).isEqualTo(expectedExitCode);
    return lines;
  }

  private int countBuilds() throws IOException {
    return Files.readAllLines(checkout.resolve("builds.log")).size();
  }

  private void writeFile(String relativePath, String content) throws IOException {
    Path file = checkout.resolve(relativePath);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
