package io.cellfleet.server.eventloop;

import com.sun.management.UnixOperatingSystemMXBean;
import io.cellfleet.executor.ProcessMemory;
import java.lang.management.ManagementFactory;
import java.util.function.IntSupplier;

/**
 * How many connections a listener keeps open. The listeners together leave file descriptors for the
 * store, the peers and files. The limits follow a change of the process's descriptor limit.
 *
 * @param maxUnauthenticated the connections that have not yet presented a token or a peer secret
 */
public record ConnectionLimits(IntSupplier maxUnauthenticated, IntSupplier maxAuthenticated) {
  public static final ConnectionLimits CELL =
      new ConnectionLimits(
          ConnectionLimits::computeUnauthenticatedCellLimit,
          ConnectionLimits::computeAuthenticatedCellLimit);

  public static final ConnectionLimits ADMIN =
      new ConnectionLimits(
          ConnectionLimits::computeInternalLimit, ConnectionLimits::computeInternalLimit);

  /** The size of the fleet bounds the authenticated connections. */
  public static final ConnectionLimits PEER =
      new ConnectionLimits(ConnectionLimits::computeInternalLimit, () -> Integer.MAX_VALUE);

  /** The two limits of {@link #ADMIN} and the first of {@link #PEER}. */
  private static final int INTERNAL_LIMIT_COUNT = 3;

  private static final int MAX_INTERNAL_CONNECTIONS = 512;
  private static final int MAX_UNAUTHENTICATED_CELL_CONNECTIONS = 16_384;
  private static final int MAX_RESERVED_DESCRIPTORS = 2_048;

  private static int computeInternalLimit() {
    return Math.min(readDescriptorLimit() / 16, MAX_INTERNAL_CONNECTIONS);
  }

  private static int computeUnauthenticatedCellLimit() {
    return Math.clamp(
        ProcessMemory.MAX_UNAUTHENTICATED_CONNECTIONS,
        0,
        Math.min(readDescriptorLimit() / 8, MAX_UNAUTHENTICATED_CELL_CONNECTIONS));
  }

  private static int computeAuthenticatedCellLimit() {
    int descriptorLimit = readDescriptorLimit();
    return descriptorLimit
        - Math.min(descriptorLimit / 4, MAX_RESERVED_DESCRIPTORS)
        - computeUnauthenticatedCellLimit()
        - INTERNAL_LIMIT_COUNT * computeInternalLimit();
  }

  private static int readDescriptorLimit() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : -1;
    return limit < 0 ? Integer.MAX_VALUE : Math.clamp(limit, 0, Integer.MAX_VALUE);
  }
}
