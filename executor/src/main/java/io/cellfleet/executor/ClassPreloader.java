package io.cellfleet.executor;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Instruments, defines and verifies an application's classes before a request has to wait for that.
 *
 * <p>Invariant: no class is initialized, so no application code runs.
 */
final class ClassPreloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);

  private record ClassReference(ClassLoader loader, String name) {}

  private ClassPreloader() {}

  /** Follows references breadth-first, so an early stop omits only the depths of libraries. */
  static void preloadClasses(List<Class<?>> cellClasses, BooleanSupplier stopRequested) {
    Queue<ClassReference> pending = new ArrayDeque<>();
    cellClasses.forEach(
        type -> pending.add(new ClassReference(type.getClassLoader(), type.getName())));
    Set<ClassReference> visited = new HashSet<>(pending);
    while (!pending.isEmpty() && !stopRequested.getAsBoolean()) {
      ClassReference reference = pending.remove();
      try {
        linkClass(reference).stream().filter(visited::add).forEach(pending::add);
      } catch (ClassNotFoundException | LinkageError | IOException e) {
        // A library may refer to an optional dependency that is absent.
        LOGGER.debug("Cannot preload class {}", reference.name(), e);
      }
    }
  }

  /** Returns the references in the constant pool of an application's class, and none of another. */
  private static List<ClassReference> linkClass(ClassReference reference)
      throws ClassNotFoundException, IOException {
    Class<?> type = Class.forName(reference.name(), /* initialize= */ false, reference.loader());
    if (type.isArray() || !(type.getClassLoader() instanceof ApplicationClassLoader loader)) {
      return List.of();
    }
    var _ = type.getDeclaredConstructors(); // HotSpot links a class before it reflects on it.
    List<ClassReference> references = new ArrayList<>();
    try (InputStream input =
        requireNonNull(loader.getResourceAsStream(type.getName().replace('.', '/') + ".class"))) {
      for (PoolEntry entry : ClassFile.of().parse(input.readAllBytes()).constantPool()) {
        if (entry instanceof ClassEntry referenced) {
          references.add(new ClassReference(loader, referenced.asInternalName().replace('/', '.')));
        }
      }
    }
    return references;
  }
}
