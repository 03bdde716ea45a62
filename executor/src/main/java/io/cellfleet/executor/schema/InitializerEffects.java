package io.cellfleet.executor.schema;

import com.google.common.collect.Sets;
import io.cellfleet.executor.schema.CallGraph.MethodCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the fields of other classes in which a static initializer can register an object: those
 * that it assigns, and those to whose collection it adds. An instance field counts only if its
 * class is the type of a static field that the initializer reads. A modification that can be the
 * lazy initialization or the cache of a library counts only if the field's declared type names the
 * type of an object that the class itself creates. Not thread-safe.
 */
final class InitializerEffects {
  /** Bounds the time for a library, each of whose initializers can reach most of its code. */
  private static final int MAX_CALL_DEPTH = 4;

  private static final Pattern INSERTION_METHOD =
      Pattern.compile("(add|put|offer|push|set|compute|merge)\\w*");

  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)[;<]");

  /** Matches a method that returns an object, and whose parameters cannot hold code or a class. */
  private static final Pattern LOOKUP_DESCRIPTOR =
      Pattern.compile(
          "\\(([ZBCSIJFD]|Ljava/(lang/(String|Integer|Long)|util/(Locale|TimeZone|Currency)|time/\\w+);)*\\)L.*");

  record FieldKey(String owner, String name) {
    static FieldKey of(FieldInsnNode field) {
      return new FieldKey(field.owner, field.name);
    }
  }

  private final ClassLoader loader;
  private final ClassFiles classFiles;
  private final Map<MethodCode, List<FieldInsnNode>> modificationsByMethod = new HashMap<>();

  InitializerEffects(ClassLoader loader, ClassFiles classFiles) {
    this.loader = loader;
    this.classFiles = classFiles;
  }

  List<FieldKey> listModifiedFields(String className) {
    Set<MethodCode> methods = listCalledMethods(className);
    Set<String> createdTypes = listCreatedTypes(methods, className);
    Set<String> singletonTypes = new HashSet<>();
    for (AbstractInsnNode instruction : listInstructions(methods)) {
      if (instruction instanceof FieldInsnNode field && field.getOpcode() == Opcodes.GETSTATIC) {
        singletonTypes.add(Type.getType(field.desc).getInternalName());
      }
    }
    return methods.stream()
        .flatMap(method ->
            modificationsByMethod
                .computeIfAbsent(method, InitializerEffects::listModifications)
                .stream()
                .filter(field ->
                    !(canBeLazyInitialization(method, field, className)
                            || isCacheInsertion(method, field, className))
                        || mentionsType(field, createdTypes)))
        .filter(field -> !field.owner.equals(className))
        .filter(field -> field.desc.startsWith("L") || mentionsType(field, createdTypes))
        .filter(field ->
            field.getOpcode() == Opcodes.GETSTATIC
                || field.getOpcode() == Opcodes.PUTSTATIC
                || singletonTypes.contains(field.owner))
        .map(FieldKey::of)
        .toList();
  }

  /**
   * Returns whether {@code field} is an assignment outside {@code className}, in a method that has
   * no parameter or also reads the field.
   */
  private static boolean canBeLazyInitialization(
      MethodCode method, FieldInsnNode field, String className) {
    return isAssignment(field)
        && !method.owner().equals(className)
        && (Type.getArgumentCount(method.node().desc) == 0
            || listInstructions(Set.of(method)).stream()
                .anyMatch(instruction ->
                    instruction instanceof FieldInsnNode access
                        && !isAssignment(access)
                        && FieldKey.of(access).equals(FieldKey.of(field))));
  }

  /**
   * Returns whether {@code field} is a collection that a lookup outside {@code className} fills. An
   * instance method that fills a static collection may register its receiver.
   */
  private static boolean isCacheInsertion(
      MethodCode method, FieldInsnNode field, String className) {
    return !isAssignment(field)
        && !method.owner().equals(className)
        && LOOKUP_DESCRIPTOR.matcher(method.node().desc).matches()
        && ((method.node().access & Opcodes.ACC_STATIC) != 0
            || field.getOpcode() == Opcodes.GETFIELD);
  }

  private static boolean isAssignment(FieldInsnNode field) {
    return field.getOpcode() == Opcodes.PUTSTATIC || field.getOpcode() == Opcodes.PUTFIELD;
  }

  /**
   * Returns the supertypes of the lambdas and application objects that {@code className} creates.
   */
  private Set<String> listCreatedTypes(Set<MethodCode> methods, String className) {
    Set<String> types = new HashSet<>();
    for (AbstractInsnNode instruction :
        listInstructions(Sets.filter(methods, method -> method.owner().equals(className)))) {
      if (instruction instanceof InvokeDynamicInsnNode lambda
          && lambda.bsm.getOwner().endsWith("/LambdaMetafactory")) {
        String interfaceName = Type.getReturnType(lambda.desc).getInternalName();
        types.add(interfaceName);
        addSupertypes(interfaceName, types);
      } else if (instruction instanceof TypeInsnNode type && type.getOpcode() == Opcodes.NEW) {
        addSupertypes(type.desc, types);
      }
    }
    return types;
  }

  private void addSupertypes(String className, Set<String> types) {
    for (ClassNode node : classFiles.listHierarchy(loader, className)) {
      types.add(node.name);
      types.addAll(node.interfaces);
    }
  }

  /**
   * Returns whether the type of {@code field}, or one of its type arguments, is in {@code types}.
   */
  private boolean mentionsType(FieldInsnNode field, Set<String> types) {
    return classFiles.listHierarchy(loader, field.owner).stream()
        .flatMap(type -> type.fields.stream())
        .filter(node -> node.name.equals(field.name))
        .map(node -> Objects.requireNonNullElse(node.signature, node.desc))
        .flatMap(signature -> CLASS_IN_SIGNATURE.matcher(signature).results())
        .anyMatch(match -> types.contains(match.group(1)));
  }

  /** Omits the bodies of lambdas, which the initializer may only create. */
  private Set<MethodCode> listCalledMethods(String className) {
    Set<MethodCode> methods = new HashSet<>();
    Stream<MethodCode> callees =
        findMethods(className, "<clinit>", "()V").filter(code -> code.owner().equals(className));
    for (int depth = 0; depth <= MAX_CALL_DEPTH; depth++) {
      Set<MethodCode> added = new HashSet<>(callees.toList());
      added.removeAll(methods);
      methods.addAll(added);
      callees =
          listInstructions(added).stream()
              .flatMap(instruction ->
                  instruction instanceof MethodInsnNode call
                      ? findMethods(call.owner, call.name, call.desc)
                      : Stream.empty());
    }
    return methods;
  }

  private Stream<MethodCode> findMethods(String owner, String name, String descriptor) {
    return classFiles.listHierarchy(loader, owner).stream()
        .flatMap(type ->
            type.methods.stream()
                .filter(node -> node.name.equals(name) && node.desc.equals(descriptor))
                .map(node -> new MethodCode(type.name, node)));
  }

  static List<AbstractInsnNode> listInstructions(Set<MethodCode> methods) {
    return methods.stream()
        .flatMap(method -> Stream.of(method.node().instructions.toArray()))
        .toList();
  }

  /** Returns the assignments of fields, and the reads of those whose collection gets an element. */
  private static List<FieldInsnNode> listModifications(MethodCode method) {
    List<FieldInsnNode> fields = new ArrayList<>();
    List<MethodInsnNode> insertions = new ArrayList<>();
    for (AbstractInsnNode instruction : method.node().instructions) {
      if (instruction instanceof FieldInsnNode field
          && (field.getOpcode() == Opcodes.PUTSTATIC
              || (field.getOpcode() == Opcodes.PUTFIELD && !method.node().name.equals("<init>")))) {
        fields.add(field);
      } else if (instruction instanceof MethodInsnNode call
          && call.getOpcode() != Opcodes.INVOKESTATIC
          && call.owner.startsWith("java/util/")
          && INSERTION_METHOD.matcher(call.name).matches()) {
        insertions.add(call);
      }
    }
    if (!insertions.isEmpty()) {
      fields.addAll(listReceiverFields(method, insertions));
    }
    return fields;
  }

  private static List<FieldInsnNode> listReceiverFields(
      MethodCode method, List<MethodInsnNode> calls) {
    Frame<SourceValue>[] frames;
    try {
      frames = new Analyzer<>(new SourceInterpreter()).analyze(method.owner(), method.node());
    } catch (AnalyzerException _) {
      return List.of(); // The JVM refuses to run this method.
    }
    List<FieldInsnNode> fields = new ArrayList<>();
    for (MethodInsnNode call : calls) {
      Frame<SourceValue> frame = frames[method.node().instructions.indexOf(call)];
      if (frame != null) {
        int receiverIndex = frame.getStackSize() - Type.getArgumentCount(call.desc) - 1;
        for (AbstractInsnNode producer : frame.getStack(receiverIndex).insns) {
          if (producer instanceof FieldInsnNode field) {
            fields.add(field);
          }
        }
      }
    }
    return fields;
  }
}
