package io.cellfleet.executor;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries of an application's class path, which are all opened at start-up. Thread-safe. */
final class ApplicationResources {
  /** A JAR or directory. {@code finder} returns the URL of a resource in it, or null. */
  record Source(
      URL location, @Nullable Manifest manifest, Function<String, @Nullable URL> finder) {}

  private final Map<Path, Source> sourcesByPath = new LinkedHashMap<>();
  private final Map<Path, ApplicationJar> jarsByPath = new LinkedHashMap<>();

  /** Throws {@link ApplicationLoadException} if an entry of {@code classPath} is unreadable. */
  ApplicationResources(ApplicationClassPath classPath) {
    for (Path entry : classPath.entries()) {
      try {
        sourcesByPath.put(entry, openSource(entry));
      } catch (IOException e) {
        throw ApplicationLoadException.forJar(entry, e);
      }
    }
  }

  private Source openSource(Path path) throws IOException {
    URL location = path.toUri().toURL();
    if (Files.isDirectory(path)) {
      return new Source(
          location, null, new URLClassLoader(new URL[] {location}, null)::findResource);
    }
    var jar = new ApplicationJar(path);
    jarsByPath.put(path, jar);
    return new Source(location, jar.getManifest(), jar::findResource);
  }

  /** {@code jar} must be on the class path. */
  ApplicationJar getJar(Path jar) {
    return Objects.requireNonNull(jarsByPath.get(ApplicationClassPath.normalizePath(jar)));
  }

  /** {@code entry} must be on the class path. */
  Source getSource(Path entry) {
    return Objects.requireNonNull(sourcesByPath.get(ApplicationClassPath.normalizePath(entry)));
  }

  /** Returns the first source that has the resource {@code name}. */
  Optional<Source> findSource(String name) {
    return sourcesByPath.values().stream()
        .filter(source -> source.finder().apply(name) != null)
        .findFirst();
  }

  Stream<URL> findResources(String name) {
    return sourcesByPath.values().stream()
        .map(source -> source.finder().apply(name))
        .filter(Objects::nonNull);
  }
}
