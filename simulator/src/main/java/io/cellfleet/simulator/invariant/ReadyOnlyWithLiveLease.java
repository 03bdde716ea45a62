package io.cellfleet.simulator.invariant;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.Map;

/**
 * A node is ready only if it is not draining, its incarnation has written its lease and, unless its
 * clock is wrong, the last such write is within the lease's time to live.
 */
public final class ReadyOnlyWithLiveLease implements FleetInvariant {
  private static final long LEASE_TTL_NANOS = 3 * Nanos.SECOND;

  private final EventQueue queue;
  private final Map<String, Long> renewalNanosByIncarnation = new HashMap<>();

  public ReadyOnlyWithLiveLease(EventQueue queue) {
    this.queue = queue;
  }

  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    String key =
        switch (request) {
          case StoreRequest.Create create -> create.key();
          case StoreRequest.Replace replace -> replace.key();
          default -> "";
        };
    if (result instanceof StoreResult.Stored && key.startsWith("leases/")) {
      process
          .getIncarnation()
          .filter(key::contains)
          .ifPresent(
              incarnation -> renewalNanosByIncarnation.put(incarnation, queue.getNowNanos()));
    }
  }

  @Override
  public void checkProcess(NodeProcess process) {
    if (!process.isReady()) {
      return;
    }
    if (process.getPhase() != NodeProcess.Phase.SERVING) {
      throw new InvariantViolation(getClass(), "ready while draining", "process=" + process);
    }
    long renewalNanos =
        process
            .getIncarnation()
            .map(renewalNanosByIncarnation::get)
            .orElseThrow(() ->
                new InvariantViolation(getClass(), "ready without a lease", "process=" + process));
    if (queue.getNowNanos() - renewalNanos > LEASE_TTL_NANOS
        && process.getFaults().getHealthyNanos(Category.CLOCK) > LEASE_TTL_NANOS) {
      throw new InvariantViolation(
          getClass(),
          "ready with an expired lease",
          "process=" + process + " lastRenewal=" + Nanos.formatSeconds(renewalNanos));
    }
  }
}
