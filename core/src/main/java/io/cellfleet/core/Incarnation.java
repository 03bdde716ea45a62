package io.cellfleet.core;

import io.cellfleet.core.base.async.EventLoopMonitor;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.cluster.health.ReadinessProbe;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.operations.rollout.RolloutGate;
import io.cellfleet.core.spi.PeerAddress;

/**
 * One lease's lifetime, as the entry points that {@link FleetNode} calls.
 *
 * <p>Invariant: nothing that an incarnation held in memory is used after its scope has closed.
 */
record Incarnation(
    TaskScope scope,
    PeerAddress address,
    IncarnationState state,
    JoinSequence join,
    LeaveSequence leave,
    Router router,
    PeerRequestDispatcher dispatcher,
    Reporter reporter,
    RolloutGate gate,
    EventLoopMonitor eventLoop,
    Membership membership,
    ReadinessProbe readiness) {}
