package io.cellfleet.executor;

import com.google.common.base.Throwables;
import io.cellfleet.api.Cell;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Loads application classes with cancellation checks inserted. Thread-safe.
 *
 * <p>An application sees the JDK, the cell API and its own JARs, so its libraries cannot conflict
 * with those of the server. The loader lives as long as the process.
 */
final class ApplicationClassLoader extends URLClassLoader {
  private static final String API_PREFIX = Cell.class.getPackageName() + ".";

  static {
    registerAsParallelCapable();
  }

  private final CancellationInstrumenter instrumenter = new CancellationInstrumenter(this);

  private ApplicationClassLoader() {
    super("application", new URL[0], getPlatformClassLoader());
  }

  /** Returns the initialized classes in {@code jars} that are annotated with {@link Cell}. */
  static List<Class<?>> loadCellClasses(List<Path> jars) {
    ApplicationClassLoader loader = new ApplicationClassLoader();
    Set<String> classNames = new LinkedHashSet<>();
    for (Path jar : jars) {
      try {
        classNames.addAll(findCellClassNames(jar));
        loader.addURL(jar.toUri().toURL());
      } catch (IOException | IllegalArgumentException e) {
        throw new ApplicationLoadException(
            "Cannot read application JAR %s: %s".formatted(jar, e), e);
      }
    }
    return classNames.stream().<Class<?>>map(loader::initializeClass).toList();
  }

  private static List<String> findCellClassNames(Path jar) throws IOException {
    List<String> classNames = new ArrayList<>();
    try (JarFile file = new JarFile(jar.toFile())) {
      for (JarEntry entry :
          file.stream().filter(entry -> entry.getName().endsWith(".class")).toList()) {
        try (InputStream input = file.getInputStream(entry)) {
          ClassModel model = ClassFile.of().parse(input.readAllBytes());
          if (hasCellAnnotation(model)) {
            classNames.add(model.thisClass().asInternalName().replace('/', '.'));
          }
        }
      }
    }
    return classNames;
  }

  private static boolean hasCellAnnotation(ClassModel model) {
    return model.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(annotation -> annotation.className().equalsString(Cell.class.descriptorString()));
  }

  private Class<?> initializeClass(String name) {
    try {
      return Class.forName(name, true, this);
    } catch (ClassNotFoundException | LinkageError e) {
      throw new ApplicationLoadException(
          "Cannot load cell class %s: %s".formatted(name, Throwables.getRootCause(e)), e);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(API_PREFIX) || name.equals(WorkerThread.class.getName())) {
      return WorkerThread.class.getClassLoader().loadClass(name);
    }
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = instrumenter.instrumentClass(input.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException | IllegalArgumentException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
