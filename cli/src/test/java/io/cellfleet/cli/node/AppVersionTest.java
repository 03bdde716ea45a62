package io.cellfleet.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cellfleet.examples.Inventory;
import io.cellfleet.executor.Application;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppVersionTest {
  @Test
  void defaultsToHashOfAllJars(@TempDir Path directory) throws IOException {
    NodeOptions options = new NodeOptions();
    assertThat(options.resolveAppVersion()).isEqualTo("examples");

    Path first = writeJar(directory.resolve("1.jar"), "");
    Path second = writeJar(directory.resolve("2.jar"), "library.jar");
    options.applicationJars = List.of(first, second);
    assertThat(options.resolveAppVersion()).isEqualTo(computeVersion(first, second));

    Path library = writeJar(directory.resolve("library.jar"), "");
    assertThat(options.resolveAppVersion()).isEqualTo(computeVersion(first, second, library));

    options.appVersion = "v2";
    assertThat(options.resolveAppVersion()).isEqualTo("v2");
  }

  @Test
  void recordSchemaSkipsCheckOnlyForTheVersionThatItNames() {
    NodeOptions options = new NodeOptions();
    options.applicationJars = List.of(Path.of("shop.jar"));
    Application application = Application.fromClasses(List.of(Inventory.class));
    assertThat(options.describeSchema(application, "v2").getUnchecked()).isFalse();

    options.uncheckedVersion = "v2";

    assertThat(options.describeSchema(application, "v2").getUnchecked()).isTrue();
    assertThat(options.describeSchema(application, "v3").getUnchecked()).isFalse();
  }

  private static String computeVersion(Path... jars) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Path jar : jars) {
      hasher.putBytes(Files.readAllBytes(jar));
    }
    return hasher.hash().toString().substring(0, 12);
  }

  private static Path writeJar(Path jar, String classPath) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return jar;
  }
}
