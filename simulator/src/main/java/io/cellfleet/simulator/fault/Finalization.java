package io.cellfleet.simulator.fault;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.Operator;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.List;

/**
 * Forces the finalization of a fleet that has postponed it, among whichever faults are active. Once
 * the schema has been written, every node and shard must reach format 2 without another request.
 */
public record Finalization(
    World world, Fleet fleet, Operator operator, FaultInjector faultInjector) {
  /** A node polls the schema every 10 s, and upgrades five shards per second. */
  private static final long UPGRADE_TIMEOUT_NANOS = Nanos.MINUTE;

  /** With {@code addsFaults}, the node that finalizes often leaves while a peer lags behind. */
  public void startFinalization(boolean addsFaults) {
    NodeProcess finalizer = fleet.pickProcess(NodeProcess::isReady).orElse(null);
    if (finalizer == null) {
      return;
    }
    if (!addsFaults || !world.random().drawChoice(Choice.DELAYED_LEASE_UPGRADE, 0.6)) {
      operator.finalizeClusterVersion(finalizer);
      return;
    }
    Runnable endDelay =
        fleet
            .pickProcess(process -> process.isReady() && !process.equals(finalizer))
            .map(Finalization::delayLeaseWrites)
            .orElse(() -> {});
    operator.finalizeClusterVersion(finalizer);
    world.queue().runFor(world.random().nextLong(2 * Nanos.SECOND));
    if (finalizer.isReady() && finalizer.getPhase() == NodeProcess.Phase.SERVING) {
      if (world.random().nextBoolean()) {
        operator.terminateNode(finalizer, 2 * Nanos.SECOND, /* restart= */ true);
      } else {
        faultInjector.injectFault(FaultKind.CRASH, finalizer, Nanos.SECOND);
      }
    }
    world.queue().runFor(3 * Nanos.SECOND);
    endDelay.run();
  }

  private static Runnable delayLeaseWrites(NodeProcess process) {
    String leaseKey = LeaseStore.getKey(process.getIncarnation().orElseThrow());
    return process
        .getFaults()
        .startFault(
            FaultKind.STORE_DELAY,
            1,
            StoreRequest.Replace.class,
            write -> write.key().equals(leaseKey));
  }

  /** The faults must have stopped. A simulated fleet has a schema only once it is finalized. */
  public void waitUntilUpgraded() {
    if (world.bucket().getObjects(SchemaStore.KEY).isEmpty()) {
      return;
    }
    if (!world.queue().pollUntil(() -> listOutdatedProcesses().isEmpty(), UPGRADE_TIMEOUT_NANOS)) {
      throw new InvariantViolation(
          getClass(),
          "a lease or a shard still has format 1 after a minute",
          "processes=" + listOutdatedProcesses());
    }
  }

  private List<NodeProcess> listOutdatedProcesses() {
    return fleet.getServingProcesses().stream()
        .filter(process ->
            !process.getNode().isFinalized()
                || process.getNode().getReport().gauges().getOrDefault("format_1_shards", 0L) > 0)
        .toList();
  }
}
