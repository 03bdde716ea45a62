package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.getName;
import static io.cellfleet.core.storage.schema.SchemaPaths.getParentPath;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the members of an application version with the recorded ones. Immutable. */
final class SchemaComparison {
  private final Map<String, RecordedMember> recorded;
  private final Map<String, SchemaMember> declared;
  private final List<String> replacedPaths;

  SchemaComparison(RecordedSchema recordedSchema, ApplicationSchema schema) {
    recorded =
        Maps.uniqueIndex(recordedSchema.getMembersList(), entry -> entry.getMember().getPath());
    Set<String> uncertainPaths = listUncertainPaths(schema);
    declared =
        Maps.uniqueIndex(
            Lists.transform(
                schema.getMembersList(),
                member ->
                    uncertainPaths.contains(member.getPath())
                        ? member.toBuilder().clearRequired().build()
                        : member),
            SchemaMember::getPath);
    replacedPaths = schema.getReplacedPathsList();
  }

  /**
   * Returns the members that only an indirectly scanned class adds to a directly scanned state.
   * That class is often another cell type's, so stored values need not have them. If it does read
   * the state, a value without a required member fails the call.
   */
  private static Set<String> listUncertainPaths(ApplicationSchema schema) {
    Set<String> directPaths = new HashSet<>();
    Set<String> uncertainPaths = new HashSet<>();
    for (StoredClass entry : schema.getClassesList()) {
      if (entry.getOrigin() == StoredClass.Origin.DIRECT_SCAN) {
        entry
            .getMembersList()
            .forEach(member -> directPaths.add(entry.getPath() + member.getPath()));
      }
    }
    for (StoredClass entry : schema.getClassesList()) {
      if (entry.getOrigin() == StoredClass.Origin.INDIRECT_SCAN
          && directPaths.contains(entry.getPath())) {
        entry
            .getMembersList()
            .forEach(member -> uncertainPaths.add(entry.getPath() + member.getPath()));
      }
    }
    return Sets.difference(uncertainPaths, directPaths);
  }

  /** Describes each difference that would lose or misread data, and its remedy. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    for (RecordedMember entry : recorded.values()) {
      String path = entry.getMember().getPath();
      SchemaMember current = declared.get(path);
      if (current == null) {
        findRemoval(entry).ifPresent(problems::add);
      } else if (!replacedPaths.contains(path)) {
        findTypeChange(entry.getMember(), current).ifPresent(problems::add);
      }
    }
    for (SchemaMember member : declared.values()) {
      if (isAdded(member)
          && isRequired(member)
          && recorded.containsKey(getParentPath(member.getPath()))) {
        problems.add(describeRequiredAddition(member));
      }
    }
    return problems;
  }

  /**
   * Returns the declared members and then the other recorded ones.
   *
   * @param recordsRemovals false for a version that was accepted before: its node may have
   *     restarted during the deploy of a later one, whose members are still in use. No later one
   *     can have added a required component of state, so its removal is always recorded.
   */
  Stream<RecordedMember> mergeMembers(boolean recordsRemovals) {
    return Stream.concat(
        declared.values().stream().map(this::mergeMember),
        Maps.filterKeys(recorded, path -> !declared.containsKey(path)).values().stream()
            // The members below a removed one stay as they are, to be compared if it returns.
            .map(entry ->
                (recordsRemovals || isRequiredInState(entry.getMember()))
                        && hasDeclaredParent(entry.getMember().getPath())
                    ? entry.toBuilder().setRemoved(true).build()
                    : entry));
  }

  private RecordedMember mergeMember(SchemaMember member) {
    RecordedMember previous =
        recorded.getOrDefault(member.getPath(), RecordedMember.getDefaultInstance());
    List<String> types =
        SchemaTypes.mergeTypes(previous.getMember().getTypesList(), member.getTypesList());
    // The merged types of an argument stay Optional after a rollback of the version that chose
    // that.
    boolean narrowedArgument =
        isInArgument(member)
            && SchemaTypes.lacksEmptyValue(member.getTypesList())
            && !SchemaTypes.lacksEmptyValue(types);
    return RecordedMember.newBuilder()
        .addAllRequiringVersions(previous.getRequiringVersionsList())
        .setMember(
            member.toBuilder()
                .clearTypes()
                .addAllTypes(types)
                .setRequired(member.getRequired() || narrowedArgument)
                .setTriggerTarget(isTriggerTarget(member.getPath())))
        .build();
  }

  private boolean isAdded(SchemaMember member) {
    RecordedMember entry = recorded.get(member.getPath());
    return entry == null || entry.getRemoved();
  }

  private boolean hasDeclaredParent(String path) {
    String parentPath = getParentPath(path);
    return parentPath.isEmpty() || declared.containsKey(parentPath);
  }

