package io.cellfleet.simulator.invariant;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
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
 * clock is wrong, the last such write is within the time to live that it declares.
 */
public final class ReadyOnlyWithLiveLease implements FleetInvariant {
  private static final long LEASE_TTL_NANOS = 3 * Nanos.SECOND;

  /**
   * @param ttlNanos counts from {@code nanos}. It also covers the previous version, because the
   *     node may not have the response to this one yet.
   */
  private record Renewal(long nanos, long ttlNanos) {}

  private final EventQueue queue;
  private final Map<String, Renewal> renewalsByIncarnation = new HashMap<>();

  public ReadyOnlyWithLiveLease(EventQueue queue) {
    this.queue = queue;
  }

  @Override
  public void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {
    if (result instanceof StoreResult.Stored) {
      switch (request) {
        case StoreRequest.Create create -> recordWrite(process, create.key(), create.body());
        case StoreRequest.Replace replace -> recordWrite(process, replace.key(), replace.body());
        default -> {}
      }
    }
  }

  private void recordWrite(NodeProcess process, String key, ByteString body) {
    if (!key.startsWith("leases/") || process.getIncarnation().filter(key::contains).isEmpty()) {
      return;
    }
    Lease lease = Frames.decode(key, body, Lease.parser());
    long nowNanos = queue.getNowNanos();
    renewalsByIncarnation.merge(
        lease.getIncarnation(),
        new Renewal(nowNanos, LEASE_TTL_NANOS + lease.getExtensionMillis() * Nanos.MILLISECOND),
        (previous, next) ->
            new Renewal(
                nowNanos,
                Math.max(next.ttlNanos(), previous.nanos() + previous.ttlNanos() - nowNanos)));
  }

  @Override
  public void checkProcess(NodeProcess process) {
    if (!process.isReady()) {
      return;
    }
    if (process.getPhase() != NodeProcess.Phase.SERVING) {
      throw new InvariantViolation(getClass(), "ready while draining", "process=" + process);
    }
    Renewal renewal =
        process
            .getIncarnation()
            .map(renewalsByIncarnation::get)
            .orElseThrow(() ->
                new InvariantViolation(getClass(), "ready without a lease", "process=" + process));
    if (queue.getNowNanos() - renewal.nanos() > renewal.ttlNanos()
        && process.getFaults().getHealthyNanos(Category.CLOCK) > renewal.ttlNanos()) {
      throw new InvariantViolation(
          getClass(),
          "ready with an expired lease",
          "process=" + process + " lastRenewal=" + Nanos.formatSeconds(renewal.nanos()));
    }
  }
}
