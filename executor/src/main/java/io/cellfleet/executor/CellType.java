package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toSet;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.executor.codec.Handles;
import io.cellfleet.executor.codec.ValueCodec;
import io.cellfleet.executor.schema.ClassFiles;
import io.cellfleet.executor.schema.ScannedStates;
import io.cellfleet.executor.schema.StateDeclaration;
import io.cellfleet.executor.schema.StateScanner;
import io.cellfleet.executor.schema.TriggerTarget;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A validated {@link Cell} class. Immutable.
 *
 * @param methods all methods by their Java names, in name order
 * @param storedMethods the commands and handlers by the names that alarms and messages store
 * @param tasks the tasks by their stored names
 * @param states the state that calls from the class can open
 * @param indirectStates the state that its decoded values and method references can open too
 * @param scannedStates both of those, and the state that {@code @State} declares
 * @param triggerTargets the methods of any cell type that its alarms and messages can call
 */
record CellType(
    String name,
    Class<?> cellClass,
    Map<String, CellMethod> methods,
    Map<String, CellMethod> storedMethods,
    Map<String, TaskMethod> tasks,
    List<StateDeclaration> states,
    List<StateDeclaration> indirectStates,
    ScannedStates scannedStates,
    Set<TriggerTarget> triggerTargets) {
  /** Throws {@link ApplicationLoadException} if {@code cellClass} is not a valid cell class. */
  static CellType fromClass(Class<?> cellClass, ClassFiles classFiles) {
    try {
      checkArgument(cellClass.isAnnotationPresent(Cell.class), "expected the annotation @Cell");
      String name = cellClass.getAnnotation(Cell.class).value();
      Names.checkName(name);
      MethodHandle constructor = findConstructor(cellClass);
      var scanner = new StateScanner(cellClass, classFiles);
      List<StateDeclaration> states =
          scanner.findStates().stream()
              .filter(state -> !state.conditional() || isValidState(state))
              .toList();
      List<StateDeclaration> annotatedStates = StateDeclaration.listAnnotated(cellClass);
      states.forEach(CellType::checkState);
      annotatedStates.forEach(CellType::checkState);
      checkStaticFields(cellClass);
      Map<String, CellMethod> methods = findMethods(name, cellClass, constructor);
      // The methods of a decoded type need not be called, so an invalid state there is no error.
      List<StateDeclaration> indirectStates =
          scanner
              .findIndirectStates(
                  methods.values().stream().<Class<?>>map(CellMethod::getArgumentType).toList())
              .stream()
              .filter(CellType::isValidState)
              .toList();
      Map<String, CellMethod> storedMethods = indexStoredMethods(methods);
      return new CellType(
          name,
          cellClass,
          methods,
          storedMethods,
          TaskMethod.findTasks(name, cellClass, storedMethods.keySet()),
          states,
          indirectStates,
          new ScannedStates(
              name,
              Stream.concat(states.stream(), indirectStates.stream()).toList(),
              annotatedStates),
          scanner.getTriggerTargets());
    } catch (IllegalArgumentException e) {
      throw new ApplicationLoadException(
          "Invalid cell class %s: %s".formatted(cellClass.getName(), e.getMessage()), e);
    }
  }

  private static Map<String, CellMethod> indexStoredMethods(Map<String, CellMethod> methods) {
    Map<String, CellMethod> storedMethods = new LinkedHashMap<>();
    for (CellMethod method : methods.values()) {
      if (method.getKind() != MethodKind.QUERY) {
        CellMethod duplicate = storedMethods.put(method.getStoredName(), method);
        checkArgument(
            duplicate == null,
            "%s and %s are both stored as '%s'",
            duplicate,
            method,
            method.getStoredName());
      }
    }
    return Collections.unmodifiableMap(storedMethods);
  }

  private static MethodHandle findConstructor(Class<?> cellClass) {
    checkArgument(!Modifier.isAbstract(cellClass.getModifiers()), "expected a concrete class");
    try {
      return Handles.createHandle(cellClass.getDeclaredConstructor(CellContext.class));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(
          "expected a constructor whose only parameter is a CellContext", e);
    }
  }

  /** Finds invalid state names and types at start-up instead of at the first request. */
  private static void checkState(StateDeclaration state) {
    try {
      Names.checkName(state.name().replace(StateDeclaration.WILDCARD, "_"));
      if (state.keyType() != null) {
        var _ = StateKeys.KeyFormat.forType(state.keyType());
      }
      var _ = ValueCodec.forState(state.valueType());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("state %s: %s".formatted(state.name(), e.getMessage()), e);
    }
  }

  private static boolean isValidState(StateDeclaration state) {
    try {
      checkState(state);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static void checkStaticFields(Class<?> cellClass) {
    for (Field field : cellClass.getDeclaredFields()) {
      int modifiers = field.getModifiers();
      checkArgument(
          field.isSynthetic() || !Modifier.isStatic(modifiers) || Modifier.isFinal(modifiers),
          "static field %s is not final; keep state in a StoredValue or StoredMap",
          field.getName());
    }
  }

  /**
   * Adds the annotated methods that {@link Class#getMethods} omits and no subclass overrides: those
   * that are not public, and those of a non-public class, for which a public subclass has a bridge.
   */
  private static void addSuperclassMethods(
      Class<?> cellClass, Set<String> bridgedNames, Set<Method> methods) {
    for (Class<?> type = cellClass.getSuperclass(); type != null; type = type.getSuperclass()) {
      Set<String> subclassNames = methods.stream().map(Method::getName).collect(toSet());
      for (Method method : type.getDeclaredMethods()) {
        if (CellMethod.isAnnotated(method)
            && !subclassNames.contains(method.getName())
            && (bridgedNames.contains(method.getName())
                || !Modifier.isPublic(method.getModifiers()))) {
          methods.add(method);
        }
      }
    }
  }

  /** Returns whether the class has its {@code method} only through a bridge to a superclass. */
  boolean isBridged(CellMethod method) {
    return Stream.of(cellClass.getMethods())
        .noneMatch(candidate ->
            candidate.getName().equals(method.getName()) && CellMethod.isAnnotated(candidate));
  }

  private static Map<String, CellMethod> findMethods(
      String typeName, Class<?> cellClass, MethodHandle constructor) {
    // Non-public methods are included so that an annotation on one is reported, not ignored.
    Set<Method> candidates = new HashSet<>(List.of(cellClass.getMethods()));
    candidates.addAll(List.of(cellClass.getDeclaredMethods()));
    candidates.removeIf(method -> MethodKind.listAnnotatedKinds(method).isEmpty());
    Set<String> bridgedNames =
        candidates.stream().filter(Method::isBridge).map(Method::getName).collect(toSet());
    candidates.removeIf(Method::isBridge);
    addSuperclassMethods(cellClass, bridgedNames, candidates);
    checkArgument(
        !candidates.isEmpty(), "expected at least one @Command, @Query or @Handler method");
    Map<String, CellMethod> methods = new TreeMap<>();
    for (Method method : candidates) {
      try {
        checkArgument(!methods.containsKey(method.getName()), "cell methods cannot be overloaded");
        methods.put(method.getName(), new CellMethod(typeName, method, constructor));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "method %s: %s".formatted(method.getName(), e.getMessage()), e);
      }
    }
    return Collections.unmodifiableMap(new LinkedHashMap<>(methods));
  }
}
