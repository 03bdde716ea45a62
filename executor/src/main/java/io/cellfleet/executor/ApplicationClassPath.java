package io.cellfleet.executor;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files from which an application is loaded.
 *
 * @param jars the JARs that the operator has listed
 * @param entries those, and the readable JARs and directories that their manifests name in {@code
 *     Class-Path}, as absolute paths in the search order of the JDK's class loaders
 */
public record ApplicationClassPath(List<Path> jars, List<Path> entries) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationClassPath.class);

  /** Throws {@link ApplicationLoadException} if one of {@code jars} is unreadable. */
  public static ApplicationClassPath resolveJars(List<Path> jars) {
    Set<Path> entries = new LinkedHashSet<>();
    for (Path jar : jars) {
      try {
        addJar(normalizePath(jar), entries);
      } catch (IOException e) {
        throw ApplicationLoadException.forJar(jar, e);
      }
    }
    return new ApplicationClassPath(List.copyOf(jars), List.copyOf(entries));
  }

  /** Returns whether {@code entry} is one of {@link #jars}. */
  boolean isListed(Path entry) {
    return jars.stream().map(ApplicationClassPath::normalizePath).anyMatch(entry::equals);
  }

  /**
   * Returns the SHA-256 of all JARs, and of the class files in directories. Other files in a
   * directory are omitted, because they are usually a node's own configuration or output.
   */
  public String computeHash() throws IOException {
    List<Path> files = new ArrayList<>(jars);
    for (Path entry : entries) {
      if (Files.isDirectory(entry)) {
        files.addAll(listClassFiles(entry));
      } else if (!isListed(entry)) {
        files.add(entry);
      }
    }
    return ByteSource.concat(files.stream().map(MoreFiles::asByteSource).toList())
        .hash(Hashing.sha256())
        .toString();
  }

  static Path normalizePath(Path path) {
    return path.toAbsolutePath().normalize();
  }

  private static void addJar(Path path, Set<Path> entries) throws IOException {
    if (entries.contains(path)) {
      return;
    }
    List<String> references = readClassPath(path);
    entries.add(path);
    for (String reference : references) {
      try {
        addReference(path.toUri().resolve(reference), entries);
      } catch (IOException | IllegalArgumentException e) {
        // The JAR specification requires this.
        LOGGER.debug("Ignoring Class-Path entry {} of {}", reference, path, e);
      }
    }
  }

  private static void addReference(URI reference, Set<Path> entries) throws IOException {
    if (!"file".equalsIgnoreCase(reference.getScheme())) {
      return;
    }
    Path path = normalizePath(Path.of(reference));
    if (Files.isDirectory(path)) {
      entries.add(path);
    } else {
      addJar(path, entries);
    }
  }

  /** Returns the URLs, usually relative ones, in the manifest's {@code Class-Path}. */
  private static List<String> readClassPath(Path jar) throws IOException {
    try (var file = new JarFile(jar.toFile())) {
      Manifest manifest = file.getManifest();
      String classPath =
          manifest == null
              ? null
              : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      return classPath == null
          ? List.of()
          : Splitter.on(' ').omitEmptyStrings().splitToList(classPath);
    }
  }

  private static SortedSet<Path> listClassFiles(Path directory) throws IOException {
    SortedSet<Path> classFiles = new TreeSet<>();
    Files.walkFileTree(
        directory.toRealPath(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.toString().endsWith(".class")
                && Files.isRegularFile(file)
                && Files.isReadable(file)) {
              classFiles.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          // No class is loaded from a subdirectory that the node cannot read.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    return classFiles;
  }
}
