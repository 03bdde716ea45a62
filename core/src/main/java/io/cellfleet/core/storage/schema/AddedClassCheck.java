package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.getName;
import static io.cellfleet.core.storage.schema.SchemaPaths.getParentPath;
import static io.cellfleet.core.storage.schema.SchemaPaths.getSimpleName;

import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Refuses a class that is added to a state if it could be a copy of a recorded class with a renamed
 * component, which it would read as empty. Such a class introduces a component, and lacks a
 * recorded one of that type. Immutable.
 */
final class AddedClassCheck {
  private final List<SchemaMember> recordedComponents;
  private final List<StoredClass> declaredClasses;
  private final Predicate<StoredClass> hasRecordedName;

  /**
   * Takes the classes of one state.
   *
   * @param hasRecordedName whether a declared class is compared with its own earlier layouts
   */
  AddedClassCheck(
      List<StoredClass> recordedClasses,
      List<StoredClass> declaredClasses,
      Predicate<StoredClass> hasRecordedName) {
    recordedComponents =
        recordedClasses.stream()
            .filter(entry -> entry.getOrigin() != StoredClass.Origin.INDIRECT_SCAN)
            .flatMap(AddedClassCheck::listComponents)
            .toList();
    this.declaredClasses = declaredClasses;
    this.hasRecordedName = hasRecordedName;
  }

  /** Describes each component of {@code added} that may have been renamed, and the remedies. */
  List<String> listProblems(StoredClass added) {
    // An INDIRECT_SCAN class may belong to another cell type.
    if (added.getOrigin() == StoredClass.Origin.INDIRECT_SCAN) {
      return List.of();
    }
    return listComponents(added)
        .filter(component -> !containsPath(recordedComponents, component))
        .filter(
            component -> declaredClasses.stream().noneMatch(other -> isAddedBy(other, component)))
        .flatMap(component ->
            listPreviousNames(added, component)
                .map(previous -> describeProblem(added, component, previous)))
        .toList();
  }

  /** Returns whether {@code declared} shows that {@code component} is no rename. */
  private boolean isAddedBy(StoredClass declared, SchemaMember component) {
    return containsPath(declared.getMembersList(), component)
        && (hasRecordedName.test(declared)
            || listPreviousNames(declared, component).findAny().isEmpty());
  }

  /**
   * Returns the recorded components that {@code declared} may have renamed to {@code component}.
   */
  private Stream<SchemaMember> listPreviousNames(StoredClass declared, SchemaMember component) {
    return recordedComponents.stream()
        .filter(previous ->
            getParentPath(previous.getPath()).equals(getParentPath(component.getPath()))
                && SchemaTypes.isCompatible(previous.getTypesList(), component.getTypesList())
                && !containsPath(declared.getMembersList(), previous)
                && !declared.getReplacedPathsList().contains(previous.getPath()));
  }

  private static String describeProblem(
      StoredClass added, SchemaMember component, SchemaMember previous) {
    String previousName = getName(previous.getPath());
    return "%s is new in the added class %s, which lacks %s: if that was renamed, annotate the new component with @StoredAs(\"%s\"); otherwise annotate a cell class with @Replaces(\"%s\")."
        .formatted(
            added.getPath() + component.getPath(),
            getSimpleName(added),
            previousName,
            previousName,
            SchemaPaths.formatClassPath(added) + previous.getPath());
  }

  private static Stream<SchemaMember> listComponents(StoredClass storedClass) {
    return storedClass.getMembersList().stream()
        .filter(member -> member.getKind() == SchemaMember.Kind.RECORD_COMPONENT);
  }

  private static boolean containsPath(List<SchemaMember> members, SchemaMember member) {
    return members.stream().anyMatch(other -> other.getPath().equals(member.getPath()));
  }
}
