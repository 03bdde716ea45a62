package io.cellfleet.core.storage.schema;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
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
    if (schema.getSerializedSize() > MAX_SCHEMA_BYTES) {
      throw new IllegalArgumentException(
          "The application's stored schema has %d bytes, expected at most %d"
              .formatted(schema.getSerializedSize(), MAX_SCHEMA_BYTES));
    }
    var comparison = new SchemaComparison(recorded, schema);
    long fingerprint = computeFingerprint(schema);
    boolean fingerprintRecorded = recorded.getFingerprintsList().contains(fingerprint);
    boolean newVersion = isNewVersion(recorded, schema);
    if (newVersion) {
      List<String> problems = comparison.listProblems();
      if (!problems.isEmpty()) {
        throw new IncompatibleSchemaException(problems);
      }
    }
    List<RecordedMember> members = comparison.mergeMembers(newVersion).toList();
    if (fingerprintRecorded
        && clearTriggerTargets(recorded.getMembersList())
            .containsAll(clearTriggerTargets(members))) {
      // Versions that start together would otherwise take turns at reordering the members.
      return recorded;
    }
    // With its partial fingerprint, the version also starts on a node of commit 83c3b02.
    List<Long> partial =
        schema.hasPartialFingerprint() ? List.of(schema.getPartialFingerprint()) : List.of();
    RecordedSchema.Builder result =
        recorded.toBuilder()
            .clearMembers()
            .clearFingerprints()
            .addAllFingerprints(
                prependFingerprints(
                    Iterables.concat(List.of(fingerprint), partial),
                    recorded.getFingerprintsList()))
            .clearPartialFingerprints()
            .addAllPartialFingerprints(
                prependFingerprints(partial, recorded.getPartialFingerprintsList()));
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
   * Returns whether commit 83c3b02 has accepted the version. A partial fingerprint counts only for
   * the first version that has it, since a later one may differ in the members that it omits.
   */
  private static boolean isPartiallyRecorded(RecordedSchema recorded, ApplicationSchema schema) {
    return schema.hasPartialFingerprint()
        && recorded.getFingerprintsList().contains(schema.getPartialFingerprint())
        && !recorded.getPartialFingerprintsList().contains(schema.getPartialFingerprint());
  }

  /** A recorded version writes nothing, even if the release that recorded it lacked this flag. */
  private static Set<RecordedMember> clearTriggerTargets(List<RecordedMember> members) {
    return members.stream()
        .map(entry ->
            entry.toBuilder().setMember(entry.getMember().toBuilder().clearTriggerTarget()).build())
        .collect(toSet());
  }

  private static Iterable<Long> prependFingerprints(Iterable<Long> added, List<Long> recorded) {
    return Iterables.limit(
        ImmutableSet.copyOf(Iterables.concat(added, recorded)), MAX_FINGERPRINT_COUNT);
  }

  /** Returns the names of the cell types among {@code members}. */
  public static List<String> listCellTypes(List<SchemaMember> members) {
    return members.stream()
        .filter(member -> member.getKind() == SchemaMember.Kind.CELL_TYPE)
        .map(SchemaMember::getPath)
        .toList();
  }

  /** The example types, which a node without an application serves, could misread its cells. */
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

  /** Identifies a version by its members, as every release does, so it omits later fields. */
  public static long computeFingerprint(ApplicationSchema schema) {
    ApplicationSchema.Builder hashed = ApplicationSchema.newBuilder();
    for (SchemaMember member : schema.getMembersList()) {
      hashed.addMembers(member.toBuilder().clearTriggerTarget().clearClassCount());
    }
    return Hashing.sha256().hashBytes(hashed.build().toByteArray()).asLong();
  }
}
