package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.client.FleetClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(
    named = "cellfleet.archive",
    matches = ".+",
    disabledReason = "bin/test-release runs this test")
@Timeout(600)
class ReleaseIT {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^:#)]+)[#)]");

  @TempDir private Path directory;

  @Test
  void buildsAndRunsStarterFromUnpackedArchive() throws Exception {
    Path release = Files.createDirectory(directory.resolve("path with spaces"));
    Path launcher = release.resolve("bin/cellfleet");
    runCommand(
        release, "tar", "-xzf", System.getProperty("cellfleet.archive"), "--strip-components=1");
    assertLinksResolve(release);
    assertLinksResolve(release.resolve("docs"));
    assertLinksResolve(release.resolve("starter"));
    runCommand(directory, launcher.toString(), "aot-cache");
    assertThat(runCommand(directory, launcher.toString(), "aot-cache")).contains("is current");

    // The user's repository may have an earlier cellfleet build with the same version.
    Path userRepository = Path.of(System.getProperty("user.home"), ".m2", "repository");
    linkChildren(userRepository, directory.resolve("tail"), /* excludedName= */ "io");
    linkChildren(userRepository.resolve("io"), directory.resolve("tail/io"), "cellfleet");
    runMaven(release, "package");

    DevPorts ports = TestProcesses.findFreePorts(1);
    try (var dev =
            new DevProcess(
                launcher,
                directory,
                ports,
                "--app=" + release.resolve("starter/target/starter.jar"));
        FleetClient client = FleetClient.builder(ports.getCellUrl(0).toString()).build()) {
      dev.waitUntilReady();

      assertThat(
              client
                  .getCell("account", "a")
                  .sendCommand("depositFunds", Map.of("cents", 1), Void.class)
                  .version())
          .isEqualTo(1);
      Path mappings = Path.of("/proc/%d/maps".formatted(dev.getChild("node-0").pid()));
      assertThat(mappings).content().containsPattern("/lib/cellfleet-\\d+\\.aot");

      assertClientRunsInSpringBoot(release, ports.getCellUrl(0).toString());
    }
  }

  /** Uses {@code JAVA_17_HOME} if it is set. Each version has older libraries than the client. */
  private void assertClientRunsInSpringBoot(Path release, String cellUrl) throws Exception {
    Path versionDirectory;
    try (var versions =
        Files.list(release.resolve("maven-repository/io/cellfleet/cellfleet-client"))) {
      versionDirectory = versions.findFirst().orElseThrow();
    }
    String version = versionDirectory.getFileName().toString();
    try (var jar =
        new JarFile(versionDirectory.resolve("cellfleet-client-" + version + ".jar").toFile())) {
      assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
          .isNotEmpty()
          .allMatch(name -> name.startsWith("io/cellfleet/client/"));
    }

    String javaHome = System.getenv().getOrDefault("JAVA_17_HOME", System.getProperty("java.home"));
    for (String bootVersion : List.of("3.5.6", "4.0.0")) {
      String output =
          runMaven(
              release,
              "test",
              "--file=" + release.resolve("source/client/src/it/spring-boot/pom.xml"),
              "-Djvm=" + Path.of(javaHome, "bin", "java"),
              "-Dboot.version=" + bootVersion,
              "-Dcellfleet.version=" + version,
              "-Dcellfleet.url=" + cellUrl);
      assertThat(output)
          .contains(
              "(v" + bootVersion + ")", "Netty started", "in com.example.SpringBootServiceTest");
    }
  }

  private String runMaven(Path release, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("./mvnw", "--batch-mode"));
    // Maven only reads the tail, so the archive's artifacts stay out of the user's repository.
    command.add("-Dmaven.repo.local=" + directory.resolve("repository"));
    command.add("-Dmaven.repo.local.tail=" + directory.resolve("tail"));
    command.addAll(List.of(arguments));
    return runCommand(release.resolve("starter"), command.toArray(String[]::new));
  }

  private static void linkChildren(Path source, Path target, String excludedName) throws Exception {
    Files.createDirectory(target);
    if (Files.isDirectory(source)) {
      try (var children = Files.newDirectoryStream(source, path -> !path.endsWith(excludedName))) {
        for (Path child : children) {
          Files.createSymbolicLink(target.resolve(child.getFileName()), child);
        }
      }
    }
  }

  private static void assertLinksResolve(Path documentDirectory) throws Exception {
    try (var documents = Files.newDirectoryStream(documentDirectory, "*.md")) {
      for (Path document : documents) {
        RELATIVE_LINK
            .matcher(Files.readString(document))
            .results()
            .forEach(link ->
                assertThat(document.resolveSibling(link.group(1)))
                    .as("Link in %s", document)
                    .exists());
      }
    }
  }

  static String runCommand(Path workingDirectory, String... command) throws Exception {
    var builder = new ProcessBuilder(command).directory(workingDirectory.toFile());
    builder.environment().remove("CELLFLEET_SKIP_BUILD");
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s", output).isZero();
    return output;
  }
}
