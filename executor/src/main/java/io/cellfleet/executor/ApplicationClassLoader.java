package io.cellfleet.executor;

import com.google.common.base.Throwables;
import io.cellfleet.api.Cell;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * Loads application classes with cancellation checks inserted. Thread-safe.
 *
 * <p>An application sees the JDK, the cell API and its own JARs, so its libraries cannot conflict
 * with those of the server.
 *
 * <p>Invariant: classes and resources come from the JARs that the node started with, although their
 * first use can follow a deploy's replacement of those files.
 */
final class ApplicationClassLoader extends URLClassLoader {
  private static final String API_PREFIX = Cell.class.getPackageName() + ".";

  static {
    registerAsParallelCapable();
  }

  /**
   * The class files of the listed JARs by entry name, complete before the first class is loaded.
   */
  private final Map<String, byte[]> classFiles;

  private final ApplicationResources resources;

  private ApplicationClassLoader(
      URL[] urls, Map<String, byte[]> classFiles, ApplicationResources resources) {
    super("application", urls, getPlatformClassLoader());
    this.classFiles = classFiles;
    this.resources = resources;
  }

  /** Returns the initialized classes in {@code jars} that are annotated with {@link Cell}. */
  static List<Class<?>> loadCellClasses(List<Path> jars) {
    var loader =
        new ApplicationClassLoader(new URL[0], new HashMap<>(), new ApplicationResources());
    Set<String> classNames = new LinkedHashSet<>();
    for (Path jar : jars) {
      try {
        var file = new ApplicationJar(jar);
        classNames.addAll(loader.readClassFiles(file));
        loader.resources.addJar(jar, file);
        loader.addURL(jar.toUri().toURL());
      } catch (IOException | IllegalArgumentException e) {
        throw new ApplicationLoadException(
            "Cannot read application JAR %s: %s".formatted(jar, e), e);
      }
    }
    return classNames.stream().<Class<?>>map(loader::initializeClass).toList();
  }

  /** Returns a loader of the same JARs that has loaded no class yet. */
  ApplicationClassLoader createCopy() {
    return new ApplicationClassLoader(getURLs(), classFiles, resources);
  }

  /** Adds the class files of {@code file}, and returns the names of its cell classes. */
  private List<String> readClassFiles(JarFile file) throws IOException {
    List<String> classNames = new ArrayList<>();
    for (JarEntry entry :
        file.versionedStream().filter(entry -> entry.getName().endsWith(".class")).toList()) {
      try (InputStream input = file.getInputStream(entry)) {
        byte[] bytes = input.readAllBytes();
        classFiles.putIfAbsent(entry.getName(), bytes);
        ClassModel model = ClassFile.of().parse(bytes);
        if (hasCellAnnotation(model)) {
          classNames.add(model.thisClass().asInternalName().replace('/', '.'));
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

  Class<?> initializeClass(String name) {
    try (var _ = new ContextClassLoaderScope(this)) {
      return Class.forName(name, true, this);
    } catch (ClassNotFoundException | LinkageError e) {
      throw new ApplicationLoadException(
          "Cannot load cell class %s: %s".formatted(name, Throwables.getRootCause(e)), e);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    return resources.findResources(name).findFirst().orElse(null);
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    return Collections.enumeration(resources.findResources(name).toList());
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] bytes = classFiles.get(name);
    return bytes == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(bytes);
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
      byte[] bytes = CancellationInstrumenter.instrumentClass(input.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException | IllegalArgumentException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
