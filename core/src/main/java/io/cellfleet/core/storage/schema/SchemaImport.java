package io.cellfleet.core.storage.schema;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.RecordedMember;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Prepares a fleet for the cells of a backup. It checks the node's schema against the backup's, as
 * if the node started on the backup, and records the backup's members, classes and state names in
 * the fleet's bucket, so that later versions are checked against them too. So are the fleet's
 * earlier versions, unless they have run on the backup's fleet.
 */
public record SchemaImport(SchemaStore store, BooleanSupplier hasMixedAppVersions) {
  /** Omits the members and classes of the cell types that {@code typeFilter} does not accept. */
  public static RecordedSchema selectCellTypes(
      RecordedSchema backup, Predicate<String> typeFilter) {
    Predicate<String> pathFilter = path -> typeFilter.test(SchemaPaths.getCellType(path));
    return backup.toBuilder()
        .clearMembers()
        .addAllMembers(
            Iterables.filter(
                backup.getMembersList(), entry -> pathFilter.test(entry.getMember().getPath())))
        .clearClasses()
        .addAllClasses(
            Iterables.filter(backup.getClassesList(), entry -> pathFilter.test(entry.getPath())))
        .clearOpenedNames()
        .addAllOpenedNames(
            Iterables.filter(
                backup.getOpenedNamesList(), entry -> pathFilter.test(entry.getPath())))
        .clearMethods()
        .addAllMethods(
            Iterables.filter(backup.getMethodsList(), entry -> pathFilter.test(entry.getPath())))
        .build();
  }

  /** Fails with {@link IncompatibleSchemaException} if the cells must not be restored. */
  public CompletableFuture<Void> importSchema(RecordedSchema backup, boolean dryRun) {
    return store
        .findObject()
        .thenCompose(found -> {
          RecordedSchema recorded =
              found.map(Versioned::value).orElse(RecordedSchema.getDefaultInstance());
          return store
              .describeSchema(addClasses(recorded, backup))
              .thenApply(declared -> addBackup(recorded, backup, declared))
              .thenCompose(updated ->
                  dryRun || updated.equals(recorded)
                      ? completedFuture(true)
                      : store
                          .writeObject(updated, found.map(Versioned::etag).orElse(null))
                          .thenApply(CasResult.Applied.class::isInstance));
        })
        .thenCompose(done -> done ? completedFuture(null) : importSchema(backup, dryRun));
  }

  /** The backup's fingerprints are not added, since they were not checked against this fleet. */
  private RecordedSchema addBackup(
      RecordedSchema recorded, RecordedSchema backup, ApplicationSchema declared) {
    if (hasRunHere(recorded, backup)) {
      return recorded;
    }
    if (hasMixedAppVersions.getAsBoolean()) {
      throw new IncompatibleSchemaException(
          List.of(
              "The backup is of another fleet, and this fleet runs several versions: finish the deploy first."));
    }
    // Clear unchecked: --record-schema skips the check against this fleet's data only, not against
    // the backup's.
    RecordedSchema checked =
        SchemaHistory.addVersion(
            hasRemovedMember(backup, declared)
                ? retainFingerprints(backup, RecordedSchema.getDefaultInstance())
                : backup,
            declared.toBuilder().clearUnchecked().build());
    Set<String> declaredPaths = listPaths(declared);
    Map<String, RecordedMember> members = new LinkedHashMap<>();
    recorded.getMembersList().forEach(entry -> members.put(entry.getMember().getPath(), entry));
    for (RecordedMember entry : checked.getMembersList()) {
      members.merge(
          entry.getMember().getPath(),
          entry,
          (own, imported) -> addTypes(own, imported, declaredPaths));
    }
    RecordedSchema named = NameHistory.addBackup(recorded, backup, declared);
    return SchemaHistory.addNonOptionalPaths(
            MethodHistory.addBackup(
                addClasses(retainFingerprints(named, checked), checked), checked),
            checked.getNonOptionalPathsList())
        .toBuilder()
        .clearMembers()
        .addAllMembers(members.values())
        .build();
  }

