package io.cellfleet.core.storage.schema;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the members of an application version with the recorded ones. Immutable. */
final class SchemaComparison {
  private final Map<String, RecordedMember> recorded;
  private final Map<String, SchemaMember> declared;
  private final List<String> replacedPaths;

  SchemaComparison(RecordedSchema recordedSchema, ApplicationSchema schema) {
    recorded =
        Maps.uniqueIndex(recordedSchema.getMembersList(), entry -> entry.getMember().getPath());
    declared = Maps.uniqueIndex(schema.getMembersList(), SchemaMember::getPath);
    replacedPaths = schema.getReplacedPathsList();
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
        if (!entry.getRemoved()) {
          findRenameInOneClass(entry.getMember(), current).ifPresent(problems::add);
        }
      }
    }
    for (SchemaMember member : declared.values()) {
      if (isAdded(member)
          && isRequired(member)
          && recorded.containsKey(getParentPath(member.getPath()))) {
        problems.add(
            "Stored values lack %s, and its type %s has no empty value: make it Optional."
                .formatted(member.getPath(), formatTypes(member)));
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

  private static Optional<String> findTypeChange(SchemaMember previous, SchemaMember current) {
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
   * The members of a state are the union of those of its classes, so a path stays if only one class
   * renames it. Then fewer classes have it, more lack it, and its parent has a new member. Adding
   * or removing a whole class changes only one of the two counts.
   */
  private Optional<String> findRenameInOneClass(SchemaMember previous, SchemaMember current) {
    if (current.getClassCount() == 0 || current.getClassCount() >= previous.getClassCount()) {
      return Optional.empty();
    }
    String path = current.getPath();
    String parentPath = getParentPath(path);
    RecordedMember previousParent = recorded.get(parentPath);
    SchemaMember currentParent = declared.get(parentPath);
    if (current.getKind() == SchemaMember.Kind.STATE
        || previousParent == null
        || currentParent == null
        || currentParent.getClassCount() - current.getClassCount()
            <= previousParent.getMember().getClassCount() - previous.getClassCount()) {
      return Optional.empty();
    }
    return declared.values().stream()
        .filter(member -> isAdded(member) && getParentPath(member.getPath()).equals(parentPath))
        .findFirst()
        .map(added ->
            "%s was removed from one of the classes that open its state, and %s was added: to keep the data, annotate the renamed member with @StoredAs(\"%s\"); otherwise finish the deploy of the removal before that of the addition."
                .formatted(path, added.getPath(), getName(path)));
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
    String name = getName(path).replace("()", "");
    String renameRemedy =
        switch (removed.getKind()) {
          case CELL_TYPE -> "keep @Cell(\"%s\")".formatted(name);
          case STATE -> "open it with its previous name, method and key type";
          default -> "annotate the renamed member with @StoredAs(\"%s\")".formatted(name);
        };
    if (!entry.getRemoved() && isRequired(removed)) {
      return Optional.of(
          "%s was removed, and the previous version cannot read a value without it: if it was renamed, %s; otherwise first deploy a version in which it is Optional."
              .formatted(path, renameRemedy));
    }
    if (replacedPaths.contains(path)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s was removed: to keep the data, %s; otherwise annotate a cell class with @Replaces(\"%s\")."
            .formatted(path, renameRemedy, path));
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

  private static boolean isInArgument(SchemaMember member) {
    return member.getPath().contains("()");
  }

  private boolean isTriggerTarget(String path) {
    return declared.getOrDefault(path, SchemaMember.getDefaultInstance()).getTriggerTarget()
        || recorded
            .getOrDefault(path, RecordedMember.getDefaultInstance())
            .getMember()
            .getTriggerTarget();
  }

  private static String getParentPath(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('.')));
  }

  private static String getName(String path) {
    return path.substring(path.lastIndexOf('.') + 1);
  }

  private static String formatTypes(SchemaMember member) {
    return String.join(" or ", member.getTypesList());
  }
}
