package io.cellfleet.core.memory;

import io.cellfleet.core.async.ConcurrencyLimiter;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.NodeStatus;

/**
 * Accounts for resident state and for state that is on its way.
 *
 * <p>Optional additions stop at the low watermark and eviction starts at the high one. The gap
 * keeps a nearly full node from loading or accepting what it would evict next.
 */
public final class MemoryBudget {
  private static final double LOW_WATERMARK = 0.80;

  /**
   * The growth between two evictions does not shrink with the limit, so neither does the room for
   * it.
   */
  private static final long HEADROOM_BYTES = 4 << 20;

  private static final long SMALL_OPERATION_BYTES = 1 << 20;

  private final long limitBytes;
  private final long highWatermarkBytes;
  private final OwnedShards shards;

  /** Separate, so that a small load does not wait behind a 30 MB merge. */
  private final ConcurrencyLimiter smallOperations;

  private final ConcurrencyLimiter largeOperations;
  private long reservedBytes;

  public MemoryBudget(long limitBytes, OwnedShards shards) {
    this.limitBytes = limitBytes;
    this.highWatermarkBytes =
        limitBytes - Math.clamp(HEADROOM_BYTES, limitBytes / 25, limitBytes / 10);
    this.shards = shards;
    this.smallOperations = new ConcurrencyLimiter(Math.clamp(limitBytes / 48, 6L << 20, 16L << 20));
    this.largeOperations = new ConcurrencyLimiter(Math.clamp(limitBytes / 10, 8L << 20, 56L << 20));
  }

  /** Returns the room below the low watermark of the node with {@code status}. */
  public static long computeSpareBytes(NodeStatus status) {
    return (long) (LOW_WATERMARK * status.getMemoryLimitBytes()) - status.getResidentBytes();
  }

  public long getResidentBytes() {
    return shards.sumOverShards(Shard::getHeapBytes);
  }

  /** Returns the room below the low watermark, which may be negative. */
  public long getSpareBytes() {
    return (long) (LOW_WATERMARK * limitBytes) - getResidentBytes() - reservedBytes;
  }

  /** Returns the room below the high watermark, which may be negative. */
  public long getFreeBytes() {
    return -getExcessBytes() - reservedBytes;
  }

  /** Reserves memory or, with a negative {@code bytes}, returns it. */
  public void addReservedBytes(long bytes) {
    reservedBytes += bytes;
  }

  /**
   * Returns the limiter for an operation that decodes or encodes {@code bytes} of state. It holds
   * several copies of them at its peak, so all such operations together may cover only a fraction
   * of the limit.
   */
  public ConcurrencyLimiter getBufferLimiter(long bytes) {
    return bytes <= SMALL_OPERATION_BYTES ? smallOperations : largeOperations;
  }

  long getExcessBytes() {
    return getResidentBytes() - highWatermarkBytes;
  }
}
