package io.cellfleet.core.storage.schema;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.MethodSignature;
import io.cellfleet.core.proto.RecordedSchema;
import java.util.List;
import java.util.Set;

/**
 * Checks and records the signatures of commands, handlers and tasks, as pure functions. They are no
 * members, so that all releases compute the same fingerprint for a version.
 *
 * <p>Invariant: the recorded signatures have at most {@link #MAX_METHOD_BYTES}; beyond that, those
 * that have been unused the longest are dropped.
 */
final class MethodHistory {
  private static final int MAX_METHOD_BYTES = 1 << 19;

  private MethodHistory() {}

  /**
   * Returns {@code recorded} with the methods of {@code schema}.
   *
   * @param ranOnEarlierRelease whether the version was accepted without its methods
   * @throws IncompatibleSchemaException if that version must not run
   */
  static RecordedSchema addVersion(
      RecordedSchema recorded,
      ApplicationSchema schema,
      boolean ranOnEarlierRelease,
      SchemaComparison members) {
    long fingerprint = SchemaHistory.computeFingerprint(schema);
    long methodFingerprint = computeMethodFingerprint(fingerprint, schema);
    boolean newMethods = !recorded.getMethodFingerprintsList().contains(methodFingerprint);
    boolean newVersion = newMethods && !ranOnEarlierRelease;
    var comparison = new MethodComparison(recorded, schema, members);
    if (newVersion && !schema.getUnchecked()) {
      List<String> problems = comparison.listProblems();
      if (!problems.isEmpty()) {
        throw new IncompatibleSchemaException(problems);
      }
    }
    RecordedSchema updated =
        addOutcomePaths(recorded, comparison.getOmissiblePaths(), comparison.getAbandonedPaths());
    List<MethodSignature> methods = comparison.mergeMethods(newVersion).toList();
    if (!newMethods && Set.copyOf(recorded.getMethodsList()).containsAll(methods)) {
      return updated;
    }
    return setMethods(updated, methods).toBuilder()
        .clearMethodFingerprints()
        .addAllMethodFingerprints(
            SchemaHistory.prependFingerprint(
                methodFingerprint, recorded.getMethodFingerprintsList()))
        .clearFingerprintsWithMethods()
        .addAllFingerprintsWithMethods(
            SchemaHistory.prependFingerprint(
                fingerprint, recorded.getFingerprintsWithMethodsList()))
        .build();
  }

  /**
   * Returns {@code recorded} with what the pending work of a backup requires.
   *
   * @param imported the backup's schema, to which the running version has been added
   */
  static RecordedSchema addBackup(RecordedSchema recorded, RecordedSchema imported) {
    var comparison =
        new MethodComparison(
            imported,
            ApplicationSchema.newBuilder().addAllMethods(recorded.getMethodsList()).build(),
            new SchemaComparison(imported, ApplicationSchema.getDefaultInstance()));
    return addOutcomePaths(
        setMethods(recorded, comparison.mergeMethods(/* dropsHandlers= */ false).toList()),
        imported.getOmissibleOutcomePathsList(),
        imported.getAbandonedOutcomePathsList());
  }

  private static RecordedSchema addOutcomePaths(
      RecordedSchema recorded, Iterable<String> omissiblePaths, Iterable<String> abandonedPaths) {
    return recorded.toBuilder()
        .clearOmissibleOutcomePaths()
        .addAllOmissibleOutcomePaths(
            ImmutableSortedSet.copyOf(
                Iterables.concat(recorded.getOmissibleOutcomePathsList(), omissiblePaths)))
        .clearAbandonedOutcomePaths()
        .addAllAbandonedOutcomePaths(
            ImmutableSortedSet.copyOf(
                Iterables.concat(recorded.getAbandonedOutcomePathsList(), abandonedPaths)))
        .build();
  }

  /** Returns {@code recorded} with as many of the first {@code methods} as fit. */
  private static RecordedSchema setMethods(RecordedSchema recorded, List<MethodSignature> methods) {
    return recorded.toBuilder()
        .clearMethods()
        .addAllMethods(SchemaHistory.limitSize(methods, MAX_METHOD_BYTES))
        .build();
  }

  private static long computeMethodFingerprint(long fingerprint, ApplicationSchema schema) {
    return Hashing.sha256()
        .newHasher()
        .putLong(fingerprint)
        .putBytes(
            ApplicationSchema.newBuilder()
                .addAllMethods(schema.getMethodsList())
                .build()
                .toByteArray())
        .hash()
        .asLong();
  }
}
