package io.cellfleet.core.base.config;

import io.cellfleet.core.proto.ApplicationSchema;
import java.time.Duration;

/**
 * The settings of one node.
 *
 * @param peerHost the host that peers connect to
 * @param cellUrl the base URL at which clients reach this node
 * @param schema the application's stored schema; empty for the default, the examples
 * @param memoryLimitBytes the bound on resident cell state
 * @param commitInterval the minimum time between the segments of a shared log; a longer one costs
 *     less and commits later
 * @param postponesFinalization whether this node prevents the automatic finalization of the cluster
 *     version, also that of a new bucket
 */
public record NodeConfig(
    String nodeId,
    String peerHost,
    int peerPort,
    String cellUrl,
    String appVersion,
    ApplicationSchema schema,
    String zone,
    long memoryLimitBytes,
    Duration commitInterval,
    Tuning tuning,
    boolean postponesFinalization) {
  /**
   * Returns the backlog at which commands are refused. It bounds the work of a drain or a recovery.
   */
  public long getMaxUncheckpointedBytes() {
    return Math.clamp(memoryLimitBytes / 4, tuning.minBacklogBytes(), 96L << 20);
  }

  /**
   * Returns the size of one cell's recent idempotency records at which its commands are refused.
   * Together with older records that a new owner has not expired, a cell may hold twice this size,
   * and a merge holds up to three further copies of that.
   */
  public long getMaxReplyBytes() {
    return Math.clamp(memoryLimitBytes / 8, 16L << 20, 192L << 20);
  }

  /**
   * Returns the size of the key filters at which commands with new idempotency keys are refused.
   */
  public long getMaxKeyFilterBytes() {
    return Math.max(memoryLimitBytes / 5 * 3, 16L << 20);
  }
}
