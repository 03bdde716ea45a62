package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.getSimpleName;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.proto.StoredClass;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Matches the classes of an application version with the recorded ones. Immutable.
 *
 * <p>A recorded class is succeeded by the declared class of its state that has its name, or else by
 * those that have its simple name. Without either, it may have been renamed to any of them, so it
 * is compared with all.
 *
 * <p>Two layouts are compatible if either may replace the other, because versions record theirs in
 * any order: in a rollback, and at the first open of a state. A class may therefore lose members,
 * and has to declare that only once it also gains one.
 */
final class ClassComparison {
  private final ListMultimap<String, StoredClass> recordedByPath;
  private final ListMultimap<String, StoredClass> declaredByPath;
  private final List<String> replacedPaths;
  private final String appVersion;
  private final AddedStateCheck addedStateCheck;

  ClassComparison(List<StoredClass> recorded, ApplicationSchema schema) {
    replacedPaths = schema.getReplacedPathsList();
    appVersion = schema.getAppVersion();
    addedStateCheck = new AddedStateCheck(recorded, schema);
    recordedByPath = Multimaps.index(recorded, StoredClass::getPath);
    declaredByPath =
        Multimaps.index(
            schema.getClassesList().stream().map(this::addVersionFields).toList(),
            StoredClass::getPath);
  }

  private StoredClass addVersionFields(StoredClass declared) {
    return declared.toBuilder()
        .setAppVersion(ClassHistory.isUnscanned(declared) ? declared.getAppVersion() : appVersion)
        .addAllReplacedPaths(
            Stream.of(declared.getPath(), SchemaPaths.formatClassPath(declared))
                .flatMap(parent ->
                    replacedPaths.stream()
                        .filter(path -> path.startsWith(parent + "."))
                        .map(path -> path.substring(parent.length())))
                .toList())
        .build();
  }

  /** Returns the declared classes whose name, origin and layout are not recorded together. */
  List<StoredClass> listUnrecordedClasses() {
    return declaredByPath.values().stream()
        .filter(declared ->
            recordedByPath.get(declared.getPath()).stream()
                .noneMatch(recorded -> isRecordOf(recorded, declared)))
        .toList();
  }

  /**
   * Returns whether the version has a class with the name, origin and layout of {@code recorded}.
   */
  boolean isDeclared(StoredClass recorded) {
    return declaredByPath.get(recorded.getPath()).stream()
        .anyMatch(declared -> isRecordOf(recorded, declared));
  }

  private static boolean isRecordOf(StoredClass recorded, StoredClass declared) {
    return recorded.getName().equals(declared.getName())
        && recorded.getOrigin() == declared.getOrigin()
        && hasEqualLayout(recorded, declared);
  }

  /** Describes each conflict between {@code declared} and a class that it may succeed. */
  List<String> listProblems(StoredClass declared) {
    List<StoredClass> predecessors = listPredecessors(declared);
    List<StoredClass> namesakes = selectNamesakes(predecessors, declared);
    // The class is unchanged, or has been rolled back, or has only been renamed.
    if ((namesakes.isEmpty() ? predecessors : namesakes)
        .stream().anyMatch(recorded -> hasEqualLayout(recorded, declared))) {
      return List.of();
    }
    List<String> problems =
        predecessors.stream()
            .map(recorded -> relaxRequiredComponents(recorded, predecessors))
            .filter(recorded -> !mayReplace(declared, recorded))
            .flatMap(recorded -> new LayoutComparison(recorded, declared).listProblems().stream())
            .toList();
    return problems.isEmpty() && namesakes.isEmpty() ? listAdditionProblems(declared) : problems;
  }

  /**
   * Describes the members that an unscanned class of an earlier version has, and that no class of
   * this version declares. {@link SchemaComparison} finds those of scanned classes.
   */
  Stream<String> listUnscannedRemovals(StoredClass declared, Predicate<String> isEarlierVersion) {
    Set<String> declaredPaths =
        declaredByPath.get(declared.getPath()).stream()
            .flatMap(entry -> entry.getMembersList().stream())
            .map(SchemaMember::getPath)
            .collect(toSet());
    return listPredecessors(declared).stream()
        .filter(ClassHistory::isUnscanned)
        .filter(recorded -> isEarlierVersion.test(recorded.getAppVersion()))
        .flatMap(recorded -> new LayoutComparison(recorded, declared).listRemovals(declaredPaths));
  }

