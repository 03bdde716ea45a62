package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.history.ArchiveRelease;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.LogSealer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the fleet now and then, to find incarnations that this node has missed and to delete the
 * objects of those that have ended.
 *
 * <p>Invariant: an incarnation's objects are deleted only once its lease is retired, and a
 * recovered lease is retired only once no shard with one of its recovered records still names it,
 * as its owner or successor. A delayed handoff may name it later, but under a generation for which
 * it has no records. Neither happens before the history has all of the incarnation's changes.
 */
final class IncarnationSweeper {
  private static final Logger logger = LoggerFactory.getLogger(IncarnationSweeper.class);

  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(20);
  private static final Priority PRIORITY = Priority.GARBAGE_COLLECTION;

  private final Bucket bucket;
  private final LeaseStore leases;
  private final LayerStore layers;
  private final OwnershipStore ownership;
  private final Membership membership;
  private final RouteTable routes;
  private final ArchiveRelease archives;

  IncarnationSweeper(
      Bucket bucket,
      LeaseStore leases,
      LayerStore layers,
      OwnershipStore ownership,
      Membership membership,
      RouteTable routes,
      ArchiveRelease archives) {
    this.bucket = bucket;
    this.leases = leases;
    this.layers = layers;
    this.ownership = ownership;
    this.membership = membership;
    this.routes = routes;
    this.archives = archives;
  }

  void startTimers(TaskScope scope) {
    var oneAtATime = new WeightedSemaphore(1);
    scope.repeatSequentially(
        () -> membership.scaleInterval(SWEEP_INTERVAL),
        () ->
            leases
                .listIncarnations(PRIORITY)
                .thenCompose(incarnations ->
                    Futures.runAll(
                        incarnations,
                        incarnation ->
                            membership
                                .discoverIncarnation(incarnation)
                                .thenCompose(_ ->
                                    oneAtATime.submit(1, () -> sweepIncarnation(incarnation))))));
  }

  private CompletableFuture<Void> sweepIncarnation(String incarnation) {
    if (membership.findEndedLease(incarnation).isEmpty()
        || membership.computeRank(incarnation.hashCode(), Member::isAcceptingShards) > 0) {
      return completedFuture(null);
    }
    return CorruptObjectException.handleWith(
        membership.refreshLease(incarnation, PRIORITY).thenCompose(this::runCleanup),
        corruption ->
            logger.error(
                "Cannot clean up incarnation {}: {}", incarnation, corruption.getMessage()));
  }

  /**
   * Another node may run the same cleanup. It changes the lease before it deletes an object, so a
   * missing object is damage only if the lease is unchanged.
   */
  private CompletableFuture<Void> runCleanup(Versioned<Lease> lease) {
    return CorruptObjectException.recoverWith(
        advanceCleanup(lease),
        corruption ->
            leases
                .readLease(lease.value().getIncarnation(), PRIORITY)
                .thenCompose(current ->
                    current.etag().equals(lease.etag())
                        ? failedFuture(corruption)
                        : runCleanup(current)));
  }

  private CompletableFuture<Void> advanceCleanup(Versioned<Lease> lease) {
    if (lease.value().hasArchive() && LeaseStore.hasFinalRecords(lease.value())) {
      return archives
          .checkReleased(lease.value())
          .thenCompose(released ->
              released
                  ? replaceLease(lease, lease.value().toBuilder().clearArchive())
                  : completedFuture(null));
    }
    return switch (lease.value().getState()) {
      case RECOVERED ->
          checkRecordsClaimed(lease.value(), 0)
              .thenCompose(claimed -> claimed ? retireLease(lease) : completedFuture(null));
      case RETIRED ->
          checkSharedLogsUnused(lease.value())
              .thenCompose(unused -> unused ? deleteObjects(lease.value()) : completedFuture(null));
      case LIVE, FENCED, UNRECOGNIZED -> completedFuture(null);
    };
  }

  /** Returns whether no shard with a recovered record from {@code minHash} on names the lease. */
  private CompletableFuture<Boolean> checkRecordsClaimed(Lease lease, long minHash) {
    return layers
        .findFirstHash(lease.getRecoveredRecords(), minHash, PRIORITY)
        .thenCompose(
            hash -> hash.isEmpty() ? completedFuture(true) : checkShardsClaimed(lease, hash.get()));
  }

