package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.getCellType;
import static io.cellfleet.core.storage.schema.SchemaPaths.getKeyType;
import static io.cellfleet.core.storage.schema.SchemaPaths.getSimpleName;
import static io.cellfleet.core.storage.schema.SchemaPaths.getStateName;

import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.StoredClass;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Refuses a new state if it could be another name for a state that the scan does not find, whose
 * data it would not see. The scan cannot show that the version still opens the previous name, so
 * {@code @State} or {@code @Replaces} has to declare that. Immutable.
 */
record AddedStateCheck(List<StoredClass> recordedClasses, ApplicationSchema schema) {
  /** Describes each possible previous name of the unrecorded state of {@code added}. */
  List<String> listProblems(StoredClass added) {
    if (added.getOrigin() == StoredClass.Origin.INDIRECT_SCAN
        || SchemaPaths.isInMethod(added.getPath())) {
      return List.of();
    }
    Stream<String> undeclaredProblems =
        recordedClasses.stream()
            .filter(previous -> isUndeclared(previous) && maySucceed(previous, added))
            .map(previous -> describeUndeclaredState(previous, added));
    // Reflection may also have opened a state that the scan confirms.
    Stream<String> annotationProblems =
        ClassHistory.isUnscanned(added)
            ? listAnnotationProblems(added, StoredClass::getAnnotated)
            : listAnnotationProblems(added).stream();
    return Stream.concat(undeclaredProblems, annotationProblems).toList();
  }

  /**
   * Describes the annotated states for which {@code added} may be another name. An annotation stays
   * valid if only the name in the code changes, so it shows nothing unless the scan confirms it.
   */
  List<String> listAnnotationProblems(StoredClass added) {
    return listAnnotationProblems(
            added, previous -> schema.getUnconfirmedPathsList().contains(previous.getPath()))
        .toList();
  }

  private Stream<String> listAnnotationProblems(StoredClass added, Predicate<StoredClass> filter) {
    if (added.getAnnotated() || NameHistory.hasUnknownName(added)) {
      return Stream.empty();
    }
    return schema.getClassesList().stream()
        .filter(previous ->
            filter.test(previous) && isRecorded(previous) && maySucceed(previous, added))
        .map(previous -> describeAnnotatedState(previous, added));
  }

  private boolean isRecorded(StoredClass state) {
    return recordedClasses.stream().anyMatch(entry -> entry.getPath().equals(state.getPath()));
  }

  /** Returns the paths and patterns of the states whose names the scan or {@code @State} gives. */
  static Stream<String> listNamedPaths(ApplicationSchema schema) {
    return schema.getClassesList().stream()
        .filter(entry -> !ClassHistory.isUnscanned(entry) && !NameHistory.hasUnknownName(entry))
        .map(StoredClass::getPath);
  }

  /** Returns whether only another version is known to open the state of {@code recorded}. */
  private boolean isUndeclared(StoredClass recorded) {
    return ClassHistory.isUnscanned(recorded)
        && !hasRecordedNames(recorded)
        && recordedClasses.stream()
            .filter(entry -> entry.getPath().equals(recorded.getPath()))
            .noneMatch(entry -> entry.getAppVersion().equals(schema.getAppVersion()))
        && Stream.concat(listNamedPaths(schema), schema.getReplacedPathsList().stream())
            .noneMatch(path -> SchemaPaths.createMatcher(path).test(recorded.getPath()));
  }

  /** Returns whether {@code recorded} is a pattern for further names of a class that has some. */
  private boolean hasRecordedNames(StoredClass recorded) {
    return recorded.getPath().contains(SchemaPaths.WILDCARD)
        && recordedClasses.stream()
            .anyMatch(entry ->
                entry.getName().equals(recorded.getName())
                    && !entry.getPath().contains(SchemaPaths.WILDCARD)
                    && ClassHistory.isUnscanned(entry)
                    && SchemaPaths.replaceStateName(entry.getPath()).equals(recorded.getPath()));
  }

  private static boolean maySucceed(StoredClass previous, StoredClass added) {
    return getCellType(previous.getPath()).equals(getCellType(added.getPath()))
        && getKeyType(previous.getPath()).equals(getKeyType(added.getPath()))
        && (getSimpleName(previous).equals(getSimpleName(added))
            || new LayoutComparison(previous, added).listProblems().isEmpty());
  }

  private static String describeUndeclaredState(StoredClass previous, StoredClass added) {
    return "%s is new, and may be another name for %s, which only reflection opens: to keep the data, use the previous name. If this version opens both, annotate the cell class with %s%s, with * for a computed part of a name; to abandon the data, with @Replaces(\"%s\")."
        .formatted(
            added.getPath(),
            previous.getPath(),
            formatAnnotation(previous),
            ClassHistory.isUnscanned(added) ? " and " + formatAnnotation(added) : "",
            previous.getPath());
  }

  private static String describeAnnotatedState(StoredClass previous, StoredClass added) {
    return "%s is new, and may be another name for %s, which @State declares: to keep the data, use the declared name; otherwise annotate the cell class with %s."
        .formatted(added.getPath(), previous.getPath(), formatAnnotation(added));
  }

  static String formatAnnotation(StoredClass state) {
    return "@State(name = \"%s\", %stype = %s.class)"
        .formatted(
            getStateName(state.getPath()),
            getKeyType(state.getPath()).map("keyType = %s.class, "::formatted).orElse(""),
            getSimpleName(state));
  }
}
