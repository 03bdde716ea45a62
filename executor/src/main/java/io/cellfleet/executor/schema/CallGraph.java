package io.cellfleet.executor.schema;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.MethodReference;
import io.cellfleet.executor.schema.InitializerEffects.FieldKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The application methods that can run in a request to one cell class: its own, their callees and
 * lambdas, and the instance methods of every class that these or the codecs instantiate. The target
 * of an alarm or message runs in another request, and is left out. Not thread-safe.
 */
final class CallGraph {
  static final String CELL_CONTEXT = Type.getInternalName(CellContext.class);
  private static final String METHOD_REFERENCE = Type.getInternalName(MethodReference.class);

  record MethodCode(String owner, MethodNode node) {}

  record CallSite(MethodCode caller, MethodInsnNode instruction) {}

  private final ClassLoader loader;
  private final ClassFiles classFiles;
  private final InitializerEffects initializerEffects;
  private final Map<String, List<FieldKey>> modifiedFieldsByClass = new HashMap<>();
  private final Set<MethodCode> methods = new LinkedHashSet<>();
  private final Set<String> lambdaTargetNames = new HashSet<>();
  private final Set<String> referencedContextMethods = new HashSet<>();
  private final Set<TriggerTarget> triggerTargets = new HashSet<>();
  private final Queue<MethodCode> unvisited = new ArrayDeque<>();
  private final ListMultimap<String, CallSite> callsByName = ArrayListMultimap.create();

  CallGraph(Class<?> cellClass, ClassFiles classFiles) {
    loader = cellClass.getClassLoader();
    this.classFiles = classFiles;
    initializerEffects = new InitializerEffects(loader, classFiles);
    addMethods(Type.getInternalName(cellClass), _ -> true);
    visitMethods();
  }

  /** Adds the methods of a record or enum whose instances a codec gives to cell code. */
  void addDecodedType(Class<?> type) {
    addMethods(
        Type.getInternalName(type),
        // The initializer of an enum instantiates the classes of its constants.
        node -> (node.access & Opcodes.ACC_STATIC) == 0 || node.name.equals("<clinit>"));
    visitMethods();
  }

  /**
   * Adds the static initializer of each enum whose constants the JDK can look up by its class
   * literal, as in {@code valueOf}. That of another class counts only once a static field of it is
   * read, or if it modifies a field that is read, since its lambdas may belong to other cell types.
   */
  void addInitializers() {
    for (MethodCode method : List.copyOf(methods)) {
      for (AbstractInsnNode instruction : method.node().instructions) {
        if (instruction instanceof LdcInsnNode literal
            && literal.cst instanceof Type type
            && type.getSort() == Type.OBJECT
            && classFiles.listHierarchy(loader, type.getInternalName()).stream()
                .anyMatch(node -> (node.access & Opcodes.ACC_ENUM) != 0)) {
          addMethod(type.getInternalName(), "<clinit>", "()V");
        }
      }
    }
    addRegisteringInitializers();
    visitMethods();
  }

  private void addRegisteringInitializers() {
    Set<FieldKey> readFields = new HashSet<>();
    for (AbstractInsnNode instruction : InitializerEffects.listInstructions(methods)) {
      if (instruction instanceof FieldInsnNode field
          && (field.getOpcode() == Opcodes.GETSTATIC || field.getOpcode() == Opcodes.GETFIELD)) {
        readFields.add(FieldKey.of(field));
      }
    }
    for (String owner : methods.stream().map(MethodCode::owner).distinct().toList()) {
      if (modifiedFieldsByClass
          .computeIfAbsent(owner, initializerEffects::listModifiedFields)
          .stream()
          .anyMatch(readFields::contains)) {
        addMethod(owner, "<clinit>", "()V");
      }
    }
  }

  /** Returns whether the code has a method reference such as {@code context::openValue}. */
  boolean hasContextMethodReference(String methodName) {
    return referencedContextMethods.contains(methodName);
  }

  Set<TriggerTarget> getTriggerTargets() {
    return triggerTargets;
  }

  private void visitMethods() {
    while (!unvisited.isEmpty()) {
      MethodCode method = unvisited.remove();
      method.node().instructions.forEach(instruction -> visitInstruction(method, instruction));
    }
  }

  Set<MethodCode> getMethods() {
    return methods;
  }

  /** Returns the calls of any method with this name. */
  List<CallSite> listCalls(String methodName) {
    return callsByName.get(methodName);
  }

  /** Returns the calls that can reach {@code method}, also by inheritance or overriding. */
  List<CallSite> listCallers(MethodCode method) {
    return listCalls(method.node().name).stream()
        .filter(call -> call.instruction().desc.equals(method.node().desc))
        .filter(call ->
            isSubtype(call.instruction().owner, method.owner())
                || isSubtype(method.owner(), call.instruction().owner))
        .toList();
  }

  /** Returns whether {@code method} may be a lambda's target, or a callback from the JDK. */
  boolean hasUnknownCaller(MethodCode method) {
    return lambdaTargetNames.contains(method.node().name) || listCallers(method).isEmpty();
  }

  private boolean isSubtype(String subtype, String supertype) {
    return classFiles.listHierarchy(loader, subtype).stream()
        .anyMatch(node -> node.name.equals(supertype));
  }

  private void visitInstruction(MethodCode method, AbstractInsnNode instruction) {
    switch (instruction) {
      case MethodInsnNode call -> {
        callsByName.put(call.name, new CallSite(method, call));
        addMethod(call.owner, call.name, call.desc);
      }
      case TypeInsnNode type when type.getOpcode() == Opcodes.NEW ->
          addMethods(type.desc, node -> (node.access & Opcodes.ACC_STATIC) == 0);
      case FieldInsnNode field when field.getOpcode() == Opcodes.GETSTATIC ->
          addMethod(field.owner, "<clinit>", "()V");
      case InvokeDynamicInsnNode reference when createsMethodReference(reference) -> {
        // The arguments of LambdaMetafactory: erased type, implementation, instantiated type.
        if (reference.bsmArgs.length >= 3
            && reference.bsmArgs[1] instanceof Handle target
            && reference.bsmArgs[2] instanceof Type type) {
          triggerTargets.add(
              new TriggerTarget(type.getArgumentTypes()[0].getClassName(), target.getName()));
        }
      }
      case InvokeDynamicInsnNode lambda -> {
        for (Object argument : lambda.bsmArgs) {
          if (argument instanceof Handle target) {
            lambdaTargetNames.add(target.getName());
            if (target.getOwner().equals(CELL_CONTEXT)) {
              referencedContextMethods.add(target.getName());
            }
            addMethod(target.getOwner(), target.getName(), target.getDesc());
            if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
              visitInstruction(method, new TypeInsnNode(Opcodes.NEW, target.getOwner()));
            }
          }
        }
      }
      default -> {}
    }
  }

  private static boolean createsMethodReference(InvokeDynamicInsnNode lambda) {
    return Type.getReturnType(lambda.desc).getInternalName().startsWith(METHOD_REFERENCE);
  }

  private void addMethod(String owner, String name, String descriptor) {
    addMethods(owner, node -> node.name.equals(name) && node.desc.equals(descriptor));
  }

  private void addMethods(String owner, Predicate<MethodNode> filter) {
    for (ClassNode type : classFiles.listHierarchy(loader, owner)) {
      for (MethodNode node : type.methods) {
        var method = new MethodCode(type.name, node);
        if (filter.test(node) && methods.add(method)) {
          unvisited.add(method);
        }
      }
    }
  }
}
