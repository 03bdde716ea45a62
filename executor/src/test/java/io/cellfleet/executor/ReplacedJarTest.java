package io.cellfleet.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deploy renames new JARs over those of a running node. */
class ReplacedJarTest {
  private static final String RESOURCE = "tax rates/100%+é#1.txt";

  @TempDir Path directory;
  private ClassLoader loader;

  @BeforeEach
  void loadAndReplaceJars() throws IOException {
    Files.createDirectory(directory.resolve("config"));
    Files.writeString(directory.resolve("config/settings.txt"), "directory");
    Path listed = installJar("listed.jar", "listed 1", "absent.jar library%20a.jar config/");
    installJar("library a.jar", "library 1", "listed.jar");
    Path cells = TestJars.createJar(directory, LanguageCell.class.getName());
    loader = Application.load(List.of(cells, listed)).getClassLoader("language");
    installJar("listed.jar", "listed 2", "library%20a.jar");
    installJar("library a.jar", "library 2", "");
  }

  @Test
  void readsResourceOfLoadedVersion() throws IOException {
    assertThat(readText(loader.getResourceAsStream(RESOURCE))).isEqualTo("listed 1");
    assertThat(readText(loader.getResourceAsStream("settings.txt"))).isEqualTo("directory");
    assertThat(loader.getResource("listed 2")).isNull();
  }

  /** This is how {@code ServiceLoader} reads its files. */
  @Test
  void readsLoadedVersionOfEachJarOnTheClassPathWithoutCaches() throws IOException {
    List<String> contents = new ArrayList<>();
    for (var url : Collections.list(loader.getResources(RESOURCE))) {
      URLConnection connection = url.openConnection();
      connection.setUseCaches(false);
      contents.add(readText(connection.getInputStream()));
    }
    assertThat(contents).containsExactly("listed 1", "library 1");
  }

  @Test
  void readsResourceAfterLibraryClosedItsJarFile() throws IOException {
    ((JarURLConnection) loader.getResource(RESOURCE).openConnection()).getJarFile().close();
    assertThat(readText(loader.getResource(RESOURCE).openStream())).isEqualTo("listed 1");
  }

  private Path installJar(String fileName, String content, String classPath) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    Path temporary = directory.resolve("next.jar");
    try (var output = new JarOutputStream(Files.newOutputStream(temporary), manifest)) {
      output.putNextEntry(new JarEntry(content));
      output.putNextEntry(new JarEntry(RESOURCE));
      output.write(content.getBytes(UTF_8));
    }
    return Files.move(temporary, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
  }

  private static String readText(InputStream input) throws IOException {
    try (input) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
