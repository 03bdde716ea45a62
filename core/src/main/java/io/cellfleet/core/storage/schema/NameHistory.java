package io.cellfleet.core.storage.schema;

import static io.cellfleet.core.storage.schema.SchemaPaths.createMatcher;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.OpenedName;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.StartedVersion;
import io.cellfleet.core.proto.StoredClass;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Protects the states whose class the scan finds, but whose name it cannot tell, as pure functions.
 *
 * <p>Invariant: such a name is recorded before it is opened, or else an overflow entry with its
 * pattern is. A later version that still computes names starts only if it declares the recorded
 * ones, and has no new name that could stand for a declared or an unrecorded one.
 */
final class NameHistory {
  /** For the names of one class and version that differ only in their digits. */
  private static final int MAX_FAMILY_NAME_COUNT = 16;

  private static final int MAX_CLASS_NAME_COUNT = 128;
  private static final int MAX_TOTAL_NAME_COUNT = 4_096;
  private static final int MAX_VERSION_COUNT = 1_000;

  /** Follows the path of an overflow entry in {@code @Replaces}. */
  private static final String UNRECORDED_SUFFIX = "<unrecorded>";

  private NameHistory() {}

  /**
   * Returns {@code recorded} with the version {@code schema}.
   *
   * @param earlierClasses the classes that were recorded before this start
   * @throws IncompatibleSchemaException if that version must not run
   */
  static RecordedSchema addVersion(
      RecordedSchema recorded,
      ApplicationSchema schema,
      boolean ranOnEarlierRelease,
      List<StoredClass> earlierClasses) {
    Optional<StartedVersion> started = findVersion(recorded, schema);
    if (started.isPresent()) {
      if (started.get().getRevoked() && !schema.getUnchecked()) {
        checkProblems(
            listUndeclaredNames(
                schema, recorded.getOpenedNamesList().stream().filter(OpenedName::getImported)));
      }
      int index = recorded.getStartedVersionsList().indexOf(started.get());
      return recorded.toBuilder()
          .setStartedVersions(index, started.get().toBuilder().clearRevoked())
          .build();
    }
    boolean unchecked =
        recorded.getStartedVersionsCount() == 0 || ranOnEarlierRelease || schema.getUnchecked();
    if (!unchecked) {
      checkProblems(listUndeclaredNames(recorded, schema));
      checkProblems(listUndeclaredUnscannedNames(recorded, schema));
      checkProblems(listOverflowProblems(recorded, schema, earlierClasses));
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

  /**
   * Returns {@code recorded} with the names of another fleet's {@code backup}. A label that has
   * started on both fleets counts as one version. All versions have to declare the other names.
   *
   * @throws IncompatibleSchemaException if the running version {@code schema} may not find them
   */
  static RecordedSchema addBackup(
      RecordedSchema recorded, RecordedSchema backup, ApplicationSchema schema) {
    Set<String> labels =
        Set.copyOf(
            Lists.transform(recorded.getStartedVersionsList(), StartedVersion::getAppVersion));
    List<OpenedName> added =
        listMissingNames(recorded, backup).stream()
            .map(name ->
                name.toBuilder()
                    .setImported(name.getImported() || !labels.contains(name.getAppVersion()))
                    .build())
            .toList();
    checkProblems(
        listUndeclaredNames(
            schema, added.stream().filter(createEarlierNameMatcher(recorded, schema))));
    RecordedSchema.Builder updated = recorded.toBuilder().addAllOpenedNames(added);
    if (added.stream().anyMatch(OpenedName::getImported)) {
      updated
          .getStartedVersionsBuilderList()
          .forEach(version ->
              version.setRevoked(!version.getAppVersion().equals(schema.getAppVersion())));
    }
    return updated.build();
  }

  /** Returns the names that were opened on the fleet of {@code backup}, but not on this one. */
  static List<OpenedName> listMissingNames(RecordedSchema recorded, RecordedSchema backup) {
    Set<String> paths =
        Set.copyOf(Lists.transform(recorded.getOpenedNamesList(), OpenedName::getPath));
    return backup.getOpenedNamesList().stream()
        .filter(name -> !paths.contains(name.getPath()))
        .toList();
  }

  /**
   * Returns {@code recorded} with the name of {@code opened}, or an overflow entry for it.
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
    String classPattern = SchemaPaths.replaceStateName(opened.getPath());
    String familyPattern = SchemaPaths.replaceDigits(opened.getPath());
    Predicate<String> isSibling = createMatcher(classPattern);
    List<String> siblings =
        recorded.getOpenedNamesList().stream()
            .filter(other ->
                other.getAppVersion().equals(name.getAppVersion())
                    && other.getClassName().equals(name.getClassName()))
            .map(OpenedName::getPath)
            .filter(isSibling)
            .toList();
    if (siblings.contains(familyPattern) || siblings.contains(classPattern)) {
      return recorded;
    }
    OpenedName.Builder added = name.toBuilder();
    if (siblings.size() >= MAX_CLASS_NAME_COUNT
        || recorded.getOpenedNamesCount() >= MAX_TOTAL_NAME_COUNT) {
      added.setOverflow(true).setPath(classPattern);
    } else if (siblings.stream()
            .map(SchemaPaths::replaceDigits)
            .filter(familyPattern::equals)
            .count()
        >= MAX_FAMILY_NAME_COUNT) {
      added.setOverflow(true).setPath(familyPattern);
    }
    return recorded.toBuilder().addOpenedNames(added).build();
  }

  /** Returns the path of the entry that {@link #addName} has added or found for {@code opened}. */
  static String getAcceptedPath(
      RecordedSchema recorded, ApplicationSchema schema, StoredClass opened) {
    if (containsName(recorded, opened)) {
      return opened.getPath();
    }
    OpenedName.Builder family =
        createName(opened, schema.getAppVersion()).toBuilder()
            .setOverflow(true)
            .setPath(SchemaPaths.replaceDigits(opened.getPath()));
    return recorded.getOpenedNamesList().contains(family.build())
        ? family.getPath()
        : SchemaPaths.replaceStateName(opened.getPath());
  }

  /** Returns whether the running version has to declare a name that could replace another. */
  static boolean checksNames(RecordedSchema recorded, ApplicationSchema schema) {
    return !schema.getUnchecked()
        && !findVersion(recorded, schema).map(StartedVersion::getUnchecked).orElse(false);
  }

  private static boolean containsName(RecordedSchema recorded, StoredClass opened) {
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

  /** A rollback need not declare what the later versions of this fleet have opened. */
  private static Predicate<OpenedName> createEarlierNameMatcher(
      RecordedSchema recorded, ApplicationSchema schema) {
    Predicate<String> isEarlier = createEarlierVersionMatcher(recorded, schema);
    return name -> name.getImported() || isEarlier.test(name.getAppVersion());
  }

  /** Describes the names that earlier versions have opened, and that this one may have changed. */
  private static List<String> listUndeclaredNames(
      RecordedSchema recorded, ApplicationSchema schema) {
    return listUndeclaredNames(
        schema,
        recorded.getOpenedNamesList().stream().filter(createEarlierNameMatcher(recorded, schema)));
  }

  /** Describes one of each family, so that the first of the problems show every format. */
  private static List<String> listUndeclaredNames(
      ApplicationSchema schema, Stream<OpenedName> names) {
    Map<String, String> problemsByFamily = new LinkedHashMap<>();
    selectUndeclaredNames(schema, names.filter(name -> !name.getOverflow()))
        .forEach(name ->
            problemsByFamily.computeIfAbsent(
                SchemaPaths.replaceDigits(name.getPath()), _ -> describeUndeclaredName(name)));
    return List.copyOf(problemsByFamily.values());
  }

  private static Stream<OpenedName> selectUndeclaredNames(
      ApplicationSchema schema, Stream<OpenedName> names) {
    Predicate<String> mayCompute =
        createAnyMatcher(
            schema.getClassesList().stream()
                .filter(NameHistory::hasUnknownName)
                .map(StoredClass::getPath));
    Predicate<String> isDeclared = createDeclarationMatcher(schema);
    return names.filter(
        name -> mayCompute.test(name.getPath()) && !isDeclared.test(name.getPath()));
  }

  /**
   * Describes the new declarations that match no recorded name, if the version does not declare the
   * pattern of an overflow entry. Each of them may rename the states of that entry.
   */
  private static List<String> listOverflowProblems(
      RecordedSchema recorded, ApplicationSchema schema, List<StoredClass> earlierClasses) {
    List<OpenedName> names = recorded.getOpenedNamesList();
    Set<String> earlierPaths = Set.copyOf(Lists.transform(earlierClasses, StoredClass::getPath));
    List<String> newPaths =
        schema.getClassesList().stream()
            .filter(entry -> entry.getAnnotated() && !earlierPaths.contains(entry.getPath()))
            .map(StoredClass::getPath)
            .filter(path -> names.stream().map(OpenedName::getPath).noneMatch(createMatcher(path)))
            .toList();
    return selectUndeclaredNames(schema, names.stream().filter(OpenedName::getOverflow))
        .filter(name -> !schema.getReplacedPathsList().contains(name.getPath() + UNRECORDED_SUFFIX))
        .flatMap(name ->
            newPaths.stream()
                .filter(createMatcher(SchemaPaths.replaceStateName(name.getPath())))
                .map(path ->
                    "%s is new, and may be another name for one of the states %s, of which version %s has opened too many to record: to keep the data, use the previous name. If no state was renamed, annotate a cell class with @Replaces(\"%s\"), which abandons no data."
                        .formatted(
                            path,
                            name.getPath(),
                            name.getAppVersion(),
                            name.getPath() + UNRECORDED_SUFFIX)))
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
