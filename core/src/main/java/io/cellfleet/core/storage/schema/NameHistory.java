package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.createMatcher;

import com.google.common.collect.Iterables;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.OpenedName;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.StartedVersion;
import io.cellfleet.core.proto.StoredClass;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Protects the states whose class the scan finds, but whose name it cannot tell, as pure functions.
 *
 * <p>Invariant: such a name is recorded before it is opened, up to {@link #MAX_NAME_COUNT} for each
 * class. A later version that still computes names starts only if it declares the recorded ones,
 * and opens no undeclared name that could stand for a declared one.
 */
final class NameHistory {
  private static final int MAX_NAME_COUNT = 64;
  private static final int MAX_TOTAL_NAME_COUNT = 4_096;
  private static final int MAX_VERSION_COUNT = 1_000;

  private NameHistory() {}

  /**
   * Returns {@code recorded} with the version {@code schema}.
   *
   * @throws IncompatibleSchemaException if that version must not run
   */
  static RecordedSchema addVersion(
      RecordedSchema recorded, ApplicationSchema schema, boolean ranOnEarlierRelease) {
    if (hasStarted(recorded, schema)) {
      return recorded;
    }
    boolean unchecked =
        recorded.getStartedVersionsCount() == 0 || ranOnEarlierRelease || schema.getUnchecked();
    if (!unchecked) {
      checkProblems(listUndeclaredNames(recorded, schema));
      checkProblems(listUndeclaredUnscannedNames(recorded, schema));
    }
    StartedVersion version =
        StartedVersion.newBuilder()
            .setAppVersion(schema.getAppVersion())
            .setUnchecked(unchecked)
            .build();
    return recorded.toBuilder()
        .clearStartedVersions()
        .addStartedVersions(version)
        .addAllStartedVersions(
            Iterables.limit(recorded.getStartedVersionsList(), MAX_VERSION_COUNT - 1))
        .build();
  }

  /** Returns whether a node of this release has started with the label of {@code schema}. */
  static boolean hasStarted(RecordedSchema recorded, ApplicationSchema schema) {
    return findVersion(recorded, schema).isPresent();
  }

  /** Returns whether the scan has found the class of {@code opened}, and missed only its name. */
  static boolean isScannedClass(ApplicationSchema schema, StoredClass opened) {
    return schema.getClassesList().stream()
        .anyMatch(entry ->
            hasUnknownName(entry)
                && entry.getName().equals(opened.getName())
                && createMatcher(entry.getPath()).test(opened.getPath()));
  }

  /**
   * Returns {@code recorded} with the name of {@code opened}, unless its class has too many.
   *
   * @throws IncompatibleSchemaException if the state must not be opened
   */
  static RecordedSchema addName(
      RecordedSchema recorded, ApplicationSchema schema, StoredClass opened) {
    if (containsName(recorded, opened)) {
      return recorded;
    }
    if (checksNames(recorded, schema)) {
      checkProblems(listUndeclaredNames(recorded, schema));
      checkProblems(
          new AddedStateCheck(recorded.getClassesList(), schema).listAnnotationProblems(opened));
    }
    OpenedName name = createName(opened, schema.getAppVersion());
    Predicate<String> isSibling = createMatcher(SchemaPaths.replaceStateName(opened.getPath()));
    long siblingCount =
        recorded.getOpenedNamesList().stream()
            .filter(other ->
                other.getAppVersion().equals(name.getAppVersion())
                    && other.getClassName().equals(name.getClassName())
                    && isSibling.test(other.getPath()))
            .count();
    return siblingCount < MAX_NAME_COUNT && recorded.getOpenedNamesCount() < MAX_TOTAL_NAME_COUNT
        ? recorded.toBuilder().addOpenedNames(name).build()
        : recorded;
  }

  /** Returns whether the running version has to declare a name that could replace another. */
  static boolean checksNames(RecordedSchema recorded, ApplicationSchema schema) {
    return !schema.getUnchecked()
        && !findVersion(recorded, schema).map(StartedVersion::getUnchecked).orElse(false);
  }

  static boolean containsName(RecordedSchema recorded, StoredClass opened) {
    return recorded.getOpenedNamesList().stream()
        .anyMatch(name -> name.getPath().equals(opened.getPath()));
  }

  /** Returns whether {@code entry} stands for any state, since neither code nor user names it. */
  static boolean hasUnknownName(StoredClass entry) {
    return !entry.getAnnotated()
        && !ClassHistory.isUnscanned(entry)
        && SchemaPaths.isUnknownName(SchemaPaths.getStateName(entry.getPath()));
  }

  /** Matches each label but that of {@code schema} and those that first started after it. */
  static Predicate<String> createEarlierVersionMatcher(
      RecordedSchema recorded, ApplicationSchema schema) {
    Set<String> laterVersions =
        findVersion(recorded, schema).isEmpty()
            ? Set.of()
            : recorded.getStartedVersionsList().stream()
                .map(StartedVersion::getAppVersion)
                .takeWhile(version -> !version.equals(schema.getAppVersion()))
                .collect(Collectors.toSet());
    return version -> !version.equals(schema.getAppVersion()) && !laterVersions.contains(version);
  }

  /** Describes the names that earlier versions have opened, and that this one may have changed. */
  private static List<String> listUndeclaredNames(
      RecordedSchema recorded, ApplicationSchema schema) {
    // A rollback need not declare what the later versions have opened.
    Predicate<String> isEarlier = createEarlierVersionMatcher(recorded, schema);
    Predicate<String> mayCompute =
        createAnyMatcher(
            schema.getClassesList().stream()
                .filter(NameHistory::hasUnknownName)
                .map(StoredClass::getPath));
    Predicate<String> isDeclared = createDeclarationMatcher(schema);
    return recorded.getOpenedNamesList().stream()
        .filter(name ->
            isEarlier.test(name.getAppVersion())
                && mayCompute.test(name.getPath())
                && !isDeclared.test(name.getPath()))
        .map(NameHistory::describeUndeclaredName)
        .toList();
  }

  /**
   * Describes the states that only reflection opens, if they are too many to be recorded. Their
   * first opens then cannot show that a name is new.
   */
  private static List<String> listUndeclaredUnscannedNames(
      RecordedSchema recorded, ApplicationSchema schema) {
    List<StoredClass> unscanned =
        recorded.getClassesList().stream().filter(ClassHistory::isUnscanned).toList();
    Predicate<StoredClass> isPattern = entry -> entry.getPath().contains(SchemaPaths.WILDCARD);
    Predicate<String> exceedsLimit =
        createAnyMatcher(unscanned.stream().filter(isPattern).map(StoredClass::getPath));
    Predicate<String> isDeclared = createDeclarationMatcher(schema);
    Set<String> cellTypes = Set.copyOf(SchemaHistory.listCellTypes(schema.getMembersList()));
    return unscanned.stream()
        .filter(entry ->
            !isPattern.test(entry)
                && !entry.getAppVersion().isEmpty()
                && cellTypes.contains(SchemaPaths.getCellType(entry.getPath()))
                && exceedsLimit.test(entry.getPath())
                && !isDeclared.test(entry.getPath()))
        .map(entry -> describeUndeclaredName(createName(entry, entry.getAppVersion())))
        .toList();
  }

  private static Predicate<String> createDeclarationMatcher(ApplicationSchema schema) {
    // A pattern for all names in @Replaces is about the scanned classes.
    return createAnyMatcher(
        Stream.concat(
            AddedStateCheck.listNamedPaths(schema),
            schema.getReplacedPathsList().stream()
                .filter(path -> !SchemaPaths.isUnknownName(SchemaPaths.getStateName(path)))));
  }

  private static OpenedName createName(StoredClass opened, String appVersion) {
    return OpenedName.newBuilder()
        .setPath(opened.getPath())
        .setClassName(opened.getName())
        .setAppVersion(appVersion)
        .build();
  }

  private static String describeUndeclaredName(OpenedName name) {
    return "Version %s has opened %s, and the scan cannot tell whether this version still uses that name: to keep the data, annotate the cell class with %s, with * for a computed part of the name; otherwise with @Replaces(\"%s\")."
        .formatted(
            name.getAppVersion(),
            name.getPath(),
            AddedStateCheck.formatAnnotation(
                StoredClass.newBuilder()
                    .setPath(name.getPath())
                    .setName(name.getClassName())
                    .build()),
            name.getPath());
  }

  private static Predicate<String> createAnyMatcher(Stream<String> patterns) {
    List<Predicate<String>> matchers = patterns.map(SchemaPaths::createMatcher).toList();
    return path -> matchers.stream().anyMatch(matcher -> matcher.test(path));
  }

  private static Optional<StartedVersion> findVersion(
      RecordedSchema recorded, ApplicationSchema schema) {
    return recorded.getStartedVersionsList().stream()
        .filter(version -> version.getAppVersion().equals(schema.getAppVersion()))
        .findFirst();
  }

  static void checkProblems(List<String> problems) {
    if (!problems.isEmpty()) {
      // One annotation usually declares all the names that one format has produced.
      throw new IncompatibleSchemaException(problems.stream().limit(10).toList());
    }
  }
}
