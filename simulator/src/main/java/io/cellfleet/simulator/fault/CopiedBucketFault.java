package io.cellfleet.simulator.fault;

import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Fleet;
import java.util.List;

/** Copies the bucket and runs a second fleet on the copy, in the same network. */
public final class CopiedBucketFault {
  private final World world;
  private final World copy;
  private final Fleet copyFleet;
  private boolean synchronizing;

  CopiedBucketFault(World world, Fleet fleet) {
    this.world = world;
    copy = World.create(world.queue(), world.trace(), 1_000, world.maxStoreLatencyNanos());
    copyFleet = fleet.createNeighbor(copy);
  }

  void startFault(FaultSchedule schedule, long durationNanos) {
    copy.bucket().getObjects("").putAll(world.bucket().getObjects(""));
    for (int count = world.random().nextInt(1, 3); count > 0; count--) {
      copyFleet.addNode();
    }
    synchronizing = world.random().nextBoolean();
    synchronizeLeases();
    schedule.addFault(
        FaultKind.COPIED_BUCKET,
        "synchronizing=" + synchronizing,
        durationNanos,
        () -> {
          synchronizing = false;
          copyFleet
              .getProcesses()
              .forEach(process -> copyFleet.endProcess(process, /* silent= */ false));
        });
  }

  /** The original's nodes then appear to renew their leases in the copy. */
  private void synchronizeLeases() {
    if (synchronizing) {
      for (String prefix : List.of("leases/", "members/")) {
        copy.bucket().getObjects(prefix).putAll(world.bucket().getObjects(prefix));
      }
      world.queue().schedule(Nanos.SECOND / 2, this::synchronizeLeases);
    }
  }
}
