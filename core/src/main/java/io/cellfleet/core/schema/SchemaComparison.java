package io.cellfleet.core.schema;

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
    List<SchemaMember> added = declared.values().stream().filter(this::isAdded).toList();
    List<String> problems = new ArrayList<>();
    for (RecordedMember entry : recorded.values()) {
      String path = entry.getMember().getPath();
      if (replacedPaths.contains(path)) {
        continue;
      }
      SchemaMember current = declared.get(path);
      if (current != null) {
        findTypeChange(entry.getMember(), current).ifPresent(problems::add);
      } else if (!entry.getRemoved() && hasDeclaredParent(path)) {
        findRename(entry.getMember(), added).ifPresent(problems::add);
      }
    }
    for (SchemaMember member : added) {
      if (member.getRequired() && recorded.containsKey(getParentPath(member.getPath()))) {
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
   *     restarted during the deploy of a later one, whose members are still in use
   */
  Stream<RecordedMember> mergeMembers(boolean recordsRemovals) {
    return Stream.concat(
        declared.values().stream().map(this::mergeMember),
        Maps.filterKeys(recorded, path -> !declared.containsKey(path)).values().stream()
            // The members below a removed one stay as they are, to be compared if it returns.
            .map(entry ->
                recordsRemovals && hasDeclaredParent(entry.getMember().getPath())
                    ? entry.toBuilder().setRemoved(true).build()
                    : entry));
  }

  private RecordedMember mergeMember(SchemaMember member) {
    SchemaMember previous =
        recorded.getOrDefault(member.getPath(), RecordedMember.getDefaultInstance()).getMember();
    List<String> types = SchemaTypes.mergeTypes(previous.getTypesList(), member.getTypesList());
    return RecordedMember.newBuilder()
        .setMember(member.toBuilder().clearTypes().addAllTypes(types))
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

  private static Optional<String> findRename(SchemaMember removed, List<SchemaMember> added) {
    List<String> successors =
        added.stream()
            .filter(member -> member.getKind() == removed.getKind())
            .map(SchemaMember::getPath)
            .filter(path -> isPossibleRename(removed.getPath(), path))
            .toList();
    if (successors.isEmpty()) {
      return Optional.empty();
    }
    String name = getName(removed.getPath()).replace("()", "");
    String remedy =
        switch (removed.getKind()) {
          case CELL_TYPE -> "keep @Cell(\"%s\")".formatted(name);
          case STATE -> "open it with its previous name, method and key type";
          default -> "annotate the renamed member with @StoredAs(\"%s\")".formatted(name);
        };
    return Optional.of(
        "%s was removed and %s added, which looks like a rename: to keep the data, %s; otherwise annotate the cell class with @Replaces(\"%s\")."
            .formatted(
                removed.getPath(), String.join(", ", successors), remedy, removed.getPath()));
  }

  /** Matches siblings, and a name that has moved within one cell type's state or one argument. */
  private static boolean isPossibleRename(String removedPath, String addedPath) {
    return getParentPath(removedPath).equals(getParentPath(addedPath))
        || (getName(removedPath).equals(getName(addedPath))
            && getScopePath(removedPath).equals(getScopePath(addedPath)));
  }

  /** Returns the path of the enclosing method if there is one, or else of the cell type. */
  private static String getScopePath(String path) {
    return path.contains("()") ? path.substring(0, path.indexOf("()")) : path.split("\\.", 2)[0];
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
