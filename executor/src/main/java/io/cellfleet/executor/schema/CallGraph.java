package io.cellfleet.executor.schema;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.cellfleet.api.CallReference;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.HandlerReference;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.ReplyReference;
import io.cellfleet.executor.schema.InitializerEffects.FieldKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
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
 * lambdas, and the instance methods of every class that these instantiate. The target of an alarm
 * or message runs in another request, and is left out. Not thread-safe.
 */
final class CallGraph {
  static final String CELL_CONTEXT = Type.getInternalName(CellContext.class);
  private static final Set<Type> REFERENCE_TYPES =
      Set.of(
          Type.getType(MethodReference.class),
          Type.getType(MethodReference.WithoutArgument.class),
          Type.getType(CallReference.class),
          Type.getType(CallReference.WithoutArgument.class),
          Type.getType(HandlerReference.class),
          Type.getType(ReplyReference.class));

  private static final Set<Type> CALL_REFERENCE_TYPES =
      Set.of(Type.getType(CallReference.class), Type.getType(CallReference.WithoutArgument.class));

  /** Matches the types whose values can hold neither a lambda nor a class. */
  private static final Pattern PLAIN_VALUE_DESCRIPTOR =
      Pattern.compile("\\w|Ljava/(lang/(String|Long|Integer|Double|Boolean)|math/\\w+|time/\\w+);");

  record MethodCode(String owner, MethodNode node) {}

  record CallSite(MethodCode caller, MethodInsnNode instruction) {}

  private final ClassLoader loader;
  private final ClassFiles classFiles;
  private final InitializerEffects initializerEffects;
  private final Map<String, List<FieldKey>> modifiedFieldsByClass = new HashMap<>();
  private final Set<FieldKey> tracedConstantFields = new HashSet<>();
  private final Set<MethodCode> methods = new LinkedHashSet<>();
  private final Set<String> lambdaTargetNames = new HashSet<>();
  private final Set<String> referencedContextMethods = new HashSet<>();
  private final Set<TriggerTarget> triggerTargets = new HashSet<>();
  private final Queue<MethodCode> unvisited = new ArrayDeque<>();
  private final ListMultimap<String, CallSite> callsByName = ArrayListMultimap.create();
  private final SetMultimap<String, String> calledSignaturesByOwner = HashMultimap.create();
  private final Map<String, DecodedClass> decodedClasses = new LinkedHashMap<>();

  CallGraph(Class<?> cellClass, ClassFiles classFiles) {
    loader = cellClass.getClassLoader();
    this.classFiles = classFiles;
    initializerEffects = new InitializerEffects(loader, classFiles);
    addMethods(Type.getInternalName(cellClass), _ -> true);
    visitMethods();
  }

  /** Notes a record or enum whose instances a codec gives to cell code. */
  void addDecodedType(Class<?> type) {
    addDecodedClass(Type.getInternalName(type));
  }

  private void addDecodedClass(String name) {
    decodedClasses.computeIfAbsent(name, _ -> DecodedClass.parseClass(name, loader, classFiles));
  }

  /**
   * Adds the code that the methods reach through a decoded instance, through an enum's constant
   * that the JDK looks up by its class literal, as in {@code valueOf}, or through an object that a
   * static initializer registers. The remaining code of those classes may belong to other cell
   * types. The added methods can require a further call.
   */
  void addIndirectMethods() {
    Set<FieldKey> readFields = new HashSet<>();
    Set<FieldKey> objectFields = new HashSet<>();
    for (AbstractInsnNode instruction : InitializerEffects.listInstructions(methods)) {
      if (instruction instanceof LdcInsnNode literal
          && literal.cst instanceof Type type
          && type.getSort() == Type.OBJECT
          && classFiles.listHierarchy(loader, type.getInternalName()).stream()
              .anyMatch(node -> (node.access & Opcodes.ACC_ENUM) != 0)) {
        addDecodedClass(type.getInternalName());
      } else if (instruction instanceof FieldInsnNode field
          && (field.getOpcode() == Opcodes.GETSTATIC || field.getOpcode() == Opcodes.GETFIELD)) {
        readFields.add(FieldKey.of(field));
        if (!PLAIN_VALUE_DESCRIPTOR.matcher(field.desc).matches()) {
          objectFields.add(FieldKey.of(field));
        }
      }
    }
    decodedClasses.values().forEach(decoded -> addReachedMethods(decoded, objectFields));
    addRegisteringInitializers(readFields);
    visitMethods();
  }

