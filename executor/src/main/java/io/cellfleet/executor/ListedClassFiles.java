package io.cellfleet.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.cellfleet.api.Cell;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * The class files of the JARs that the operator has listed, and the cells among them. Immutable.
 */
final class ListedClassFiles {
  private static final byte[] CELL_DESCRIPTOR = Cell.class.descriptorString().getBytes(UTF_8);

  @SuppressWarnings("ArrayRecordComponent") // The bytes are neither compared nor modified.
  record Entry(byte[] bytes, ApplicationResources.Source source) {}

  private final Map<String, Entry> entriesByName = new HashMap<>();

  /** Describes where each cell class was found, by its internal name. */
  private final Map<String, String> cellLocations = new LinkedHashMap<>();

  /** Throws {@link ApplicationLoadException} if a cell class cannot be loaded from its JAR. */
  ListedClassFiles(List<Path> jars, ApplicationResources resources) {
    for (Path jar : jars) {
      try {
        readJar(jar, resources.getJar(jar), resources.getSource(jar));
      } catch (IOException e) {
        throw ApplicationLoadException.forJar(jar, e);
      }
    }
    cellLocations.forEach((name, location) -> {
      if (!entriesByName.containsKey(name + ".class")) {
        throw new ApplicationLoadException(
            "The cell class at %s must be at %s.class; put the classes at the root of the JAR"
                .formatted(location, name));
      }
    });
  }

  @Nullable Entry findEntry(String name) {
    return entriesByName.get(name);
  }

  /** Returns the binary names of the classes that are annotated with {@link Cell}. */
  List<String> listCellClassNames() {
    return cellLocations.keySet().stream().map(name -> name.replace('/', '.')).toList();
  }

  private void readJar(Path path, JarFile jar, ApplicationResources.Source source)
      throws IOException {
    for (JarEntry entry : jar.versionedStream().toList()) {
      String name = entry.getName();
      if (name.startsWith("BOOT-INF/")) {
        throw new ApplicationLoadException(
            "%s is an executable JAR of Spring Boot, which nests its classes and libraries under BOOT-INF/; pass the plain JAR and its libraries, or the JAR that 'java -Djarmode=tools -jar %s extract' writes"
                .formatted(path, path.getFileName()));
      }
      // No class is loaded from META-INF/, where a shaded JAR keeps those for other JDKs.
      if (name.endsWith(".class") && !name.startsWith("META-INF/")) {
        try (InputStream input = jar.getInputStream(entry)) {
          byte[] bytes = input.readAllBytes();
          entriesByName.putIfAbsent(name, new Entry(bytes, source));
          addIfCell(bytes, path + "!/" + name);
        }
      }
    }
  }

  /** Any other class is parsed only if it is used, so it may be malformed or for a later JDK. */
  private void addIfCell(byte[] bytes, String location) {
    if (Bytes.indexOf(bytes, CELL_DESCRIPTOR) < 0) {
      return;
    }
    try {
      ClassModel model = ClassFile.of().parse(bytes);
      if (hasCellAnnotation(model)) {
        cellLocations.putIfAbsent(model.thisClass().asInternalName(), location);
      }
    } catch (IllegalArgumentException e) {
      throw new ApplicationLoadException(
          "Cannot read the cell class at %s: %s".formatted(location, e.getMessage()), e);
    }
  }

  private static boolean hasCellAnnotation(ClassModel model) {
    return model.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(annotation -> annotation.className().equalsString(Cell.class.descriptorString()));
  }
}
