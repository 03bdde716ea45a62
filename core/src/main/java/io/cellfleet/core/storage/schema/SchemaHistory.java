package io.cellfleet.core.storage.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Decides whether an application version may run on a bucket, as a pure function.
 *
 * <p>Invariant: a removed member keeps its recorded type, because its data may remain. The result
 * has at most {@link #MAX_RECORDED_BYTES}; beyond that, the members that have been unused the
 * longest are dropped.
 */
public final class SchemaHistory {
  static final int MAX_RECORDED_BYTES = 4 << 20;
  static final int MAX_FINGERPRINT_COUNT = 10_000;
  private static final int MAX_SCHEMA_BYTES = MAX_RECORDED_BYTES / 2;

  private SchemaHistory() {}

  /**
   * Returns {@code recorded} with the version {@code schema} added.
   *
   * @throws IncompatibleSchemaException if that version must not run
   */
  public static RecordedSchema addVersion(RecordedSchema recorded, ApplicationSchema schema) {
    if (schema.getMembersCount() == 0) {
      checkNothingRecorded(recorded);
      return recorded;
    }
    checkSize(schema);
    var comparison = new SchemaComparison(recorded, schema);
    boolean newVersion = isNewVersion(recorded, schema);
    if (newVersion && !schema.getUnchecked()) {
      List<String> problems = comparison.listProblems();
      if (!problems.isEmpty()) {
        throw new IncompatibleSchemaException(problems);
      }
    }
    // Only the first version with these members counts, because a later one may differ otherwise.
    boolean ranOnEarlierRelease =
        !newVersion
            && !recorded.getFingerprintsWithMethodsList().contains(computeFingerprint(schema));
    RecordedSchema updated =
        MethodHistory.addVersion(recorded, schema, ranOnEarlierRelease, comparison);
    updated =
        ClassHistory.addVersion(updated, schema, /* hasRun= */ !newVersion, comparison::isStored);
    updated =
        NameHistory.addVersion(updated, schema, ranOnEarlierRelease, recorded.getClassesList());
    return addMembers(
        addNonOptionalPaths(updated, comparison.listNonOptionalPaths().toList()),
        schema,
        comparison.mergeMembers(newVersion).toList());
  }

  private static void checkSize(ApplicationSchema schema) {
    int memberBytes = schema.toBuilder().clearClasses().clearMethods().build().getSerializedSize();
    checkArgument(
        memberBytes <= MAX_SCHEMA_BYTES,
        "The application's stored schema has %s bytes, expected at most %s",
        memberBytes,
        MAX_SCHEMA_BYTES);
  }

  static RecordedSchema addNonOptionalPaths(RecordedSchema recorded, List<String> paths) {
    return recorded.toBuilder()
        .clearNonOptionalPaths()
        .addAllNonOptionalPaths(
            ImmutableSortedSet.copyOf(Iterables.concat(recorded.getNonOptionalPathsList(), paths)))
        .build();
  }

  private static RecordedSchema addMembers(
      RecordedSchema recorded, ApplicationSchema schema, List<RecordedMember> members) {
    long fingerprint = computeFingerprint(schema);
    if (recorded.getFingerprintsList().contains(fingerprint)
        && Set.copyOf(recorded.getMembersList()).containsAll(members)) {
      // Versions that start together would otherwise take turns at reordering the members.
      return recorded;
    }
    RecordedSchema.Builder result =
        recorded.toBuilder()
            .clearMembers()
            .clearFingerprints()
            .addAllFingerprints(prependFingerprint(fingerprint, recorded.getFingerprintsList()));
    if (schema.hasPartialFingerprint()) {
      result
          .clearPartialFingerprints()
          .addAllPartialFingerprints(
              prependFingerprint(
                  schema.getPartialFingerprint(), recorded.getPartialFingerprintsList()));
    }
    int byteCount = result.build().getSerializedSize();
    for (RecordedMember member : members) {
      byteCount +=
          CodedOutputStream.computeMessageSize(RecordedSchema.MEMBERS_FIELD_NUMBER, member);
      if (byteCount > MAX_RECORDED_BYTES) {
        break;
      }
      result.addMembers(member);
    }
    return result.build();
  }

  static boolean isNewVersion(RecordedSchema recorded, ApplicationSchema schema) {
    return !recorded.getFingerprintsList().contains(computeFingerprint(schema))
        && !isPartiallyRecorded(recorded, schema);
  }

  /**
   * Returns whether release 0.2.0 has accepted the version. A partial fingerprint counts only for
   * the first version that has it, since a later one may differ in the members that it omits.
   */
  private static boolean isPartiallyRecorded(RecordedSchema recorded, ApplicationSchema schema) {
    return schema.hasPartialFingerprint()
        && recorded.getFingerprintsList().contains(schema.getPartialFingerprint())
        && !recorded.getPartialFingerprintsList().contains(schema.getPartialFingerprint());
  }

  /** Returns as many of the first {@code entries} as fit in {@code maxBytes}. */
  static <T extends MessageLite> List<T> limitSize(Iterable<T> entries, int maxBytes) {
    List<T> retained = new ArrayList<>();
    int byteCount = 0;
    for (T entry : entries) {
      byteCount += entry.getSerializedSize();
      if (byteCount > maxBytes) {
        break;
      }
      retained.add(entry);
    }
    return retained;
  }

  static Iterable<Long> prependFingerprint(long added, List<Long> recorded) {
    return Iterables.limit(
        ImmutableSet.copyOf(Iterables.concat(List.of(added), recorded)), MAX_FINGERPRINT_COUNT);
  }

  /** Returns the names of the cell types among {@code members}. */
  public static List<String> listCellTypes(List<SchemaMember> members) {
    return members.stream()
        .filter(member -> member.getKind() == SchemaMember.Kind.CELL_TYPE)
        .map(SchemaMember::getPath)
        .toList();
  }

  /**
   * Refuses a node without an application if {@code recorded} has cell types. Such a node serves
   * the example types, which could misread the stored cells.
   */
  private static void checkNothingRecorded(RecordedSchema recorded) {
    List<String> cellTypes =
        listCellTypes(recorded.getMembersList().stream().map(RecordedMember::getMember).toList());
    if (!cellTypes.isEmpty()) {
      throw new IncompatibleSchemaException(
          List.of(
              "The bucket has the cell types %s, and this node has no application: set --app, or use another bucket or data directory."
                  .formatted(cellTypes)));
    }
  }

  /**
   * Hashes the members of {@code schema}. It omits {@code trigger_target}, which earlier releases
   * lack, so that all releases compute the same fingerprint.
   */
  public static long computeFingerprint(ApplicationSchema schema) {
    ApplicationSchema.Builder hashed = ApplicationSchema.newBuilder();
    for (SchemaMember member : schema.getMembersList()) {
      hashed.addMembers(member.toBuilder().clearTriggerTarget());
    }
    return Hashing.sha256().hashBytes(hashed.build().toByteArray()).asLong();
  }
}
