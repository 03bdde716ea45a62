package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BackupRequest;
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
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
  private final BackupRequestStore requests;
  private final String sourceName;

  /** The layers and key files in the prefix that have their key in the source too, or once had. */
  private final Set<String> fileKeys = new LinkedHashSet<>();

  /** The replaceable objects of the earlier copy that this backup has not replaced. */
  private final Map<String, String> earlierEtags = new LinkedHashMap<>();

  private String markEtag = "";
  private boolean holdsEarlierCopy;

  /**
   * @param sourceName identifies the fleet of an incremental backup, and is otherwise empty
   */
  CopyTarget(TaskScope scope, Bucket bucket, String sourceName) {
    this.scope = scope;
    this.bucket = bucket;
    this.requests = new BackupRequestStore(scope, bucket);
    this.sourceName = sourceName;
  }

  /** Takes the prefix over from any other backup, and checks what it holds. */
  CompletableFuture<Void> open() {
    return bucket
        .containsPrefix("", PRIORITY)
        .thenCompose(occupied -> {
          if (!occupied) {
            return writeMark(/* isIncomplete= */ true, null).thenCompose(_ -> writeRetiredLease());
          }
          checkCondition(
              !sourceName.isEmpty(), "The target prefix contains objects, expected an empty one");
          return requests.findRequest().thenCompose(this::openEarlierCopy);
        });
  }

  /** Copies {@code key} with {@code copier}, unless the prefix has that file. */
  CompletableFuture<Void> copyFile(String key, Supplier<CompletableFuture<Void>> copier) {
    return fileKeys.contains(key)
        ? completedFuture(null)
        : copier.get().thenRun(() -> fileKeys.add(key));
  }

  /**
   * Fails if the operator has deleted the copy, or another backup has taken it over, or a node has
   * started on the earlier copy. Call before the first {@link #writeObject}.
   */
  CompletableFuture<Void> beginReplacement() {
    return requests
        .findRequest()
        .thenCompose(found -> {
          checkCondition(
              found.isPresent() && found.get().etag().equals(markEtag),
              "The copy in the target prefix was deleted or replaced during this backup");
          return holdsEarlierCopy
              ? checkUnused()
                  .thenCompose(_ -> writeMark(/* isIncomplete= */ true, markEtag))
                  .thenCompose(_ -> checkUnused())
              : completedFuture(null);
        });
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
   * Deletes the files that {@code leaves} do not list. No later copy needs one of them, because an
   * ownership record never regains a file.
   */
  CompletableFuture<Void> deleteUnlistedFiles(List<OwnershipRecord> leaves) {
    Set<String> unlisted = new LinkedHashSet<>(fileKeys);
    for (OwnershipRecord leaf : leaves) {
      leaf.getLayersList().forEach(layer -> unlisted.remove(layer.getKey()));
      KeyCopier.listFiles(leaf.getKeys().getRunsList())
          .forEach(file -> unlisted.remove(file.getKey()));
    }
    fileKeys.removeAll(unlisted);
    return bucket.deleteKeys(List.copyOf(unlisted));
  }

  /** Deletes what remains of the earlier copy, and removes the mark. */
  CompletableFuture<Void> completeCopy() {
    return bucket
        .deleteKeys(List.copyOf(earlierEtags.keySet()))
        .thenCompose(_ -> writeMark(/* isIncomplete= */ false, markEtag));
  }

  private CompletableFuture<Void> openEarlierCopy(Optional<Versioned<BackupRequest>> found) {
    String earlierSource = found.map(mark -> mark.value().getIncrementalSource()).orElse("");
    checkCondition(
        !earlierSource.isEmpty(),
        "The target prefix contains objects, expected an empty one or an incremental backup");
    checkCondition(
        earlierSource.equals(sourceName),
        "The target prefix holds a backup of %s, expected one of %s"
            .formatted(earlierSource, sourceName));
    Versioned<BackupRequest> mark = found.orElseThrow();
    holdsEarlierCopy = true;
    return checkUnused()
        .thenCompose(_ -> writeMark(mark.value().getIncompleteCopy(), mark.etag()))
        .thenCompose(_ -> bucket.listKeys("", "", PRIORITY))
        .thenCompose(keys ->
            Futures.runAll(keys, this::recordEarlierObject)
                .thenCompose(_ ->
                    keys.stream().anyMatch(LeaseStore::isLeaseKey)
                        ? completedFuture(null)
                        : writeRetiredLease()));
  }

  private CompletableFuture<Void> recordEarlierObject(String key) {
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

  private CompletableFuture<Void> writeMark(boolean isIncomplete, @Nullable String expectedEtag) {
    return requests
        .writeRequest(
            BackupRequest.newBuilder()
                .setIncompleteCopy(isIncomplete)
                .setIncrementalSource(sourceName),
            expectedEtag)
        .thenAccept(result -> {
          checkCondition(
              result instanceof CasResult.Applied<BackupRequest>,
              "Another process writes to the target prefix");
          markEtag = result.current().etag();
        });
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
            .setNodeId("backup")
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
