package io.cellfleet.core;

import io.cellfleet.core.async.EventLoopMonitor;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.health.ReadinessProbe;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.placement.RolloutGate;
import io.cellfleet.core.routing.Router;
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
