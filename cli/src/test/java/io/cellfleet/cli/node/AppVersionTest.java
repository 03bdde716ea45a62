package io.cellfleet.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppVersionTest {
  @Test
  void defaultsToHashOfAllJars(@TempDir Path directory) throws IOException {
    NodeOptions options = new NodeOptions();
    assertThat(options.resolveAppVersion()).isEqualTo("examples");

    options.applicationJars =
        List.of(
            Files.writeString(directory.resolve("1.jar"), "a"),
            Files.writeString(directory.resolve("2.jar"), "bc"));
    assertThat(options.resolveAppVersion()).as("SHA-256 of 'abc'").isEqualTo("ba7816bf8f01");

    options.appVersion = "v2";
    assertThat(options.resolveAppVersion()).isEqualTo("v2");
  }
}
