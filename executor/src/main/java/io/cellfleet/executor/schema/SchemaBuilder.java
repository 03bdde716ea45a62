package io.cellfleet.executor.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.cellfleet.api.Replaces;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.executor.codec.StoredTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Collects the stored schema of an application. The result does not depend on the order of the
 * calls. Not thread-safe.
 */
public final class SchemaBuilder {
  private final Map<String, SchemaMember> members = new TreeMap<>();
  private final Set<String> replacedPaths = new TreeSet<>();
  private final SetMultimap<String, Class<?>> valueTypesByPath = HashMultimap.create();
  private final Map<String, String> statePathsByPath = new HashMap<>();

  /** Adds a cell type, and the state that its code can open. */
  public void addCellType(String typeName, Class<?> cellClass, List<StateDeclaration> states) {
    addMember(createMember(typeName, SchemaMember.Kind.CELL_TYPE));
    states.forEach(state -> addState(typeName, state));
    Replaces replaces = cellClass.getAnnotation(Replaces.class);
    if (replaces != null) {
      replacedPaths.addAll(List.of(replaces.value()));
    }
  }

  /** A value and the maps with its name have separate keys, so each is a member of its own. */
  public void addState(String typeName, StateDeclaration state) {
    Class<?> keyType = state.keyType();
    String suffix = keyType == null ? "" : "[" + keyType.getSimpleName() + "]";
    String path = typeName + "." + state.name() + suffix;
    addMember(
        createMember(path, SchemaMember.Kind.STATE)
            .addTypes(StoredTypes.formatType(state.valueType())));
    addValueType(path, path, state.valueType());
    // Under a computed name, a new component may belong to a new state.
    boolean constantName = !state.name().contains(StateDeclaration.WILDCARD);
    for (SchemaMember member : StoredTypes.listMembers(path, state.valueType())) {
      addMember(member.toBuilder().setRequired(constantName && member.getRequired()));
      addValueType(member.getPath(), path, state.valueType());
    }
  }

  private void addValueType(String path, String statePath, Class<?> valueType) {
    valueTypesByPath.put(path, valueType);
    statePathsByPath.put(path, statePath);
  }

  /** Adds a command or handler, which an alarm or message can call if {@code triggerTarget}. */
  public void addMethod(
      String typeName, String storedName, Class<?> argumentType, boolean triggerTarget) {
    String path = typeName + "." + storedName + "()";
    addMember(createMember(path, SchemaMember.Kind.METHOD).setTriggerTarget(triggerTarget));
    StoredTypes.listMembers(path, argumentType)
        .forEach(member -> addMember(member.toBuilder().clearRequired()));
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
        .addAllMembers(members.values().stream().map(this::addClassCount).toList())
        .addAllReplacedPaths(replacedPaths)
        .build();
  }

  private SchemaMember addClassCount(SchemaMember member) {
    String statePath = statePathsByPath.get(member.getPath());
    return statePath == null || valueTypesByPath.get(statePath).size() == 1
        ? member
        : member.toBuilder().setClassCount(valueTypesByPath.get(member.getPath()).size()).build();
  }

  private void addMember(SchemaMember.Builder member) {
    members.merge(member.getPath(), member.build(), SchemaBuilder::mergeMembers);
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
