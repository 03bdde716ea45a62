package io.cellfleet.executor.schema;

import io.cellfleet.api.Cell;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Parses each class file of an application once, without loading the class. Not thread-safe. */
public final class ClassFiles {
  private static final String API_PREFIX = Cell.class.getPackageName().replace('.', '/') + "/";
  private static final int MAJOR_VERSION_OFFSET = 6;

  private record ClassKey(ClassLoader loader, String internalName) {}

  private final Map<ClassKey, List<ClassNode>> hierarchies = new HashMap<>();

  /**
   * Returns a class and its supertypes in the order of method resolution, without those that are
   * absent or belong to the JDK or the cell API.
   */
  List<ClassNode> listHierarchy(ClassLoader loader, String internalName) {
    var key = new ClassKey(loader, internalName);
    List<ClassNode> cached = hierarchies.get(key);
    if (cached != null) {
      return cached;
    }
    Set<ClassNode> classes = new LinkedHashSet<>();
    parseClass(loader, internalName + ".class")
        .ifPresent(node -> {
          classes.add(node);
          classes.addAll(listHierarchy(loader, node.superName));
          node.interfaces.forEach(name -> classes.addAll(listHierarchy(loader, name)));
        });
    List<ClassNode> hierarchy = List.copyOf(classes);
    hierarchies.put(key, hierarchy);
    return hierarchy;
  }

  private static Optional<ClassNode> parseClass(ClassLoader loader, String fileName) {
    if (fileName.startsWith("java/")
        || fileName.startsWith(API_PREFIX)
        || ClassLoader.getPlatformClassLoader().getResource(fileName) != null) {
      return Optional.empty();
    }
    try (InputStream input = loader.getResourceAsStream(fileName)) {
      if (input == null) {
        return Optional.empty();
      }
      byte[] bytes = input.readAllBytes();
      // ASM refuses the version number of a later JDK, although the instructions are the same.
      ByteBuffer.wrap(bytes).putShort(MAJOR_VERSION_OFFSET, (short) Opcodes.V25);
      var node = new ClassNode();
      new ClassReader(bytes).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return Optional.of(node);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read class file " + fileName, e);
    }
  }
}
