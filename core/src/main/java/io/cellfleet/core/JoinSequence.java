package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.recovery.LateObjectSweeper;
import io.cellfleet.core.shard.recovery.RecoverySubsystem;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps by which an incarnation joins the fleet. */
final class JoinSequence {
  private static final Logger logger = LoggerFactory.getLogger(JoinSequence.class);

  private final IncarnationContext context;
  private final TaskScope scope;
  private final Lifecycle lifecycle;
  private final FleetIdentity identity;
  private final StorageSubsystem storage;
  private final ClusterSubsystem cluster;
  private final OwnershipSubsystem ownership;
  private final LogSubsystem log;
  private final RecoverySubsystem recovery;

  JoinSequence(
      IncarnationContext context,
      FleetIdentity identity,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      LogSubsystem log,
      RecoverySubsystem recovery) {
    this.context = context;
    scope = context.scope();
    lifecycle = context.lifecycle();
    this.identity = identity;
    this.storage = storage;
    this.cluster = cluster;
    this.ownership = ownership;
    this.log = log;
    this.recovery = recovery;
  }

  /** Completes when the node serves. {@code predecessor} is this process's previous incarnation. */
  CompletableFuture<Void> startServing(Optional<String> predecessor, BooleanSupplier isWarmedUp) {
    return joinFleet(/* rejoining= */ predecessor.isPresent(), isWarmedUp)
        .thenRun(() -> predecessor.ifPresent(this::fencePredecessor))
        .thenCompose(_ -> recovery.coldStart.restoreShards(lifecycle::isDraining));
  }

  /**
   * Acquires the lease and learns the fleet. Each node writes its marker before it lists the
   * others, so of two nodes that start together at least one finds the other.
   */
  private CompletableFuture<Void> joinFleet(boolean rejoining, BooleanSupplier isWarmedUp) {
    LeaseKeeper lease = storage.lease;
    Membership membership = cluster.membership;
    return lease
        .acquireLease()
        .thenCompose(_ ->
            storage
                .leases
                .listIncarnations(Priority.OWNERSHIP)
                .thenCombine(log.archiver.followSettings(), (incarnations, _) -> incarnations))
        .thenCompose(cluster.discovery::discoverIncarnations)
        .thenCompose(_ -> cluster.statuses.startExchanging())
        .thenCompose(_ ->
            rejoining
                ? cluster.rejoinCheck.awaitReachability(lifecycle::isDraining)
                : prepareHeap())
        .thenCompose(_ ->
            ownership.routes.getUnownedShare() > 0
                ? recovery.shardDirectory.discoverShards()
                : completedFuture(null))
        .thenCompose(_ -> log.selector.startSelecting())
        .thenCompose(
            _ -> scope.waitUntil(() -> isWarmedUp.getAsBoolean() || lifecycle.isDraining()))
        .thenCompose(_ -> scope.waitUntil(lease::isLive))
        .thenRun(() -> {
          logger.info(
              "Joined as incarnation {} with {} peers",
              lease.getIncarnation(),
              membership.getMembers().size());
          membership
              .getMembers()
              .forEach(
                  member -> context.clock().confirmJump(member.getStatus().getCellDateSeconds()));
          identity.generateIfAbsent(
              lease.getPublishedLease().getStartDateSeconds(), lease.getIncarnation());
          lifecycle.markJoined();
          cluster.statuses.announceChange();
        });
  }

  /**
   * In a deploy, this node is about to receive all cells of one of its peers. The preparation ends
   * early if this node stops, in a cold start, or if no peer is left that could take cells
   * meanwhile.
   */
  private CompletableFuture<Void> prepareHeap() {
    Membership membership = cluster.membership;
    double meanResidentBytes =
        membership.getMembers().stream()
            .mapToLong(member -> member.getStatus().getResidentBytes())
            .filter(bytes -> bytes > 0)
            .average()
            .orElse(0);
    long stateBytes = Math.min((long) meanResidentBytes, context.config().memoryLimitBytes());
    var ended = new CompletableFuture<Void>();
    scope.spawn(
        scope
            .bind(() -> context.environment().heap().prepareForState(stateBytes, ended))
            .thenRun(() -> ended.complete(null)));
    scope.spawn(
        scope
            .waitUntil(() ->
                ended.isDone()
                    || lifecycle.isDraining()
                    || recovery.coldStart.hasRestoringPeer()
                    || membership.getMembers().stream().noneMatch(Member::isAcceptingShards))
            .thenRun(() -> ended.complete(null)));
    return ended;
  }

  private void fencePredecessor(String predecessor) {
    recovery.detector.fencePredecessor(predecessor);
    // Request the sweeps again: after a long pause, the predecessor may have written objects after
    // LateObjectSweeper's last sweep of it.
    scope.spawn(LateObjectSweeper.requestSweeps(storage.bucket, predecessor));
  }
}
