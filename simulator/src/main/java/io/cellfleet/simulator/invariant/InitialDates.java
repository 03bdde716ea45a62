package io.cellfleet.simulator.invariant;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.simulator.environment.DateErrors;
import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.FleetInvariant;
import java.util.HashMap;
import java.util.Map;

/**
 * Observes the {@code Date}s that a process has no means to verify: its first, and the first after
 * a fault of its own clocks or after minutes without a lease. The wall clocks of two healthy peers
 * verify the {@code Date} of a process's own gateway.
 */
public final class InitialDates implements FleetInvariant {
  private static final long MAX_REFERENCE_AGE_NANOS = 4 * Nanos.MINUTE;

  private final World world;

  /** When each process was last known to have seen a recent {@code Date}. */
  private final Map<NodeProcess, Long> referenceNanosByProcess = new HashMap<>();

  public InitialDates(World world) {
    this.world = world;
  }

  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    checkReference(process);
  }

  @Override
  public void checkProcess(NodeProcess process) {
    checkReference(process);
    if (process.isReady() && getNanosSinceClockFault(process) > LeaseKeeper.TTL.toNanos()) {
      referenceNanosByProcess.put(process, world.queue().getNowNanos());
    }
  }

  private static long getNanosSinceClockFault(NodeProcess process) {
    return process.getFaults().getHealthyNanos(Category.CLOCK, Category.WALL_CLOCK);
  }

  private void checkReference(NodeProcess process) {
    long nowNanos = world.queue().getNowNanos();
    if (process.getIncarnation().isPresent()) {
      referenceNanosByProcess.putIfAbsent(process, nowNanos);
    }
    Long referenceNanos = referenceNanosByProcess.get(process);
    long maxAgeNanos = Math.min(MAX_REFERENCE_AGE_NANOS, getNanosSinceClockFault(process));
    DateErrors errors = world.bucket().getDateErrors();
    if (errors.isGatewayError()
        ? errors.getOffsetSeconds(process.getLoop()) != 0 && !hasTwoHealthyPeers(process)
        : referenceNanos == null || nowNanos - referenceNanos > maxAgeNanos) {
      errors.recordUnverifiedDate();
    }
  }

  private boolean hasTwoHealthyPeers(NodeProcess process) {
    return isHealthy(process)
        && referenceNanosByProcess.keySet().stream()
                .filter(peer -> !peer.equals(process) && peer.isReady() && isHealthy(peer))
                .count()
            >= 2;
  }

  private static boolean isHealthy(NodeProcess process) {
    return process.getFaults().getHealthyNanos(Category.values()) > LeaseKeeper.TTL.toNanos();
  }
}
