package io.cellfleet.cli.node;

import io.cellfleet.executor.ApplicationClassPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Detects that a build has replaced an application's JARs. It polls, because a {@code WatchService}
 * loses its registration when a clean build deletes the directory.
 *
 * <p>Not thread-safe.
 */
final class BuildWatcher {
  private record FileState(long size, FileTime modifiedTime) {}

  private final List<Path> jars;
  private List<Path> classPathJars = List.of();
  private Map<Path, FileState> polledStates;
  private Map<Path, FileState> reportedStates = Map.of();

  BuildWatcher(List<Path> jars) {
    this.jars = jars.stream().map(jar -> jar.toAbsolutePath().normalize()).toList();
    polledStates = readStates();
  }

  /**
   * Returns true once for each new state of the files in which all listed JARs exist, and which has
   * not changed since the previous call.
   */
  boolean pollBuild() {
    Map<Path, FileState> previousStates = polledStates;
    polledStates = readStates();
    if (!polledStates.equals(previousStates)
        || polledStates.equals(reportedStates)
        || !polledStates.keySet().containsAll(jars)) {
      return false;
    }
    reportedStates = polledStates;
    return true;
  }

  /** Returns the current class path, whose JARs are watched from now on. */
  ApplicationClassPath resolveClassPath() {
    ApplicationClassPath classPath = ApplicationClassPath.resolveJars(jars);
    // Includes former entries: the class path omits a JAR while that is missing or half-written.
    classPathJars =
        Stream.concat(classPathJars.stream(), classPath.entries().stream())
            .filter(entry -> !Files.isDirectory(entry))
            .distinct()
            .toList();
    reportedStates = new HashMap<>(reportedStates);
    readStates().forEach(reportedStates::putIfAbsent);
    return classPath;
  }

  private Map<Path, FileState> readStates() {
    Map<Path, FileState> states = new HashMap<>();
    for (Path jar : Stream.concat(jars.stream(), classPathJars.stream()).toList()) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(jar, BasicFileAttributes.class);
        states.put(jar, new FileState(attributes.size(), attributes.lastModifiedTime()));
      } catch (IOException _) {
        // The build has deleted the JAR, or has not written it yet.
      }
    }
    return states;
  }
}
