package io.cellfleet.executor.schema;

import io.cellfleet.executor.codec.StoredTypes;
import io.cellfleet.executor.schema.ArgumentTracer.Arguments;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;

/**
 * Finds the state that a cell class can open by reading its bytecode, so that state which only some
 * requests open is known at start-up. Not thread-safe.
 *
 * <p>An argument that is not a literal is over-approximated: a name as a pattern, a key type as
 * both key types, and a value type as every storable class literal in the cell's code.
 */
public final class StateScanner {
  /** Stands for an argument about which nothing is known. */
  private static final AbstractInsnNode UNKNOWN_PRODUCER = new InsnNode(Opcodes.NOP);

  /** The placeholders in the recipe of a string concatenation. */
  private static final Pattern PLACEHOLDERS = Pattern.compile("[\\x01\\x02]+");

  private final ClassLoader loader;
  private final CallGraph graph;
  private final ArgumentTracer tracer;

  public StateScanner(Class<?> cellClass, ClassFiles classFiles) {
    loader = cellClass.getClassLoader();
    graph = new CallGraph(cellClass, classFiles);
    tracer = new ArgumentTracer(graph);
  }

  /**
   * Returns the declarations that calls from the cell class reach, which may be invalid where their
   * arguments are literals.
   */
  public List<StateDeclaration> findStates() {
    return resolveStates(this::traceCalls);
  }

  /**
   * Also returns what is opened by a method reference, by the methods of a decoded argument or
   * stored value, or by enum constants that are looked up by name. That code is part of each later
   * result of this scanner.
   */
  public List<StateDeclaration> findIndirectStates(List<Class<?>> argumentTypes) {
    Set<Class<?>> decodedTypes = new HashSet<>();
    List<StateDeclaration> states;
    int methodCount;
    int typeCount;
    argumentTypes.forEach(type -> addDecodedType(type, decodedTypes));
    do {
      methodCount = graph.getMethods().size();
      typeCount = decodedTypes.size();
      graph.addIndirectMethods();
      states = resolveStates(this::traceCallsAndReferences);
      states.forEach(state -> addDecodedType(state.valueType(), decodedTypes));
    } while (graph.getMethods().size() > methodCount || decodedTypes.size() > typeCount);
    return states;
  }

  public Set<TriggerTarget> getTriggerTargets() {
    return Set.copyOf(graph.getTriggerTargets());
  }

  private void addDecodedType(java.lang.reflect.Type type, Set<Class<?>> decodedTypes) {
    if (type instanceof ParameterizedType generic) {
      Stream.of(generic.getActualTypeArguments())
          .forEach(argument -> addDecodedType(argument, decodedTypes));
    } else if (type instanceof Class<?> plain
        && (plain.isRecord() || plain.isEnum())
        && decodedTypes.add(plain)) {
      graph.addDecodedType(plain);
      if (plain.isRecord()) {
        Stream.of(plain.getRecordComponents())
            .forEach(component -> addDecodedType(component.getGenericType(), decodedTypes));
      }
    } else if (type instanceof Class<?> plain && plain.isInterface() && plain.isSealed()) {
      Stream.of(plain.getPermittedSubclasses())
          .forEach(subtype -> addDecodedType(subtype, decodedTypes));
    }
  }

  private List<StateDeclaration> resolveStates(
      Function<String, List<Arguments>> argumentsByMethod) {
    List<StateDeclaration> states = new ArrayList<>();
    for (Arguments arguments : argumentsByMethod.apply("openValue")) {
      for (Class<?> valueType : resolveValueTypes(arguments.producers().get(1))) {
        states.add(
            new StateDeclaration(
                resolveName(arguments.producers().get(0)),
                null,
                valueType,
                arguments.conditional()));
      }
    }
    for (Arguments arguments : argumentsByMethod.apply("openMap")) {
      for (Class<?> keyType : resolveKeyTypes(arguments.producers().get(1))) {
        for (Class<?> valueType : resolveValueTypes(arguments.producers().get(2))) {
          states.add(
              new StateDeclaration(
                  resolveName(arguments.producers().get(0)),
                  keyType,
                  valueType,
                  arguments.conditional()));
        }
      }
    }
    return List.copyOf(states);
  }

  private List<Arguments> traceCalls(String methodName) {
    return graph.listCalls(methodName).stream()
        .filter(call -> call.instruction().owner.equals(CallGraph.CELL_CONTEXT))
        .flatMap(call -> tracer.traceArguments(call).stream())
        .toList();
  }

  private List<Arguments> traceCallsAndReferences(String methodName) {
    List<Arguments> calls = new ArrayList<>(traceCalls(methodName));
    if (graph.hasContextMethodReference(methodName)) {
      calls.add(new Arguments(Collections.nCopies(3, UNKNOWN_PRODUCER), false));
    }
    return calls;
  }

  private static String resolveName(AbstractInsnNode producer) {
    Object text =
        switch (producer) {
          case LdcInsnNode literal -> literal.cst;
          case InvokeDynamicInsnNode call
              when call.bsm.getName().equals("makeConcatWithConstants") ->
              call.bsmArgs[0];
          default -> StateDeclaration.WILDCARD;
        };
    return PLACEHOLDERS.matcher(text.toString()).replaceAll(StateDeclaration.WILDCARD);
  }

  private List<Class<?>> resolveKeyTypes(AbstractInsnNode producer) {
    return findClassLiteral(producer)
        .<List<Class<?>>>map(List::of)
        .orElse(List.of(String.class, Long.class));
  }

  private List<Class<?>> resolveValueTypes(AbstractInsnNode producer) {
    return findClassLiteral(producer)
        .<List<Class<?>>>map(List::of)
        .orElseGet(this::listStorableClassLiterals);
  }

  private List<Class<?>> listStorableClassLiterals() {
    return graph.getMethods().stream()
        .flatMap(method -> Stream.of(method.node().instructions.toArray()))
        .flatMap(candidate -> findClassLiteral(candidate).stream())
        .distinct()
        .filter(StoredTypes::isStorable)
        .toList();
  }

  private Optional<Class<?>> findClassLiteral(AbstractInsnNode instruction) {
    return switch (instruction) {
      case LdcInsnNode literal
          when literal.cst instanceof Type type && type.getSort() == Type.OBJECT ->
          loadClass(type.getClassName());
      case LdcInsnNode literal when literal.cst.equals(Type.getType(byte[].class)) ->
          Optional.of(byte[].class);
      // long.class is compiled to Long.TYPE.
      case FieldInsnNode field
          when field.getOpcode() == Opcodes.GETSTATIC
              && field.name.equals("TYPE")
              && field.owner.startsWith("java/lang/") ->
          loadClass(field.owner.replace('/', '.'));
      default -> Optional.empty();
    };
  }

  /** A library may refer to an optional dependency that is absent. */
  private Optional<Class<?>> loadClass(String name) {
    try {
      return Optional.of(Class.forName(name, false, loader));
    } catch (ClassNotFoundException | LinkageError _) {
      return Optional.empty();
    }
  }
}
