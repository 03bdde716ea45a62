package io.cellfleet.simulator.invariant;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Under steady traffic, garbage collection deletes data objects about as fast as they appear. */
public final class BoundedBucketGrowth implements FleetInvariant {
  private static final List<String> DATA_PREFIXES = List.of("logs/", "layers/", "records/");
  private static final long PERIOD_NANOS = 5 * Nanos.MINUTE;

  /** The growth that the phase of the collector or a few splits can explain. */
  private static final int TOLERATED_OBJECT_COUNT = 100;

  private final World world;
  private final Map<String, Integer> createdCounts = new HashMap<>();

  public BoundedBucketGrowth(World world) {
    this.world = world;
  }

  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    if (request instanceof StoreRequest.Create create && result instanceof StoreResult.Stored) {
      createdCounts.merge(Messages.getPrefix(create.key()), 1, Integer::sum);
    }
  }

  /** Runs a warm-up period, and then one in which the bucket may keep under half of its growth. */
  public void runSoak() {
    world.queue().runFor(PERIOD_NANOS);
    createdCounts.clear();
    var initialCounts = new LinkedHashMap<String, Integer>();
    DATA_PREFIXES.forEach(
        prefix -> initialCounts.put(prefix, world.bucket().getObjects(prefix).size()));
    world.queue().runFor(PERIOD_NANOS);
    initialCounts.forEach(this::checkGrowth);
  }

  private void checkGrowth(String prefix, int initialCount) {
    int finalCount = world.bucket().getObjects(prefix).size();
    int createdCount = createdCounts.getOrDefault(prefix, 0);
    if (finalCount - initialCount > createdCount / 2 + TOLERATED_OBJECT_COUNT) {
      throw new InvariantViolation(
          getClass(),
          "objects accumulate under " + prefix,
          "initialCount=%d createdCount=%d finalCount=%d"
              .formatted(initialCount, createdCount, finalCount));
    }
  }
}