  /** A component that a layout in {@code predecessors} has made {@code Optional} may be removed. */
  private static StoredClass relaxRequiredComponents(
      StoredClass recorded, List<StoredClass> predecessors) {
    StoredClass.Builder relaxed = recorded.toBuilder();
    for (SchemaMember.Builder member : relaxed.getMembersBuilderList()) {
      if (predecessors.stream()
          .flatMap(other -> other.getMembersList().stream())
          .anyMatch(other ->
              other.getPath().equals(member.getPath())
                  && SchemaTypes.hasOptional(other.getTypesList()))) {
        member.clearRequired();
      }
    }
    return relaxed.build();
  }

  private List<String> listAdditionProblems(StoredClass added) {
    if (!recordedByPath.containsKey(added.getPath())) {
      return addedStateCheck.listProblems(added);
    }
    // One version opens its unscanned classes in any order, and none of them renames another.
    List<StoredClass> recorded =
        recordedByPath.get(added.getPath()).stream()
            .filter(entry -> !isReplaced(entry))
            .filter(entry ->
                !(ClassHistory.isUnscanned(added) && entry.getAppVersion().equals(appVersion)))
            .toList();
    return new AddedClassCheck(
            recorded,
            declaredByPath.get(added.getPath()),
            declared -> !selectNamesakes(recorded, declared).isEmpty())
        .listProblems(added);
  }

  /**
   * Returns the components that are {@code Optional} in exactly one of {@code declared} and a class
   * that it may succeed. {@link SchemaComparison} finds them if both classes were scanned.
   */
  Stream<String> listNonOptionalPaths(StoredClass declared) {
    return listPredecessors(declared).stream()
        .filter(
            recorded -> ClassHistory.isUnscanned(recorded) || ClassHistory.isUnscanned(declared))
        .flatMap(recorded -> new LayoutComparison(recorded, declared).listNonOptionalPaths());
  }

  private List<StoredClass> listPredecessors(StoredClass declared) {
    return recordedByPath.get(declared.getPath()).stream()
        .filter(recorded -> listSuccessors(recorded).contains(declared))
        .toList();
  }

  /**
   * Returns whether no later version has to be compared with {@code recorded}: its name is gone,
   * and either {@code @Replaces} names it or a declared class may replace it.
   */
  boolean isSuperseded(StoredClass recorded) {
    if (declaredByPath.get(recorded.getPath()).stream()
        .anyMatch(declared -> declared.getName().equals(recorded.getName()))) {
      return false;
    }
    // The successor of an unscanned class is unknown until it is opened.
    return isReplaced(recorded)
        || (recorded.getOrigin() != StoredClass.Origin.FIRST_OPEN
            && listSuccessors(recorded).stream()
                .anyMatch(declared -> mayReplace(recorded, declared)));
  }

  private List<StoredClass> listSuccessors(StoredClass recorded) {
    List<StoredClass> declared = declaredByPath.get(recorded.getPath());
    List<StoredClass> namesakes = selectNamesakes(declared, recorded);
    if (isReplaced(recorded)) {
      return namesakes.stream()
          .filter(other -> other.getName().equals(recorded.getName()))
          .toList();
    }
    return namesakes.isEmpty() ? declared : namesakes;
  }

  private boolean isReplaced(StoredClass recorded) {
    return replacedPaths.contains(SchemaPaths.formatClassPath(recorded));
  }

  /** Returns the {@code candidates} with the name of {@code named}, or else its simple name. */
  private static List<StoredClass> selectNamesakes(
      List<StoredClass> candidates, StoredClass named) {
    List<StoredClass> exact =
        candidates.stream().filter(other -> other.getName().equals(named.getName())).toList();
    return exact.isEmpty()
        ? candidates.stream()
            .filter(other -> getSimpleName(other).equals(getSimpleName(named)))
            .toList()
        : exact;
  }

  private static boolean mayReplace(StoredClass earlier, StoredClass later) {
    return new LayoutComparison(earlier, later).listProblems().isEmpty();
  }

  private static boolean hasEqualLayout(StoredClass first, StoredClass second) {
    return listLayout(first).equals(listLayout(second));
  }

  private static List<SchemaMember> listLayout(StoredClass storedClass) {
    return storedClass.getMembersList().stream()
        .map(member -> member.toBuilder().clearStoredAs().build())
        .toList();
  }
}
