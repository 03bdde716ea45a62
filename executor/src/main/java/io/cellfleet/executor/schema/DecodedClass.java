package io.cellfleet.executor.schema;

import static java.util.stream.Collectors.toSet;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * A record or enum of which cell code can get an instance that it has not created.
 *
 * @param instanceClasses the class, and those of its constants that have a body
 * @param supertypes the application's types through which the code can call such an instance
 * @param externalMethodNames the methods that the JDK can call through one of its interfaces
 */
record DecodedClass(
    List<String> instanceClasses,
    Set<String> supertypes,
    boolean isEnum,
    Set<String> externalMethodNames) {

  static DecodedClass parseClass(String name, ClassLoader loader, ClassFiles classFiles) {
    List<ClassNode> hierarchy = classFiles.listHierarchy(loader, name);
    Set<String> supertypes = hierarchy.stream().map(node -> node.name).collect(toSet());
    boolean isEnum = hierarchy.stream().anyMatch(node -> (node.access & Opcodes.ACC_ENUM) != 0);
    List<String> instanceClasses = new ArrayList<>(List.of(name));
    if (isEnum) {
      hierarchy.getFirst().innerClasses.stream()
          .filter(inner -> inner.innerName == null)
          .flatMap(inner -> classFiles.listHierarchy(loader, inner.name).stream())
          .filter(node -> name.equals(node.superName))
          .forEach(node -> instanceClasses.add(node.name));
    }
    return new DecodedClass(
        instanceClasses,
        supertypes,
        isEnum,
        hierarchy.stream()
            .flatMap(node -> node.interfaces.stream())
            .filter(interfaceName -> !supertypes.contains(interfaceName))
            .flatMap(interfaceName -> listMethodNames(interfaceName, loader))
            .collect(toSet()));
  }

  private static Stream<String> listMethodNames(String interfaceName, ClassLoader loader) {
    try {
      return Stream.of(Class.forName(interfaceName.replace('/', '.'), false, loader).getMethods())
          .map(Method::getName);
    } catch (ClassNotFoundException | LinkageError _) {
      return Stream.empty(); // A library's class whose interface is absent has no instance.
    }
  }
}
