package io.cellfleet.executor;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds resources in an application's JARs and in those that their manifests name, in the order of
 * a {@link URLClassLoader}. All are opened at start-up. Thread-safe once the JARs are added.
 */
final class ApplicationResources {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationResources.class);

  private final List<Function<String, @Nullable URL>> sources = new ArrayList<>();
  private final Set<Path> addedPaths = new HashSet<>();

  void addJar(Path path, ApplicationJar jar) throws IOException {
    if (!addedPaths.add(path.toAbsolutePath().normalize())) {
      return;
    }
    sources.add(jar::findResource);
    for (String reference : jar.listClassPath()) {
      try {
        addReference(path.toUri().resolve(reference));
      } catch (IOException | IllegalArgumentException e) {
        // The JAR specification requires this.
        LOGGER.debug("Ignoring Class-Path entry {} of {}", reference, path, e);
      }
    }
  }

  private void addReference(URI reference) throws IOException {
    if (!"file".equalsIgnoreCase(reference.getScheme())) {
      return;
    }
    Path path = Path.of(reference);
    if (Files.isDirectory(path)) {
      sources.add(new URLClassLoader(new URL[] {reference.toURL()}, null)::findResource);
    } else {
      addJar(path, new ApplicationJar(path));
    }
  }

  Stream<URL> findResources(String name) {
    return sources.stream().map(source -> source.apply(name)).filter(Objects::nonNull);
  }
}