  /**
   * Returns whether the backup's fleet has abandoned a member of {@code declared}, and so may have
   * moved its data. That the version has once run there then shows nothing.
   */
  private static boolean hasRemovedMember(RecordedSchema backup, ApplicationSchema declared) {
    Set<String> declaredPaths = listPaths(declared);
    return backup.getMembersList().stream()
        .anyMatch(
            entry -> entry.getRemoved() && declaredPaths.contains(entry.getMember().getPath()));
  }

  private static Set<String> listPaths(ApplicationSchema schema) {
    return Set.copyOf(Lists.transform(schema.getMembersList(), SchemaMember::getPath));
  }

  /** Returns {@code recorded}, in which only the versions of {@code other} count as accepted. */
  private static RecordedSchema retainFingerprints(RecordedSchema recorded, RecordedSchema other) {
    Set<Long> retained = ImmutableSet.copyOf(listFingerprints(other));
    Iterable<Long> revoked =
        Iterables.filter(
            Iterables.concat(listFingerprints(recorded), recorded.getRevokedFingerprintsList()),
            fingerprint -> !retained.contains(fingerprint));
    return recorded.toBuilder()
        .clearFingerprints()
        .addAllFingerprints(Iterables.filter(recorded.getFingerprintsList(), retained::contains))
        .clearClassFingerprints()
        .addAllClassFingerprints(
            Iterables.filter(recorded.getClassFingerprintsList(), retained::contains))
        .clearMethodFingerprints()
        .addAllMethodFingerprints(
            Iterables.filter(recorded.getMethodFingerprintsList(), retained::contains))
        .clearRevokedFingerprints()
        .addAllRevokedFingerprints(
            Iterables.limit(ImmutableSet.copyOf(revoked), SchemaHistory.MAX_FINGERPRINT_COUNT))
        .build();
  }

  private static Iterable<Long> listFingerprints(RecordedSchema recorded) {
    return Iterables.concat(
        recorded.getFingerprintsList(),
        recorded.getClassFingerprintsList(),
        recorded.getMethodFingerprintsList());
  }

  /**
   * Returns whether every version that wrote {@code backup} has run on this fleet, so that each
   * later one was checked against it.
   */
  private static boolean hasRunHere(RecordedSchema recorded, RecordedSchema backup) {
    return ImmutableSet.copyOf(
                Iterables.concat(listFingerprints(recorded), recorded.getRevokedFingerprintsList()))
            .containsAll(ImmutableSet.copyOf(listFingerprints(backup)))
        && Set.copyOf(recorded.getClassesList())
            .containsAll(
                backup.getClassesList().stream().filter(ClassHistory::isUnscanned).toList())
        && NameHistory.listMissingNames(recorded, backup).isEmpty();
  }

  private static RecordedSchema addClasses(RecordedSchema recorded, RecordedSchema imported) {
    return ClassHistory.setClasses(
        recorded,
        ImmutableSet.copyOf(
            Iterables.concat(recorded.getClassesList(), imported.getClassesList())));
  }

  private static RecordedMember addTypes(
      RecordedMember recorded, RecordedMember imported, Set<String> declaredPaths) {
    List<String> ownTypes = recorded.getMember().getTypesList();
    List<String> importedTypes = imported.getMember().getTypesList();
    List<String> types = SchemaTypes.mergeTypes(importedTypes, ownTypes);
    RecordedMember.Builder merged = recorded.toBuilder();
    if (!declaredPaths.contains(recorded.getMember().getPath())
        && !SchemaTypes.isCompatible(ownTypes, importedTypes)
        && !SchemaTypes.isCompatible(importedTypes, ownTypes)) {
      // The cells now have both types. A list of them would let a version declare either one.
      types = List.of(SchemaTypes.formatConflict(types));
      merged.setRemoved(true);
    }
    merged.getMemberBuilder().clearTypes().addAllTypes(types);
    return merged.build();
  }
}
