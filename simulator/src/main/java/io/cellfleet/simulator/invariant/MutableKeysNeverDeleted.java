package io.cellfleet.simulator.invariant;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.List;

/** Leases and ownership records are never deleted, because a delayed create would revive them. */
public final class MutableKeysNeverDeleted implements FleetInvariant {
  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    if (request instanceof StoreRequest.Delete(List<String> keys)) {
      for (String key : keys) {
        if (key.startsWith("leases/") || key.startsWith("shards/")) {
          throw new InvariantViolation(
              getClass(), "a mutable object was deleted", "process=" + process + " key=" + key);
        }
      }
    }
  }
}
