package io.cellfleet.core.shard.ownership;

import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.StorageSubsystem;

/** The shards that an incarnation owns, and the routes to all shards. */
public final class OwnershipSubsystem {
  public final OwnedShards shards;
  public final RouteTable routes;

  private final String incarnation;
  private final StatusExchange statuses;
  private final Lifecycle lifecycle;

  public OwnershipSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      RouteTable routes) {
    this.routes = routes;
    incarnation = context.incarnation();
    statuses = cluster.statuses;
    lifecycle = context.lifecycle();
    shards =
        new OwnedShards(incarnation, storage.ownershipRecords, context.lifecycle()::endIncarnation);
    shards.addListener(routes::updateRoute);
    shards.addListener(this::announceDeparture);

    context.lifecycle().addDrainedCondition(() -> !shards.isLogNeeded());

    Registry registry = context.registry();
    registry.addPeerHandler(BodyCase.CLAIMED_ROUTES, this::handleClaimedRoutes);
    registry.addStatusFields(status ->
        status
            .addAllShards(shards.listAnnouncedRoutes())
            .setRequestsPerSecond(
                shards.sumOverShards(shard -> shard.getRequestRate().getLatestRate())));
    registry.addGauge(
        "damaged_shards", () -> shards.sumOverShards(shard -> shard.isDamaged() ? 1 : 0));
    registry.addGauge(
        "uncheckpointed_bytes", () -> shards.sumOverShards(Shard::getUncheckpointedBytes));
  }

  /**
   * Tells all peers when a shard has left. The target has often just started, and may be too busy
   * to announce the route itself. A draining node sends its status, which lists {@code route},
   * because the responses show it the load of its targets.
   */
  private void announceDeparture(Route route) {
    if (route.getOwner().equals(incarnation)) {
      return;
    }
    if (lifecycle.isDraining()) {
      statuses.announceChange();
    } else {
      statuses.announceClaim(route);
    }
  }

  private void handleClaimedRoutes(PeerRequest request, PeerResponse.Builder response) {
    request.getClaimedRoutes().getRoutesList().forEach(routes::updateRoute);
    response.setConfirmed(true);
  }
}
