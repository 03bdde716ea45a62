package io.cellfleet.simulator.fault;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.messaging.ScriptCell;
import java.util.function.Predicate;

/**
 * Draws faults that make the delivery of a message outlast the retention of idempotency records.
 */
public record DeliveryFaults(
    World world, Fleet fleet, ScriptCell scriptCell, FaultInjector injector) {
  /** Longer than the retention of 170 s, its rounding to 30 s and its sampling interval. */
  private static final long DURATION_NANOS = 220 * Nanos.SECOND;

  /** Advances simulated time until the fault is over. */
  public void runFault(NodeProcess target) {
    switch (world
        .random()
        .pickChoice(
            Choice.PAUSED_SENDER, Choice.LOST_DELIVERY_REPLIES, Choice.DELAYED_DELIVERIES)) {
      case PAUSED_SENDER -> injector.injectFault(FaultKind.PAUSE, target, DURATION_NANOS);
      // The receiver commits, and the response and every repeat are lost.
      case LOST_DELIVERY_REPLIES ->
          failDeliveries(target, FaultKind.PEER_LOSS, scriptCell::isHandled);
      default -> failDeliveries(target, FaultKind.PEER_DELAY, _ -> true);
    }
    world.queue().runFor(DURATION_NANOS);
  }

  private void failDeliveries(NodeProcess target, FaultKind kind, Predicate<CellRequest> filter) {
    new MessageFaults(injector.getSchedule(), DURATION_NANOS, 1)
        .failPeerCalls(
            target,
            kind,
            "deliveries",
            call ->
                call.getForward().getRequest().hasDelivery()
                    && filter.test(call.getForward().getRequest()));
  }
}
