package io.cellfleet.simulator.invariant;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.Bucket;
import io.cellfleet.simulator.environment.NodeProcess;
import java.util.HashSet;
import java.util.Set;

/** Observes the {@code Date} that each process sees first, which it has no means to verify. */
public final class InitialDates implements FleetInvariant {
  private final Bucket bucket;
  private final Set<NodeProcess> joinedProcesses = new HashSet<>();

  public InitialDates(Bucket bucket) {
    this.bucket = bucket;
  }

  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    checkProcess(process);
  }

  @Override
  public void checkProcess(NodeProcess process) {
    if (process.getIncarnation().isPresent()) {
      joinedProcesses.add(process);
    } else if (!joinedProcesses.contains(process)) {
      bucket.getDateErrors().recordProcessStart();
    }
  }
}
