package io.cellfleet.core.storage.schema;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.ClassRecorder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks and records the layout of each class with which a state or argument is read, as pure
 * functions. {@link SchemaHistory} does that for the stored data, which is the union of them.
 *
 * <p>Invariant: the recorded classes have at most {@link #MAX_CLASS_BYTES}; beyond that, the
 * layouts that have been unused the longest are dropped.
 */
public final class ClassHistory {
  static final int MAX_CLASS_BYTES = 3 << 19;

  /** Names that are computed per request would otherwise each cost a write of the schema. */
  static final int MAX_UNSCANNED_STATE_COUNT = 64;

  private ClassHistory() {}

  /**
   * Returns one entry per state and class name that was recorded at its first open, and that the
   * scan of {@code schema} has not found. If the version has a class of that name, the caller adds
   * its layout to {@code schema}, so that it is checked before the node serves a request.
   */
  public static List<StoredClass> listUnscannedClasses(
      RecordedSchema recorded, ApplicationSchema schema) {
    Set<StoredClass> scanned =
        schema.getClassesList().stream().map(ClassHistory::clearLayout).collect(toSet());
    return recorded.getClassesList().stream()
        .filter(ClassHistory::isUnscanned)
        .map(ClassHistory::clearLayout)
        .distinct()
        .filter(entry ->
            !scanned.contains(entry)
                && !schema.getReplacedPathsList().contains(SchemaPaths.formatClassPath(entry)))
        .toList();
  }

  /**
   * Returns the paths of the members that {@code schema} abandons: directly, through a class that
   * lacks them, or with a recorded class that has them.
   */
  public static Set<String> listAbandonedPaths(RecordedSchema recorded, ApplicationSchema schema) {
    Set<String> replaced = Set.copyOf(schema.getReplacedPathsList());
    Set<String> paths = new HashSet<>(replaced);
    for (StoredClass entry : Iterables.concat(recorded.getClassesList(), schema.getClassesList())) {
      String classPath = SchemaPaths.formatClassPath(entry);
      if (replaced.contains(classPath)) {
        entry.getMembersList().forEach(member -> paths.add(entry.getPath() + member.getPath()));
      }
      replaced.stream()
          .filter(path -> path.startsWith(classPath + "."))
          .forEach(path -> paths.add(entry.getPath() + path.substring(classPath.length())));
    }
    return paths;
  }

  /**
   * Returns the path of the states that {@link #addOpenedClasses} has accepted with {@code opened}.
   * It is one of {@link SchemaPaths#listGeneralizations}: a pattern if further names are not
   * recorded.
   */
  public static String getAcceptedPath(AcceptedSchema accepted, StoredClass opened) {
    return isScannedClass(accepted.declared(), opened.getPath(), opened.getName())
        ? NameHistory.getAcceptedPath(accepted.recorded(), accepted.declared(), opened)
        : limitStateCount(accepted.recorded(), opened).getPath();
  }

  /** Returns whether the scan has found the class of the state {@code path}, but not its name. */
  public static boolean isScannedClass(ApplicationSchema schema, String path, String className) {
    return schema.getClassesList().stream()
        .anyMatch(entry ->
            entry.getName().equals(className)
                && NameHistory.hasUnknownName(entry)
                && SchemaPaths.createMatcher(entry.getPath()).test(path));
  }

  /**
   * Returns {@code opened}, with a wildcard for its state's name if that is new and its cell type
   * already has {@link #MAX_UNSCANNED_STATE_COUNT} unscanned states.
   */
  private static StoredClass limitStateCount(RecordedSchema recorded, StoredClass opened) {
    String cellType = SchemaPaths.getCellType(opened.getPath());
    long stateCount =
        recorded.getClassesList().stream()
            .filter(ClassHistory::isUnscanned)
            .map(StoredClass::getPath)
            .filter(path -> SchemaPaths.getCellType(path).equals(cellType))
            .distinct()
            .count();
    return stateCount < MAX_UNSCANNED_STATE_COUNT
            || recorded.getClassesList().stream()
                .anyMatch(entry -> entry.getPath().equals(opened.getPath()))
        ? opened
        : opened.toBuilder().setPath(SchemaPaths.replaceStateName(opened.getPath())).build();
  }

  /**
   * Adds the classes {@code opened}, which the scan has missed, to both schemas. If it has missed
   * only a name, that is recorded. A refused class does not affect the others.
   *
   * @param schema that of the running version, with its {@link #listUnscannedClasses}
   */
  public static ClassRecorder.Result addOpenedClasses(
      RecordedSchema recorded, ApplicationSchema schema, List<StoredClass> opened) {
    var accepted = new AcceptedSchema(schema, recorded);
    Map<StoredClass, String> refusals = new HashMap<>();
    for (StoredClass entry : opened) {
      try {
        accepted = addOpenedClass(accepted.recorded(), accepted.declared(), entry);
      } catch (IncompatibleSchemaException refusal) {
        refusals.put(entry, String.valueOf(refusal.getMessage()));
      }
    }
    return new ClassRecorder.Result(accepted, refusals);
  }

  private static AcceptedSchema addOpenedClass(
      RecordedSchema recorded, ApplicationSchema schema, StoredClass opened) {
    if (isScannedClass(schema, opened.getPath(), opened.getName())) {
      return new AcceptedSchema(schema, NameHistory.addName(recorded, schema, opened));
    }
    StoredClass limited = limitStateCount(recorded, opened);
    if (!limited.equals(opened) && NameHistory.checksNames(recorded, schema)) {
      NameHistory.checkProblems(
          new AddedStateCheck(recorded.getClassesList(), schema).listAnnotationProblems(opened));
    }
    Predicate<StoredClass> isOpened = entry -> clearLayout(entry).equals(clearLayout(limited));
    ApplicationSchema declared =
        schema.getClassesList().stream().anyMatch(isOpened)
            ? schema
            : schema.toBuilder()
                .addClasses(limited.toBuilder().setAppVersion(schema.getAppVersion()))
                .build();
    var comparison = new ClassComparison(recorded.getClassesList(), declared);
    List<StoredClass> added = comparison.listUnrecordedClasses().stream().filter(isOpened).toList();
    if (!schema.getUnchecked()) {
      checkClasses(recorded, schema, comparison, added);
    }
    return new AcceptedSchema(
        declared, addClasses(recorded, comparison, added, recorded.getClassesList()));
  }

  /**
   * Returns {@code recorded} with the classes of {@code schema}.
   *
   * @param hasRun whether the fingerprint of the version's members was recorded before
   * @param isStored whether values of the state or argument with this path are stored
   * @throws IncompatibleSchemaException if that version must not run
   */
  static RecordedSchema addVersion(
      RecordedSchema recorded,
      ApplicationSchema schema,
      boolean hasRun,
      Predicate<String> isStored) {
    long fingerprint = SchemaHistory.computeFingerprint(schema);
    long classFingerprint = computeClassFingerprint(schema);
    boolean newClasses = !recorded.getClassFingerprintsList().contains(classFingerprint);
    // If the members' fingerprint is recorded without classes, an earlier cellfleet release
    // accepted this version, so its classes are not checked. That applies only to the first version
    // with this fingerprint, because a later one may have other classes.
    boolean ranOnEarlierRelease =
        hasRun && !recorded.getFingerprintsWithClassesList().contains(fingerprint);
    var comparison = new ClassComparison(recorded.getClassesList(), schema);
    List<StoredClass> added =
        comparison.listUnrecordedClasses().stream()
            .filter(entry -> isStored.test(entry.getPath()))
            .toList();
    if (!ranOnEarlierRelease && !schema.getUnchecked()) {
      checkClasses(
          recorded,
          schema,
          comparison,
          added.stream().filter(entry -> newClasses || isUnscanned(entry)).toList());
    }
    if (!newClasses && added.isEmpty()) {
      return recorded;
    }
    // Drop superseded classes only if newClasses is true. A version that has run before may be
    // restarting during the deploy of a later version, whose classes are still in use.
    List<StoredClass> retained =
        recorded.getClassesList().stream()
            .filter(entry -> !(newClasses && comparison.isSuperseded(entry)))
            .sorted(Comparator.comparing(entry -> !comparison.isDeclared(entry)))
            .toList();
    return addClasses(recorded, comparison, added, retained).toBuilder()
        .clearClassFingerprints()
        .addAllClassFingerprints(
            SchemaHistory.prependFingerprint(classFingerprint, recorded.getClassFingerprintsList()))
        .clearFingerprintsWithClasses()
        .addAllFingerprintsWithClasses(
            SchemaHistory.prependFingerprint(
                fingerprint, recorded.getFingerprintsWithClassesList()))
        .build();
  }

  private static RecordedSchema addClasses(
      RecordedSchema recorded,
      ClassComparison comparison,
      List<StoredClass> added,
      List<StoredClass> retained) {
    return SchemaHistory.addNonOptionalPaths(
        setClasses(recorded, Iterables.concat(added, retained)),
        added.stream().flatMap(comparison::listNonOptionalPaths).toList());
  }

  /** Returns {@code recorded} with as many of the first {@code classes} as fit. */
  static RecordedSchema setClasses(RecordedSchema recorded, Iterable<StoredClass> classes) {
    return recorded.toBuilder()
        .clearClasses()
        .addAllClasses(SchemaHistory.limitSize(classes, MAX_CLASS_BYTES))
        .build();
  }

  static boolean isUnscanned(StoredClass entry) {
    return entry.getOrigin() == StoredClass.Origin.FIRST_OPEN;
  }

  private static void checkClasses(
      RecordedSchema recorded,
      ApplicationSchema schema,
      ClassComparison comparison,
      List<StoredClass> declared) {
    Predicate<String> isEarlierVersion =
        recorded.getStartedVersionsCount() > 0 && NameHistory.checksNames(recorded, schema)
            ? NameHistory.createEarlierVersionMatcher(recorded, schema)
            : _ -> false;
    List<String> problems =
        declared.stream()
            .flatMap(entry ->
                Stream.concat(
                    comparison.listProblems(entry).stream(),
                    comparison.listUnscannedRemovals(entry, isEarlierVersion)))
            .distinct()
            .toList();
    if (!problems.isEmpty()) {
      throw new IncompatibleSchemaException(problems);
    }
  }

  /** Identifies a version by its members and its scanned classes. */
  private static long computeClassFingerprint(ApplicationSchema schema) {
    ApplicationSchema scanned =
        ApplicationSchema.newBuilder()
            .addAllClasses(Iterables.filter(schema.getClassesList(), entry -> !isUnscanned(entry)))
            .build();
    return Hashing.sha256()
        .newHasher()
        .putLong(SchemaHistory.computeFingerprint(schema))
        .putBytes(scanned.toByteArray())
        .hash()
        .asLong();
  }

  private static StoredClass clearLayout(StoredClass entry) {
    return StoredClass.newBuilder().setPath(entry.getPath()).setName(entry.getName()).build();
  }
}
