package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.reader.BucketReader.OwnerLog;
import io.cellfleet.core.storage.reader.BucketReader.UnresolvedLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Determines a consistent cut: a state of each shard, such that senders and receivers agree on
 * every message.
 *
 * <p>Shards are read at different times, but only messages relate one cell to another. Invariant:
 * no step of a message is logged between the first read and the last. An incarnation guarantees
 * that by confirming the pause, or by having started during it. {@link UnconfirmedNodes} checks it
 * for any other.
 */
final class CutReader {
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(7);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final TaskScope scope;
  private final BucketReader reader;
  private final BackupRequester requester;

  CutReader(TaskScope scope, BucketReader reader, BackupRequester requester) {
    this.scope = scope;
    this.reader = reader;
    this.requester = requester;
  }

  /** Writes nothing to a bucket whose shards are all released, such as another backup. */
  CompletableFuture<List<ShardImage>> readCut() {
    return readMemberLeases()
        .thenCompose(leases ->
            leases.stream().allMatch(CutReader::isRetired)
                ? readReleasedShards()
                : completedFuture(Optional.<List<ShardImage>>empty()))
        .thenCompose(
            cut -> cut.map(CompletableFuture::completedFuture).orElseGet(this::readWithPause));
  }

  private CompletableFuture<Optional<List<ShardImage>>> readReleasedShards() {
    return readLeaves()
        .thenCompose(first ->
            readLeaves()
                .thenApply(second ->
                    first.equals(second)
                            && second.stream()
                                .allMatch(leaf -> ShardOwner.of(leaf) instanceof ShardOwner.None)
                        ? Optional.of(buildImages(second, List.of()))
                        : Optional.empty()));
  }

  /**
   * Reads the cut while messages are paused. It first announces the backup without a pause, so that
   * all nodes switch to their short poll interval, which keeps the pause short.
   */
  private CompletableFuture<List<ShardImage>> readWithPause() {
    return requester
        .announceBackup()
        .thenCompose(this::awaitConfirmations)
        .thenCompose(_ -> requester.startStep(/* messagesPaused= */ true))
        .thenCompose(
            stepId -> awaitConfirmations(stepId).thenCompose(leases -> readShards(leases, stepId)))
        .thenCompose(cut -> requester.startStep(/* messagesPaused= */ false).thenApply(_ -> cut));
  }

  /** Returns the lease of each member, once it confirms {@code stepId} or the timeout elapses. */
  private CompletableFuture<List<Lease>> awaitConfirmations(long stepId) {
    long startNanos = scope.readNanos();
    return reader
        .listIncarnations()
        .thenCompose(incarnations ->
            Futures.mapAll(
                incarnations, incarnation -> awaitConfirmation(incarnation, stepId, startNanos)));
  }

  private CompletableFuture<Lease> awaitConfirmation(
      String incarnation, long stepId, long startNanos) {
    return reader
        .readLease(incarnation)
        .thenCompose(lease ->
            lease.getBackupStepId() == stepId
                    || LeaseStore.hasFinalRecords(lease)
                    || scope.hasElapsed(startNanos, CONFIRMATION_TIMEOUT)
                ? completedFuture(lease)
                : scope
                    .sleep(POLL_INTERVAL)
                    .thenCompose(_ -> awaitConfirmation(incarnation, stepId, startNanos)));
  }

  /**
   * The leases are read again, because a step that a node logged before it confirmed may commit in
   * a log that the node named later, and cause a step on a node that had not yet confirmed.
   */
  private CompletableFuture<List<ShardImage>> readShards(List<Lease> members, long stepId) {
    List<Lease> unconfirmed =
        members.stream()
            .filter(lease -> lease.getBackupStepId() != stepId && !isRetired(lease))
            .toList();
    return UnconfirmedNodes.readBaseline(reader, unconfirmed, this::readLeaves)
        .thenCompose(baseline ->
            Futures.mapAll(members, member -> reader.readLease(member.getIncarnation()))
                .thenCompose(reader::readUnresolvedLogs)
                .thenCompose(logs ->
                    readLeaves()
                        .thenCompose(leaves ->
                            CompletableFuture.allOf(
                                    baseline.checkUnchanged(reader, leaves),
                                    checkNewMembers(members, leaves))
                                .thenCompose(
                                    _ -> scope.compute(() -> buildImages(leaves, logs))))));
  }

  /**
   * Checks the incarnations that the backup has not waited for. One of protocol revision 0 ignores
   * the request when it starts. One without a marker may have acknowledged writes before the
   * backup.
   */
  private CompletableFuture<Void> checkNewMembers(
      List<Lease> members, List<OwnershipRecord> leaves) {
    return reader
        .listIncarnations()
        .thenCompose(listed -> {
          Set<String> others = new TreeSet<>(listed);
          leaves.forEach(leaf -> others.addAll(OwnershipStore.listLogOwners(leaf)));
          members.forEach(member -> others.remove(member.getIncarnation()));
          return Futures.runAll(
              others,
              incarnation ->
                  reader
                      .readLease(incarnation)
                      .thenAccept(lease -> {
                        if (!isRetired(lease) && !listed.contains(incarnation)) {
                          throw new CorruptObjectException(
                              LeaseStore.getMarkerKey(incarnation), "is missing");
                        }
                        if (listed.contains(incarnation) && lease.getProtocolRevision() == 0) {
                          throw UnconfirmedNodes.createException(lease);
                        }
                      }));
        });
  }

  /** An owner without a log here has retired, or has only writes that the cut need not hold. */
  private static List<ShardImage> buildImages(
      List<OwnershipRecord> leaves, List<UnresolvedLog> logs) {
    Map<String, UnresolvedLog> logsByOwner =
        Maps.uniqueIndex(logs, log -> log.lease().getIncarnation());
    return leaves.stream()
        .map(leaf -> {
          OwnerLog logged =
              OwnershipStore.listLogOwners(leaf).stream()
                  .flatMap(owner -> Stream.ofNullable(logsByOwner.get(owner)))
                  .map(OwnerLog::of)
                  .reduce(OwnerLog.EMPTY, OwnerLog::addRecords);
          return ShardImage.of(leaf, logged.selectLaterChanges(leaf));
        })
        .toList();
  }

  private CompletableFuture<List<Lease>> readMemberLeases() {
    return reader
        .listIncarnations()
        .thenCompose(incarnations -> Futures.mapAll(incarnations, reader::readLease));
  }

  private CompletableFuture<List<OwnershipRecord>> readLeaves() {
    return reader.listShards().thenCompose(listed -> readLeaves(ShardId.ROOT, Set.copyOf(listed)));
  }

  private CompletableFuture<List<OwnershipRecord>> readLeaves(ShardId shard, Set<ShardId> listed) {
    Supplier<CompletableFuture<List<OwnershipRecord>>> readChildren =
        () -> Futures.flatMapAll(shard.getChildren(), child -> readLeaves(child, listed));
    if (shard.isSplittable() && listed.containsAll(shard.getChildren())) {
      return readChildren.get();
    }
    return reader
        .readRecord(shard)
        .thenCompose(record ->
            switch (record.getSplitState()) {
              case SPLIT_COMPLETE -> readChildren.get();
              case SPLIT_PENDING -> completedFuture(record.getChildrenList());
              case LEAF, NEW_LEAF, UNRECOGNIZED -> completedFuture(List.of(record));
            });
  }

  private static boolean isRetired(Lease lease) {
    return lease.getState() == LeaseState.RETIRED;
  }
}
