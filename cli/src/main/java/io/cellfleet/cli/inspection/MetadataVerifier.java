package io.cellfleet.cli.inspection;

import io.cellfleet.core.operations.backup.BackupRequestStore;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.schema.MissingSchemaCheck;
import io.cellfleet.core.storage.schema.SchemaStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Verifies the objects that a scan of all cells and logs does not read. */
record MetadataVerifier(
    BucketConnection connection, Consumer<CorruptObjectException> damageHandler) {
  private static final int MAX_CONCURRENT_SEGMENTS = 8;

  /**
   * @param members the incarnations that had a marker after the owners were known
   * @param leases those of the members and owners
   * @param damagedKeys the result of the scan
   */
  void verifyObjects(Set<String> members, List<Lease> leases, Set<String> damagedKeys) {
    findDamage(() -> verifySchema(leases)).ifPresent(damageHandler);
    findDamage(() ->
            connection.callBucket(
                (scope, bucket) -> new BackupRequestStore(scope, bucket).findRequest()))
        .ifPresent(damageHandler);
    findDamage(connection::readRestoreRecord).ifPresent(damageHandler);
    findDamage(() -> connection.callBucket((_, bucket) -> new FleetIdStore(bucket).findId()))
        .ifPresent(damageHandler);
    leases.stream()
        .map(Lease::getIncarnation)
        .filter(incarnation -> !members.contains(incarnation))
        .forEach(owner -> findDamage(() -> verifyMarker(owner)).ifPresent(damageHandler));
    damagedKeys.stream()
        .filter(key -> key.startsWith("logs/"))
        .map(key -> key.substring(0, key.lastIndexOf('/') + 1))
        .distinct()
        .forEach(this::verifySegments);
  }

  /** A fleet without an application has a schema only for its cluster version. */
  static boolean hasRecordedMembers(BucketConnection connection) {
    return connection.findSchema().filter(schema -> schema.getMembersCount() > 0).isPresent();
  }

  private void verifySchema(List<Lease> leases) {
    if (!hasRecordedMembers(connection)
        && leases.stream().anyMatch(MissingSchemaCheck::impliesSchema)) {
      throw new CorruptObjectException(SchemaStore.KEY, "is missing");
    }
  }

  /** A marker exists from before its incarnation owns a shard until after it has retired. */
  private void verifyMarker(String owner) {
    if (!connection.callReader(BucketReader::listIncarnations).contains(owner)
        && connection.callReader(reader -> reader.readLease(owner)).getState()
            != LeaseState.RETIRED) {
      throw new CorruptObjectException(LeaseStore.getMarkerKey(owner), "is missing");
    }
  }

  /**
   * The read of a log ends at its first damaged segment, which may be the one that names the rest.
   */
  private void verifySegments(String logPrefix) {
    connection.callBucket((_, bucket) -> bucket.listKeys(logPrefix, "", Priority.RECOVERY)).stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_SEGMENTS,
                (String key) ->
                    findDamage(() ->
                        connection.callBucket(
                            (_, bucket) -> bucket.find(key, Segment.parser(), Priority.RECOVERY)))))
        .flatMap(Optional::stream)
        .forEach(damageHandler);
  }

  static Optional<CorruptObjectException> findDamage(Runnable read) {
    try {
      read.run();
      return Optional.empty();
    } catch (CorruptObjectException corruption) {
      return Optional.of(corruption);
    }
  }
}