  private void addReachedMethods(DecodedClass decoded, Set<FieldKey> objectFields) {
    for (String name : decoded.instanceClasses()) {
      addMethods(name, node -> decoded.externalMethodNames().contains(node.name));
      for (String supertype : decoded.supertypes()) {
        Set<String> signatures = calledSignaturesByOwner.get(supertype);
        addMethods(name, node -> signatures.contains(node.name + node.desc));
      }
      if (decoded.isEnum()) {
        objectFields.stream()
            .filter(field -> field.owner().equals(name))
            .forEach(this::addConstantField);
      }
    }
  }

  /** Adds the code of the objects that the initializer of an enum creates for {@code field}. */
  private void addConstantField(FieldKey field) {
    if (tracedConstantFields.add(field)) {
      ConstantLambdas.findLambdas(
              classFiles.listHierarchy(loader, field.owner()).getFirst(), field.name())
          .ifPresentOrElse(
              lambdas -> lambdas.forEach(this::visitLambda),
              () -> addMethod(field.owner(), "<clinit>", "()V"));
    }
  }

  private void addRegisteringInitializers(Set<FieldKey> readFields) {
    Set<String> owners = new LinkedHashSet<>(decodedClasses.keySet());
    methods.forEach(method -> owners.add(method.owner()));
    for (String owner : owners) {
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
        calledSignaturesByOwner.put(call.owner, call.name + call.desc);
        addMethod(call.owner, call.name, call.desc);
      }
      case TypeInsnNode type when type.getOpcode() == Opcodes.NEW -> addInstanceMethods(type.desc);
      case FieldInsnNode field when field.getOpcode() == Opcodes.GETSTATIC ->
          addMethod(field.owner, "<clinit>", "()V");
      case InvokeDynamicInsnNode lambda -> visitLambda(lambda);
      default -> {}
    }
  }

  private void visitLambda(InvokeDynamicInsnNode lambda) {
    if (createsMethodReference(lambda)) {
      // The arguments of LambdaMetafactory: erased type, implementation, instantiated type.
      if (lambda.bsmArgs.length >= 3
          && lambda.bsmArgs[1] instanceof Handle target
          && lambda.bsmArgs[2] instanceof Type type) {
        Optional<String> methodName =
            target.getTag() == Opcodes.H_INVOKESTATIC
                ? ReferenceAdapters.findTargetName(
                    classFiles, loader, target.getOwner(), target.getName(), target.getDesc())
                : Optional.of(target.getName());
        methodName.ifPresent(name ->
            triggerTargets.add(
                new TriggerTarget(
                    type.getArgumentTypes()[0].getClassName(),
                    name,
                    CALL_REFERENCE_TYPES.contains(Type.getReturnType(lambda.desc)))));
      }
      return;
    }
    for (Object argument : lambda.bsmArgs) {
      if (argument instanceof Handle target) {
        lambdaTargetNames.add(target.getName());
        if (target.getOwner().equals(CELL_CONTEXT)) {
          referencedContextMethods.add(target.getName());
        }
        calledSignaturesByOwner.put(target.getOwner(), target.getName() + target.getDesc());
        addMethod(target.getOwner(), target.getName(), target.getDesc());
        if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
          addInstanceMethods(target.getOwner());
        }
      }
    }
  }

  private static boolean createsMethodReference(InvokeDynamicInsnNode lambda) {
    return REFERENCE_TYPES.contains(Type.getReturnType(lambda.desc));
  }

  private void addInstanceMethods(String owner) {
    addMethods(owner, node -> (node.access & Opcodes.ACC_STATIC) == 0);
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