  private CompletableFuture<Boolean> checkShardsClaimed(Lease lease, long firstHash) {
    String incarnation = lease.getIncarnation();
    return ownership
        .readLeaf(ShardId.of(routes.findRoute(firstHash)), firstHash, PRIORITY)
        .thenCompose(record -> {
          routes.updateRoute(OwnershipStore.toRoute(record));
          return OwnershipStore.listLogOwners(record).contains(incarnation)
              ? completedFuture(false)
              : ownership
                  .raiseMark(record, PRIORITY)
                  .thenCompose(_ -> checkRecordsClaimed(lease, ShardId.of(record).getEndHash()));
        });
  }

  private CompletableFuture<Void> retireLease(Versioned<Lease> lease) {
    return leases
        .retireLease(lease, PRIORITY)
        .thenCompose(result -> advanceCleanup(result.current()));
  }

  private CompletableFuture<Void> replaceLease(Versioned<Lease> lease, Lease.Builder replacement) {
    return leases
        .writeLease(replacement, lease.etag(), PRIORITY)
        .thenCompose(result -> advanceCleanup(result.current()));
  }

  /**
   * Seals the shared logs of {@code writerLease}, and returns whether no owner still needs them. An
   * owner lists a log in its lease before it appends to it, so a lease that is read after the
   * sealing and lacks the log can never need it.
   */
  private CompletableFuture<Boolean> checkSharedLogsUnused(Lease writerLease) {
    List<LogDescriptor> sharedLogs =
        writerLease.getWrittenLogsList().stream().skip(1).map(WrittenLog::getLog).toList();
    if (sharedLogs.isEmpty()) {
      return completedFuture(true);
    }
    return Futures.runAll(sharedLogs, log -> new LogSealer(bucket, leases, log, PRIORITY).seal())
        .thenCompose(_ -> leases.listIncarnations(PRIORITY))
        // The routes add any owner whose marker has been lost.
        .thenApply(listed ->
            Stream.concat(listed.stream(), routes.getOwners().stream()).distinct().toList())
        .thenCompose(owners -> Futures.mapAll(owners, owner -> checkUnusedBy(owner, sharedLogs)))
        .thenApply(unused -> !unused.contains(false));
  }

  /**
   * If the lease of {@code owner} is damaged, the sealed logs themselves show whether a recovery
   * after its repair would find a record in them. Fails with that damage if it would.
   */
  private CompletableFuture<Boolean> checkUnusedBy(String owner, List<LogDescriptor> sealedLogs) {
    return CorruptObjectException.recoverWith(
        leases
            .readMarkedLease(owner, PRIORITY)
            .thenApply(lease ->
                LeaseStore.hasFinalRecords(lease)
                    || Collections.disjoint(lease.getLogsList(), sealedLogs)),
        corruption ->
            Futures.flatMapAll(
                    sealedLogs,
                    log ->
                        new LogSealer(bucket, leases, log, PRIORITY)
                            .sealAndRead()
                            .thenApply(content -> content.listRecords(owner)))
                .thenCompose(records ->
                    records.isEmpty() ? completedFuture(true) : failedFuture(corruption)));
  }

  /**
   * Deletes the objects of the retired {@code lease}. Its marker under {@code members/} is deleted
   * last, so that a later sweep repeats an interrupted cleanup.
   */
  private CompletableFuture<Void> deleteObjects(Lease lease) {
    return Futures.runAll(
            lease.getWrittenLogsList(),
            written -> new LogSealer(bucket, leases, written.getLog(), PRIORITY).sealAndDelete())
        .thenCompose(_ ->
            bucket.listKeys(LogKeys.getRecordPrefix(lease.getIncarnation()), "", Priority.SWEEP))
        .thenCompose(bucket::deleteKeys)
        .thenCompose(_ -> LateObjectSweeper.requestSweeps(bucket, lease.getIncarnation()))
        .thenCompose(_ -> leases.deleteMarker(lease.getIncarnation()));
  }
}
