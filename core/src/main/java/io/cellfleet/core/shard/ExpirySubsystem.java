package io.cellfleet.core.shard;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.NodeState;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.DateMonitor;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.proto.ExpirySample;
import io.cellfleet.core.proto.ExpirySamples;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Checks the store's {@code Date} against the members' wall clocks, and gives the {@link
 * ExpiryHorizon} the times of peers, the arrivals of shards and the samples of earlier nodes.
 */
final class ExpirySubsystem {
  final ExpiryHorizon horizon;

  private final IncarnationContext context;
  private final StorageSubsystem storage;
  private final ClusterSubsystem cluster;

  ExpirySubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnedShards shards) {
    this.context = context;
    this.storage = storage;
    this.cluster = cluster;
    Lifecycle lifecycle = context.lifecycle();
    horizon = new ExpiryHorizon(context.scope(), context.clock(), lifecycle::endIncarnation);
    cluster.membership.addStatusListener(
        status -> horizon.observePeerTime(status.getCellDateSeconds()));
    shards.addListener(this::recordShardArrival);

    var dateMonitor =
        new DateMonitor(context.scope(), context.clock(), cluster.membership, cluster.statuses);

    lifecycle.runAfterJoin(dateMonitor::startTimers);
    lifecycle.runAfterJoin(this::startSampling);
    lifecycle.addUnreadyCondition(NodeState.WRONG_DATE, dateMonitor::hasWrongDate);

    Registry registry = context.registry();
    registry.addPeerHandler(
        BodyCase.EXPIRY_SAMPLES,
        (_, response) -> response.setExpirySamples(horizon.exportSamples()));
    registry.addStatusFields(
        status -> status.setCellDateSeconds(context.clock().getEarliestStoreSeconds()));
    registry.addStatusFields(dateMonitor::addStatusFields);
    registry.addGauge("date_disputed", () -> context.clock().isDisputed() ? 1 : 0);
  }

  /**
   * Runs before a newly owned shard is served. Its previous owner may have stamped idempotency
   * records with a lagging date. If they expired early, a repeated command would run twice.
   */
  private void recordShardArrival(Route route) {
    if (route.getOwner().equals(context.incarnation())) {
      horizon.recordShardArrival();
    }
  }

  private CompletableFuture<ExpirySamples> fetchSamples() {
    return cluster
        .membership
        .listMembers(member -> member.isReachable() && !member.isJoining())
        .stream()
        .min(Comparator.comparingLong(member -> member.getLease().getStartDateSeconds()))
        .map(oldest ->
            cluster
                .peers
                .sendControl(oldest, PeerRequest.newBuilder().setExpirySamples(true))
                .thenApply(PeerResponse::getExpirySamples))
        .orElseGet(this::readStoredSamples);
  }

  /**
   * Returns the samples in the lease of a stopped node. Their ages omit the time since that lease's
   * write, and so are lower bounds. Of several leases, uses the one with the lowest {@code
   * earliest_seconds}, which is 0 for a lease without samples.
   */
  private CompletableFuture<ExpirySamples> readStoredSamples() {
    return storage
        .leases
        .listIncarnations(Priority.SWEEP)
        .thenApply(incarnations ->
            incarnations.stream()
                .flatMap(incarnation -> findStoppedLease(incarnation).stream())
                .map(Lease::getExpirySamples)
                .min(Comparator.comparingLong(ExpirySubsystem::findLowestSeconds))
                .orElse(ExpirySamples.getDefaultInstance()));
  }

  private Optional<Lease> findStoppedLease(String incarnation) {
    Member member = cluster.membership.findMember(incarnation);
    return member == null || member.isReachable()
        ? cluster.membership.findEndedLease(incarnation)
        : Optional.of(member.getLease());
  }

  private static long findLowestSeconds(ExpirySamples samples) {
    return samples.getSamplesList().stream()
        .mapToLong(ExpirySample::getEarliestSeconds)
        .min()
        .orElse(0);
  }

  private void startSampling() {
    TaskScope scope = context.scope();
    scope.spawn(fetchSamples().thenAccept(horizon::importSamples).thenRun(this::publishSamples));
    horizon.startTimers();
    scope.repeat(ExpiryHorizon.SAMPLE_INTERVAL, this::publishSamples);
  }

  private void publishSamples() {
    var _ = storage.lease.updateLease(draft -> draft.setExpirySamples(horizon.exportSamples()));
  }
}
