package io.cellfleet.executor.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.cellfleet.api.Replaces;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.MethodSignature;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.executor.codec.StoredTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Collects the stored schema of an application. Not thread-safe. */
public final class SchemaBuilder {
  private final Map<String, SchemaMember> members = new TreeMap<>();
  private final Set<String> replacedPaths = new TreeSet<>();
  private final Table<String, String, StoredClass> classesByPathAndName = TreeBasedTable.create();

  private final Map<String, MethodSignature> methods = new TreeMap<>();

  /** The result types of the callees and tasks, by their paths. */
  private final Map<String, Class<?>> awaitedResultTypes = new HashMap<>();

  private final SetMultimap<Class<?>, String> handlerPathsByResultType =
      MultimapBuilder.hashKeys().treeSetValues().build();

  private final Set<String> unconfirmedPaths = new TreeSet<>();

  /** Adds a cell type, the {@code states} that its code can open, and those of its annotations. */
  public void addCellType(String typeName, Class<?> cellClass, List<StateDeclaration> states) {
    addMember(createMember(typeName, SchemaMember.Kind.CELL_TYPE));
    states.forEach(state -> addState(typeName, state, StoredClass.Origin.DIRECT_SCAN));
    for (StateDeclaration state : StateDeclaration.listAnnotated(cellClass)) {
      addState(typeName, state, StoredClass.Origin.DIRECT_SCAN);
      String path = state.formatPath(typeName);
      if (states.stream().noneMatch(scanned -> scanned.formatPath(typeName).equals(path))) {
        unconfirmedPaths.add(path);
      }
      classesByPathAndName
          .row(path)
          .computeIfPresent(
              state.valueType().getName(),
              (_, layout) -> layout.toBuilder().setAnnotated(true).build());
    }
    Replaces replaces = cellClass.getAnnotation(Replaces.class);
    if (replaces != null) {
      replacedPaths.addAll(List.of(replaces.value()));
    }
  }

  /** Adds one class of a state. If it is added several times, it keeps the first {@code origin}. */
  public void addState(String typeName, StateDeclaration state, StoredClass.Origin origin) {
    String path = state.formatPath(typeName);
    StoredClass layout = StoredClasses.describeState(path, state.valueType(), origin);
    classesByPathAndName.row(path).putIfAbsent(layout.getName(), layout);
    for (SchemaMember member : layout.getMembersList()) {
      // Under a computed name, a new component may belong to a new state, so only each class's
      // layout has the required ones.
      addMember(
          member.toBuilder()
              .setPath(path + member.getPath())
              .setRequired(!state.hasComputedName() && member.getRequired()));
    }
  }

  /** Adds a command or handler, which an alarm or message can call if {@code triggerTarget}. */
  public void addMethod(
      String typeName, String storedName, Class<?> argumentType, boolean triggerTarget) {
    String path = SchemaPaths.formatMethodPath(typeName, storedName);
    addMember(createMember(path, SchemaMember.Kind.METHOD).setTriggerTarget(triggerTarget));
    StoredTypes.listMembers(path, argumentType)
        .forEach(member -> addMember(member.toBuilder().clearRequired()));
    classesByPathAndName.put(
        path, argumentType.getName(), StoredClasses.describeArgument(path, argumentType));
  }

  /**
   * Adds the outcome that the handler {@code storedName} takes. It evolves like a required
   * component of the handler's argument, because pending continuations store both.
   */
  public void addOutcome(
      String typeName, String storedName, Class<?> resultType, boolean gathered) {
    String handlerPath = SchemaPaths.formatMethodPath(typeName, storedName);
    handlerPathsByResultType.put(resultType, handlerPath);
    String path = handlerPath + SchemaPaths.OUTCOME_SUFFIX;
    addMember(
        createMember(path, SchemaMember.Kind.RECORD_COMPONENT)
            .addTypes(
                (gathered ? "Outcomes<%s>" : "Outcome<%s>")
                    .formatted(StoredTypes.formatType(resultType))));
    StoredTypes.listMembers(path, resultType)
        .forEach(member -> addMember(member.toBuilder().clearRequired()));
  }

  /**
   * Adds the result of the method that {@code signature} describes.
   *
   * @param awaited whether the method is a callee or task, whose result a handler can get
   */
  public void addSignature(
      MethodSignature.Builder signature, Class<?> resultType, boolean awaited) {
    methods.put(
        signature.getPath(), signature.setResult(StoredClasses.describeResult(resultType)).build());
    if (awaited) {
      awaitedResultTypes.put(signature.getPath(), resultType);
    }
  }

  /** Throws {@link IllegalArgumentException} if a member is both declared and replaced. */
  public void checkReplacedPaths() {
    for (String path : replacedPaths) {
      // A pattern stands for several states, of which one can be replaced while others remain.
      checkArgument(
          !members.containsKey(path) || path.contains(StateDeclaration.WILDCARD),
          "@Replaces(\"%s\") names a member that this version still has; give its replacement another stored name",
          path);
    }
  }

  public ApplicationSchema buildSchema() {
    return ApplicationSchema.newBuilder()
        .addAllMembers(members.values())
        .addAllClasses(classesByPathAndName.values())
        .addAllReplacedPaths(replacedPaths)
        .addAllUnconfirmedPaths(unconfirmedPaths)
        .addAllMethods(methods.values().stream().map(this::addHandlers).toList())
        .build();
  }

  /** A future accepts exactly the handlers with its result's class; a task's is in its own cell. */
  private MethodSignature addHandlers(MethodSignature method) {
    String cellType = SchemaPaths.getCellType(method.getPath());
    Class<?> resultType = awaitedResultTypes.get(method.getPath());
    return resultType == null
        ? method
        : method.toBuilder()
            .addAllHandlerPaths(
                Sets.filter(
                    handlerPathsByResultType.get(resultType),
                    path -> !method.getTask() || SchemaPaths.getCellType(path).equals(cellType)))
            .build();
  }

  private void addMember(SchemaMember.Builder member) {
    members.merge(member.getPath(), member.clearStoredAs().build(), SchemaBuilder::mergeMembers);
  }

  private static SchemaMember mergeMembers(SchemaMember first, SchemaMember second) {
    Set<String> types = new TreeSet<>(first.getTypesList());
    types.addAll(second.getTypesList());
    return first.toBuilder().mergeFrom(second).clearTypes().addAllTypes(types).build();
  }

  private static SchemaMember.Builder createMember(String path, SchemaMember.Kind kind) {
    return SchemaMember.newBuilder().setPath(path).setKind(kind);
  }
}