  static Optional<String> findTypeChange(SchemaMember previous, SchemaMember current) {
    if (SchemaTypes.isCompatible(previous.getTypesList(), current.getTypesList())) {
      return Optional.empty();
    }
    return Optional.of(
        "%s is stored as %s, but declared as %s: keep the type, or start empty with %s and @Replaces(\"%s\") on the cell class."
            .formatted(
                current.getPath(),
                formatTypes(previous),
                formatTypes(current),
                current.getKind() == SchemaMember.Kind.STATE
                    ? "a new state name"
                    : "a new name in @StoredAs",
                current.getPath()));
  }

  /**
   * A removal cannot be told from a rename or a move, whose other half may be in another version.
   * So every version that lacks a recorded member has to name it.
   */
  private Optional<String> findRemoval(RecordedMember entry) {
    SchemaMember removed = entry.getMember();
    String path = removed.getPath();
    if (!hasDeclaredParent(path)) {
      return Optional.empty();
    }
    if (!entry.getRemoved() && isRequired(removed)) {
      return Optional.of(describeRequiredRemoval(removed));
    }
    if (replacedPaths.contains(path)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s was removed: to keep the data, %s; otherwise annotate a cell class with @Replaces(\"%s\")."
            .formatted(path, describeRenameRemedy(removed), path));
  }

  static String describeRequiredAddition(SchemaMember added) {
    if (added.getPath().endsWith(SchemaPaths.OUTCOME_SUFFIX)) {
      return MethodComparison.describeKindChange(
          getParentPath(added.getPath()), "now takes an outcome");
    }
    return "Stored values lack %s, and its type %s has no empty value: make it Optional."
        .formatted(added.getPath(), formatTypes(added));
  }

  static String describeRequiredRemoval(SchemaMember removed) {
    if (removed.getPath().endsWith(SchemaPaths.OUTCOME_SUFFIX)) {
      return MethodComparison.describeKindChange(
          getParentPath(removed.getPath()), "no longer takes an outcome");
    }
    return "%s was removed, and the previous version cannot read a value without it: if it was renamed, %s; otherwise first deploy a version in which it is Optional."
        .formatted(removed.getPath(), describeRenameRemedy(removed));
  }

  private static String describeRenameRemedy(SchemaMember removed) {
    String name = getName(removed.getPath()).replace("()", "");
    return switch (removed.getKind()) {
      case CELL_TYPE -> "keep @Cell(\"%s\")".formatted(name);
      case STATE -> "open it with its previous name, method and key type";
      default -> "annotate the renamed member with @StoredAs(\"%s\")".formatted(name);
    };
  }

  /** Returns whether values of the state or method {@code path} can be in the bucket. */
  boolean isStored(String path) {
    return !SchemaPaths.isInMethod(path) || isTriggerTarget(path);
  }

  /**
   * Returns the components that this version widens to {@code Optional}, or that a later one has
   * widened. Classes of one version that have always differed in that do not count.
   */
  Stream<String> listNonOptionalPaths() {
    return declared.values().stream()
        .filter(member -> recorded.containsKey(member.getPath()))
        .filter(member ->
            SchemaTypes.differInOptional(
                member.getTypesList(), getRecordedMember(member.getPath()).getTypesList()))
        .map(SchemaMember::getPath);
  }

  /** Returns the components of outcomes that either this version or a recorded one lacks. */
  Stream<String> listOmissibleOutcomePaths() {
    return Stream.concat(
            declared.values().stream()
                .filter(member ->
                    isAdded(member) && recorded.containsKey(getParentPath(member.getPath()))),
            recorded.values().stream()
                .map(RecordedMember::getMember)
                .filter(member ->
                    !declared.containsKey(member.getPath()) && hasDeclaredParent(member.getPath())))
        .filter(member -> member.getKind() == SchemaMember.Kind.RECORD_COMPONENT)
        .map(SchemaMember::getPath)
        .filter(path -> path.contains(SchemaPaths.OUTCOME_SUFFIX + "."));
  }

  /** An argument is stored only if an alarm or message can call its method. */
  boolean isRequired(SchemaMember member) {
    String path = member.getPath();
    return isInArgument(member)
        ? (member.getRequired() || SchemaTypes.lacksEmptyValue(member.getTypesList()))
            && isTriggerTarget(path.substring(0, path.indexOf("()") + 2))
        : member.getRequired();
  }

  private static boolean isRequiredInState(SchemaMember member) {
    return member.getRequired() && !isInArgument(member);
  }

  static boolean isInArgument(SchemaMember member) {
    return SchemaPaths.isInMethod(member.getPath());
  }

  private boolean isTriggerTarget(String path) {
    return declared.getOrDefault(path, SchemaMember.getDefaultInstance()).getTriggerTarget()
        || wasTriggerTarget(path);
  }

  /** Returns whether a recorded version can have stored work for the method {@code path}. */
  boolean wasTriggerTarget(String path) {
    return getRecordedMember(path).getTriggerTarget();
  }

  private SchemaMember getRecordedMember(String path) {
    return recorded.getOrDefault(path, RecordedMember.getDefaultInstance()).getMember();
  }

  private static String formatTypes(SchemaMember member) {
    return String.join(" or ", member.getTypesList());
  }
}
