package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.cli.dev.DevPorts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/cellfleet dev --watch}, and rewrites its JARs in place as Maven does. */
class DevWatchIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private final HttpClient client = HttpClient.newHttpClient();

  private final DevPorts ports = TestProcesses.findFreePorts(1);
  private Path applicationJar;
  private Path libraryJar;

  @BeforeEach
  void writeLibrary() throws IOException {
    applicationJar = directory.resolve("app.jar");
    libraryJar = Files.createDirectory(directory.resolve("lib")).resolve("label.jar");
    Files.write(libraryJar, createLibrary("first"));
  }

  @Test
  void servesEachValidBuildAndKeepsStateAcrossRefusedOnes() throws Exception {
    Files.write(applicationJar, compileApplication("count", 1));
    try (DevProcess dev = new DevProcess(directory, ports, "--watch", "--app=app.jar")) {
      dev.waitUntilReady();
      assertNextResult(1, "first");

      Files.delete(applicationJar);
      Files.write(applicationJar, compileApplication("count", 10));
      dev.waitForOutput("Serving build 2");
      assertNextResult(11, "first");

      byte[] complete = compileApplication("count", 100);
      Files.write(applicationJar, Arrays.copyOf(complete, complete.length / 2));
      dev.waitForOutput("Refused build 3");
      assertNextResult(21, "first");

      Files.write(applicationJar, compileApplication("renamed", 100));
      dev.waitForOutput("Refused build 4");
      dev.waitForOutput("delete the data directory.\nStill serving the previous build.");
      assertThat(dev.readOutput()).containsPattern("Refused build 4: .*count.*@Replaces");
      assertNextResult(31, "first");

      Files.write(applicationJar, complete);
      dev.waitForOutput("Serving build 5");
      assertNextResult(131, "first");

      Files.write(libraryJar, createLibrary("second"));
      dev.waitForOutput("Serving build 6");
      assertNextResult(231, "second");

      Files.write(applicationJar, complete);
      dev.waitForOutput("Build 7 equals the one that is being served");
      assertThat(directory.resolve(".cellfleet/dev/jar-snapshots/5")).doesNotExist();

      dev.getHandle().destroy();
      dev.waitForExit(0);
      assertThat(libraryJar).exists();
    }
  }

  @Test
  void waitsForValidBuildWhenFirstOneIsRefused() throws Exception {
    Files.writeString(applicationJar, "not a jar");
    try (DevProcess dev = new DevProcess(directory, ports, "--watch", "--app=app.jar")) {
      dev.waitForOutput("Waiting for the next build");
      assertThat(dev.readOutput()).containsPattern("Refused build 1: .*app.jar");

      Files.write(applicationJar, compileApplication("count", 1));
      dev.waitUntilReady();
      assertNextResult(1, "first");
    }
  }

  @Test
  void refusesWatchWithoutApplicationOrWithSeveralNodes() throws Exception {
    try (DevProcess dev = new DevProcess(directory, ports, "--watch")) {
      dev.waitForExit(1);
      assertThat(dev.readOutput()).contains("--watch requires --app");
    }
    var twoNodes = new DevPorts(ports.basePort(), 2);
    try (DevProcess dev = new DevProcess(directory, twoNodes, "--watch", "--app=lib/label.jar")) {
      dev.waitForExit(1);
      assertThat(dev.readOutput()).contains("--nodes is 2, expected 1 with --watch");
    }
  }

  private void assertNextResult(long expectedCount, String expectedLabel) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(ports.getCellUrl(0).resolve("/v1/cells/counter/a/increaseCount"))
            .version(HttpClient.Version.HTTP_1_1)
            .POST(BodyPublishers.ofString("{}"))
            .build();
    HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
    assertThat(response.body())
        .isEqualToIgnoringWhitespace(
            "{\"count\":%d,\"label\":\"%s\"}".formatted(expectedCount, expectedLabel));
  }

  private byte[] compileApplication(String stateName, int increment) throws Exception {
    Path output = Files.createTempDirectory(directory, "classes");
    Path source =
        Files.writeString(output.resolve("Counter.java"), formatSource(stateName, increment));
    Path api = Path.of(Cell.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-cp", api.toString(), source.toString()))
        .isZero();
    return createJar(
        "lib/label.jar ./",
        Map.of(
            "Counter.class", Files.readAllBytes(output.resolve("Counter.class")),
            "Counter$Result.class", Files.readAllBytes(output.resolve("Counter$Result.class"))));
  }

  private static String formatSource(String stateName, int increment) {
    return """
    import io.cellfleet.api.*;

    @Cell("counter")
    public record Counter(CellContext context) {
      public record Result(long count, String label) {}

      @Command
      public Result increaseCount() throws java.io.IOException {
        StoredValue<Long> count = context.openValue("%s", Long.class, 0L);
        count.set(count.get() + %d);
        try (var label = Counter.class.getResourceAsStream("/label.txt")) {
          return new Result(count.get(), new String(label.readAllBytes()));
        }
      }
    }
    """
        .formatted(stateName, increment);
  }

  private static byte[] createLibrary(String label) throws IOException {
    return createJar("", Map.of("label.txt", label.getBytes(UTF_8)));
  }

  private static byte[] createJar(String classPath, Map<String, byte[]> files) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    var bytes = new ByteArrayOutputStream();
    try (var jar = new JarOutputStream(bytes, manifest)) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        jar.putNextEntry(new JarEntry(file.getKey()));
        jar.write(file.getValue());
      }
    }
    return bytes.toByteArray();
  }
}
