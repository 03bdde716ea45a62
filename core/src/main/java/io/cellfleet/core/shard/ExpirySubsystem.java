package io.cellfleet.core.shard;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.ownership.OwnedShards;
import java.util.Comparator;

/** Gives the {@link ExpiryHorizon} the times of peers and the arrivals of shards. */
final class ExpirySubsystem {
  final ExpiryHorizon horizon;

  private final IncarnationContext context;
  private final ClusterSubsystem cluster;

  ExpirySubsystem(IncarnationContext context, ClusterSubsystem cluster, OwnedShards shards) {
    this.context = context;
    this.cluster = cluster;
    Lifecycle lifecycle = context.lifecycle();
    horizon = new ExpiryHorizon(context.scope(), context.clock(), lifecycle::endIncarnation);
    cluster.membership.addStatusListener(
        status -> horizon.observePeerTime(status.getCellDateSeconds()));
    shards.addListener(this::recordShardArrival);

    lifecycle.runAfterJoin(this::requestExpirySamples);
    lifecycle.runAfterJoin(horizon::startTimers);

    Registry registry = context.registry();
    registry.addPeerHandler(
        BodyCase.EXPIRY_SAMPLES,
        (_, response) -> response.setExpirySamples(horizon.exportSamples()));
    registry.addStatusFields(
        status -> status.setCellDateSeconds(context.clock().getEarliestSeconds()));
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

  private void requestExpirySamples() {
    TaskScope scope = context.scope();
    cluster.membership.listMembers(member -> member.isReachable() && !member.isJoining()).stream()
        .min(Comparator.comparingLong(member -> member.getLease().getStartDateSeconds()))
        .ifPresent(oldest ->
            scope.spawn(
                cluster
                    .peers
                    .sendControl(oldest, PeerRequest.newBuilder().setExpirySamples(true))
                    .thenAccept(response -> horizon.importSamples(response.getExpirySamples()))));
  }
}
