package io.cellfleet.core.base.config;

import java.time.Duration;

/**
 * Size and time thresholds. Safety depends on none of them, so the simulator shrinks them to reach
 * every code path with little data.
 *
 * @param shardsPerNode shards split until the fleet has about this many per node
 * @param maxShardCells a shard with more resident cells that have been written splits
 * @param maxShardBytes a larger shard of format 1 splits, unless it holds one cell
 * @param maxCellBytes the limit of a cell's keys and values, idempotency records aside
 * @param blockBytes the target size of a checksummed block, the unit of a ranged read
 * @param largeRecordBytes a larger change is stored as its own object and referenced from the log
 * @param checkpointBytes a shard with more uncheckpointed bytes is checkpointed at once
 * @param checkpointInterval the age of its oldest uncheckpointed record at which a shard is
 *     checkpointed
 * @param sharedLogBytesPerSecond the fleet has one shared log for each such rate of record bytes,
 *     and from the fourth log on for twice that; overlap writes each byte about twenty times
 * @param hotShardRequestRate the requests per second from which a shard is placed by its load
 * @param maxSmallFleetSize a fleet with more nodes extends its leases, and has a directory
 * @param minBacklogBytes the least budget for uncheckpointed changes, whatever the memory limit
 */
public record Tuning(
    int shardsPerNode,
    int maxShardCells,
    long maxShardBytes,
    long maxCellBytes,
    int blockBytes,
    int largeRecordBytes,
    long checkpointBytes,
    Duration checkpointInterval,
    long sharedLogBytesPerSecond,
    long hotShardRequestRate,
    int maxSmallFleetSize,
    long minBacklogBytes,
    MessageLimits messageLimits) {
  public static final Tuning DEFAULT =
      new Tuning(
          16,
          20_000,
          48 << 20,
          32 << 20,
          64 << 10,
          32 << 10,
          1 << 20,
          Duration.ofSeconds(30),
          4 << 20,
          800,
          200,
          16 << 20,
          MessageLimits.DEFAULT);

  /**
   * Returns the limit of an ownership record's inline changes. It leaves room for the writes that
   * arrive during a checkpoint or a handoff.
   */
  public long getMaxInlineBytes() {
    return 4 * checkpointBytes;
  }

  /** Returns the size at which a shard of format 2 splits, which is about 1 GiB by default. */
  public long getMaxFormat2ShardBytes() {
    return 24 * maxShardBytes;
  }

  /** Returns how many bytes of a shard's backlog a handoff or a claim merges at a time. */
  public long getMergeBatchBytes() {
    return 16 * checkpointBytes;
  }
}
