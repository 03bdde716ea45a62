package io.cellfleet.executor;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages classes from the test class path, so that tests load them as a node does. */
public final class TestJars {
  private TestJars() {}

  public static Path createJar(Path directory, String classNamePrefix) throws IOException {
    Path jar = Files.createTempFile(directory, "application", ".jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
      for (ClassPath.ClassInfo info :
          ClassPath.from(TestJars.class.getClassLoader()).getAllClasses()) {
        if (info.getName().startsWith(classNamePrefix)) {
          output.putNextEntry(new JarEntry(info.getResourceName()));
          info.asByteSource().copyTo(output);
        }
      }
    }
    return jar;
  }
}
