package io.cellfleet.cli.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cellfleet.executor.ApplicationClassPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A private copy of an application's JARs. Maven rewrites a JAR in place, which would corrupt the
 * resources of the version that is still being served.
 *
 * <p>Each file keeps its absolute path below {@code directory}, so that the relative {@code
 * Class-Path} entries of a manifest resolve to the copies.
 *
 * @param jars the copies of the listed JARs
 */
record BuildSnapshot(Path directory, List<Path> jars) {
  /** Copies {@code classPath} into {@code directory}, which must be absolute. */
  static BuildSnapshot copyClassPath(ApplicationClassPath classPath, Path directory)
      throws IOException {
    deleteDirectory(directory);
    for (Path entry : classPath.entries()) {
      if (!Files.isDirectory(entry)) {
        Path copy = resolveCopy(directory, entry);
        MoreFiles.createParentDirectories(copy);
        Files.copy(entry, copy);
      }
    }
    for (Path entry : classPath.entries()) {
      if (Files.isDirectory(entry)) {
        linkMissingFiles(entry, resolveCopy(directory, entry));
      }
    }
    return new BuildSnapshot(
        directory, classPath.jars().stream().map(jar -> resolveCopy(directory, jar)).toList());
  }

  /** Deletes {@code directory} if it exists. It does not follow symbolic links. */
  static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static Path resolveCopy(Path directory, Path original) {
    return Path.of(directory.toString(), original.toAbsolutePath().normalize().toString());
  }

  /** A directory such as {@code .} can be large, and can contain JARs that are already copied. */
  private static void linkMissingFiles(Path original, Path link) throws IOException {
    if (!Files.exists(link, NOFOLLOW_LINKS)) {
      MoreFiles.createParentDirectories(link);
      Files.createSymbolicLink(link, original);
    } else if (Files.isDirectory(link, NOFOLLOW_LINKS)) {
      for (Path child : MoreFiles.listFiles(original)) {
        linkMissingFiles(child, link.resolve(child.getFileName()));
      }
    }
  }
}
