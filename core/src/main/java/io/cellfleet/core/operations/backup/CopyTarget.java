package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The prefix that one backup writes. For an incremental backup it may hold an earlier copy, whose
 * immutable files need not be copied again.
 *
 * <p>Invariant: the prefix is marked as incomplete unless it holds one whole copy. An earlier copy
 * stays whole until {@link #beginReplacement}. Each replacement expects an ETag from before that
 * step, so a paused backup cannot change the copy of one that has taken over. The event loop owns
 * each instance.
 */
final class CopyTarget {
  private static final Priority PRIORITY = Priority.OWNERSHIP;

  /** The replaceable objects of a copy, besides its ownership records. */
  private static final Map<String, Parser<? extends MessageLite>> PARSERS =
      ImmutableMap.of(
          SchemaStore.KEY, RecordedSchema.parser(),
          SettingsStore.KEY, FleetSettings.parser(),
          RestoreRecordStore.KEY, RestoreRecord.parser());

  private final TaskScope scope;
  private final Bucket bucket;
  private final RestoreGuard restoreGuard;
  private final CopyMark mark;
  private final String sourceName;

  /** The layers and key files in the prefix that have their key in the source too, or once had. */
  private final Set<String> fileKeys = new LinkedHashSet<>();

  /** The replaceable objects of the earlier copy that this backup has not replaced. */
  private final Map<String, String> earlierEtags = new LinkedHashMap<>();

  private boolean holdsEarlierCopy;

  /**
   * @param sourceName identifies the fleet of an incremental backup, and is otherwise empty
   * @param sourceFleetId distinguishes fleets with the same name, and may be empty
   */
  CopyTarget(Backup backup, String sourceName, String sourceFleetId) {
    this.scope = backup.scope();
    this.bucket = backup.target();
    this.restoreGuard = new RestoreGuard(backup);
    this.mark = new CopyMark(scope, bucket, sourceName, sourceFleetId);
    this.sourceName = sourceName;
  }

  /** Takes the prefix over from a backup that no longer runs, and checks what it holds. */
  CompletableFuture<Void> open() {
    return bucket
        .containsPrefix("", PRIORITY)
        .thenCompose(occupied -> {
          if (!occupied) {
            return mark.createMark().thenCompose(_ -> writeRetiredLease());
          }
          checkCondition(
              !sourceName.isEmpty(), "The target prefix contains objects, expected an empty one");
          return openEarlierCopy();
        });
  }

  /** Returns whether the prefix has a file with {@code key}, which may be damaged. */
  boolean hasFile(String key) {
    return fileKeys.contains(key);
  }

  /** Returns whether the copy must have the content of the file {@code key} under another key. */
  boolean mayBeDeleted(String key) {
    return mark.mayBeDeleted(key);
  }

  void addFile(String key) {
    fileKeys.add(key);
  }

  /**
   * Fails if the operator has deleted the copy, or another backup has taken it over, or a node has
   * started on the earlier copy, or a restore may be reading that. Call before the first {@link
   * #writeObject}.
   *
   * @param records all ownership records of the new copy
   */
  CompletableFuture<Void> beginReplacement(Collection<OwnershipRecord> records) {
    Set<String> requiredKeys = listRequiredKeys(records);
    List<String> deletedKeys =
        Stream.concat(
                fileKeys.stream(),
                earlierEtags.keySet().stream().filter(OwnershipStore::isRecordKey))
            .filter(key -> !requiredKeys.contains(key))
            .toList();
    if (!holdsEarlierCopy) {
      // No later run takes over a copy that is not incremental.
      return sourceName.isEmpty()
          ? mark.checkMark()
          : mark.beginReplacement(requiredKeys, deletedKeys);
    }
    boolean wasComplete = mark.isCopyComplete();
    // A node or a restore first announces itself and then reads the mark, and this method checks
    // for them again after it has written the mark. So at least one side notices the other.
    return checkUnused()
        .thenCompose(_ -> wasComplete ? checkNoRestore() : completedFuture(null))
        .thenCompose(_ -> mark.beginReplacement(requiredKeys, deletedKeys))
        .thenCompose(_ -> checkUnused())
        .thenCompose(_ ->
            wasComplete
                ? checkNoRestore()
                    .exceptionallyCompose(failure ->
                        mark.markComplete()
                            .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
                : completedFuture(null));
  }

  /** Writes an object of the copy whose key another backup, or a node, could also write. */
  <T extends MessageLite> CompletableFuture<Void> writeObject(
      String key, T value, Parser<T> parser) {
    return bucket
        .compareAndSet(key, earlierEtags.remove(key), value, parser, PRIORITY)
        .thenAccept(result ->
            checkCondition(
                result instanceof CasResult.Applied<T>,
                "Another process has written key=%s in the target prefix".formatted(key)));
  }

  /**
   * Deletes the files that {@code records}, as passed to {@link #beginReplacement}, do not list.
   */
  CompletableFuture<Void> deleteUnlistedFiles(Collection<OwnershipRecord> records) {
    Set<String> unlisted = new LinkedHashSet<>(fileKeys);
    for (OwnershipRecord record : records) {
      record.getLayersList().forEach(layer -> unlisted.remove(layer.getKey()));
      KeyCopier.listFiles(record.getKeys().getRunsList())
          .forEach(file -> unlisted.remove(file.getKey()));
    }
    fileKeys.removeAll(unlisted);
    return bucket.deleteKeys(List.copyOf(unlisted));
  }

  /** Deletes what remains of the earlier copy, and removes the mark. */
  CompletableFuture<Void> completeCopy() {
    return bucket
        .deleteKeys(List.copyOf(earlierEtags.keySet()))
        .thenCompose(_ -> mark.markComplete());
  }

  /** Ends a backup that has failed. Never fails. */
  CompletableFuture<Void> abandonCopy() {
    return mark.releaseMark();
  }

  private Set<String> listRequiredKeys(Collection<OwnershipRecord> records) {
    Set<String> keys = new LinkedHashSet<>();
    for (OwnershipRecord record : records) {
      keys.add(OwnershipStore.getKey(ShardId.of(record)));
      record.getLayersList().forEach(layer -> keys.add(layer.getKey()));
      KeyCopier.listFiles(record.getKeys().getRunsList()).forEach(file -> keys.add(file.getKey()));
    }
    return keys;
  }

  private CompletableFuture<Void> checkNoRestore() {
    return Futures.discardResult(restoreGuard.readEndedRecord());
  }

  private CompletableFuture<Void> openEarlierCopy() {
    holdsEarlierCopy = true;
    return mark.readEarlierMark()
        .thenCompose(_ -> checkUnused())
        .thenCompose(_ -> mark.acquireMark())
        .thenCompose(_ -> bucket.listKeys("", "", PRIORITY))
        .thenCompose(keys ->
            Futures.runAll(keys, this::recordEarlierObject)
                .thenCompose(_ ->
                    keys.stream().anyMatch(LeaseStore::isLeaseKey)
                        ? completedFuture(null)
                        : writeRetiredLease()));
  }

  private CompletableFuture<Void> recordEarlierObject(String key) {
    if (LeaseStore.isLeaseKey(key)) {
      return Futures.discardResult(bucket.read(key, Lease.parser(), PRIORITY));
    }
    if (LayerKeys.startsInShard(key, ShardId.ROOT)
        || KeyFileFormat.parseExpirySeconds(key).isPresent()) {
      fileKeys.add(key);
    }
    Parser<? extends MessageLite> parser =
        OwnershipStore.isRecordKey(key) ? OwnershipRecord.parser() : PARSERS.get(key);
    return parser == null
        ? completedFuture(null)
        : bucket
            .read(key, parser, PRIORITY)
            .thenAccept(stored -> earlierEtags.put(key, stored.etag()));
  }

  /** A copy has one lease, and each node that starts on it adds another. */
  private CompletableFuture<Void> checkUnused() {
    return bucket
        .listFirstKeys(LeaseStore.getKey(""), 2, PRIORITY)
        .thenAccept(leases ->
            checkCondition(
                leases.size() <= 1,
                "A node has started on the target prefix, so it is no longer a backup"));
  }

  /**
   * In a bucket that has a lease, every release treats a missing root ownership record as damage
   * instead of creating a new fleet. The root is written last, so a partial copy never opens as an
   * empty fleet.
   */
  private CompletableFuture<Void> writeRetiredLease() {
    Lease lease =
        Lease.newBuilder()
            .setIncarnation(scope.generateId())
            .setNodeId(CopyIdentity.NODE_ID)
            .setState(LeaseState.RETIRED)
            .build();
    String key = LeaseStore.getKey(lease.getIncarnation());
    return bucket.createUnique(key, Frames.encode(key, lease), PRIORITY);
  }

  static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw new BackupException(message);
    }
  }
}
