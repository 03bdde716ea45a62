package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.client.FleetClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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

    // Maven only reads the tail, so the archive's artifacts stay out of the user's repository.
    runCommand(
        release.resolve("starter"),
        "./mvnw",
        "--batch-mode",
        "package",
        "-Dmaven.repo.local=" + directory.resolve("repository"),
        "-Dmaven.repo.local.tail=" + Path.of(System.getProperty("user.home"), ".m2", "repository"));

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
