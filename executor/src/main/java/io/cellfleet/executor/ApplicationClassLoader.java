package io.cellfleet.executor;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import io.cellfleet.api.Cell;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.Manifest;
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

  private final ListedClassFiles classFiles;
  private final ApplicationResources resources;

  private ApplicationClassLoader(
      URL[] urls, ListedClassFiles classFiles, ApplicationResources resources) {
    super("application", urls, getPlatformClassLoader());
    this.classFiles = classFiles;
    this.resources = resources;
  }

  /** Returns the initialized classes in {@code jars} that are annotated with {@link Cell}. */
  static List<Class<?>> loadCellClasses(List<Path> jars) {
    var resources = new ApplicationResources(ApplicationClassPath.resolveJars(jars));
    var classFiles = new ListedClassFiles(jars, resources);
    URL[] urls = jars.stream().map(jar -> resources.getSource(jar).location()).toArray(URL[]::new);
    var loader = new ApplicationClassLoader(urls, classFiles, resources);
    return classFiles.listCellClassNames().stream().<Class<?>>map(loader::initializeClass).toList();
  }

  /** Returns a loader of the same JARs that has loaded no class yet. */
  ApplicationClassLoader createCopy() {
    return new ApplicationClassLoader(getURLs(), classFiles, resources);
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
    ListedClassFiles.Entry entry = classFiles.findEntry(name);
    return entry == null
        ? super.getResourceAsStream(name)
        : new ByteArrayInputStream(entry.bytes());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(API_PREFIX) || name.equals(WorkerThread.class.getName())) {
      return WorkerThread.class.getClassLoader().loadClass(name);
    }
    String fileName = name.replace('.', '/') + ".class";
    ListedClassFiles.Entry entry = classFiles.findEntry(fileName);
    ApplicationResources.Source source =
        entry == null ? resources.findSource(fileName).orElse(null) : entry.source();
    try (InputStream input = getResourceAsStream(fileName)) {
      if (input == null || source == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = CancellationInstrumenter.instrumentClass(input.readAllBytes());
      definePackageIfAbsent(Reflection.getPackageName(name), source);
      return defineClass(
          name, bytes, 0, bytes.length, new CodeSource(source.location(), (CodeSigner[]) null));
    } catch (IOException | IllegalArgumentException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** Gives the package the title and version in the manifest of its first class's JAR. */
  private void definePackageIfAbsent(String packageName, ApplicationResources.Source source) {
    Manifest manifest = source.manifest();
    if (manifest != null && !packageName.isEmpty() && getDefinedPackage(packageName) == null) {
      try {
        definePackage(packageName, manifest, source.location());
      } catch (IllegalArgumentException _) {
        // Another thread has just defined it.
      }
    }
  }
}
