package io.cellfleet.core.shard.activity;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import java.time.Duration;

/** The statistics and histories that operators and the rollout gate read. */
public final class ActivitySubsystem {
  public final ProcessHistory history;
  public final MoveHistory moves;
  public final ActivityMonitor monitor;

  public ActivitySubsystem(
      IncarnationContext context,
      ClusterSubsystem cluster,
      ProcessHistory history,
      Lease initialLease) {
    TaskScope scope = context.scope();
    NodeConfig config = context.config();
    this.history = history;
    history.startDates().recordOwnLease(initialLease);
    cluster.membership.addMemberDepartureListener((member, lease) ->
        history.failures().recordDeparture(lease, StartDates.getVersionDateSeconds(member)));
    moves = new MoveHistory(config.nodeId(), context.clock(), context.counters());
    monitor = new ActivityMonitor(scope, context.counters(), history.methods());

    Lifecycle lifecycle = context.lifecycle();
    lifecycle.runAfterJoin(monitor::startTimers);
    lifecycle.runAfterJoin(() ->
        scope.spawn(
            history.inheritFromPeers(config.appVersion(), cluster.membership, cluster.peers)));

    Registry registry = context.registry();
    registry.addPeerHandler(
        BodyCase.SAMPLE_WINDOW_MILLIS,
        (request, response) ->
            response.setMethodSamples(
                monitor.buildSamples(Duration.ofMillis(request.getSampleWindowMillis()))));
    registry.addStatusFields(status ->
        status
            .setProcessStartDateSeconds(history.startDates().getProcessDateSeconds())
            .setVersionStartDateSeconds(history.startDates().getVersionDateSeconds()));
    registry.addDescriptionFields(description ->
        description
            .setVersionStartDateSeconds(history.startDates().getVersionDateSeconds())
            .addAllRecentFailures(history.failures().listRecentFailures())
            .addAllHotCells(monitor.getHotCells())
            .addAllRecentMoves(moves.listRecentMoves()));
  }
}
