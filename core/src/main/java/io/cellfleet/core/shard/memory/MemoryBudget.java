package io.cellfleet.core.shard.memory;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.memory.MemoryPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Accounts for resident state and for state that is on its way.
 *
 * <p>Optional additions stop at the low watermark and eviction starts at the high one. The gap
 * keeps a nearly full node from loading or accepting what it would evict next.
 */
public final class MemoryBudget {
  private static final double LOW_WATERMARK = 0.80;

  /** The state's growth between two rounds of evictions, which does not depend on the limit. */
  private static final long HEADROOM_BYTES = 4 << 20;

  private static final long SMALL_OPERATION_BYTES = 1 << 20;

  /** An operation holds its input, the merge of it, and the encoded or decoded result. */
  private static final int PEAK_COPY_COUNT = 3;

  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(1);

  /** The least excess over the limit that stops further work. One large cell must fit in it. */
  private static final long MIN_TOLERATED_EXCESS_BYTES = 32 << 20;

  /** Below this size, changes that await their checkpoint can account for the whole excess. */
  private static final long MIN_EXHAUSTED_BYTES = 64 << 20;

  private final TaskScope scope;
  private final long limitBytes;
  private final long bufferBytes;
  private final long highWatermarkBytes;
  private final OwnedShards shards;

  /** Separate, so that a small load does not wait behind a 30 MB merge. */
  private final WeightedSemaphore smallOperations;

  private final WeightedSemaphore largeOperations;

  /** Separate, so that a load does not wait behind merges. */
  private final WeightedSemaphore largeMerges;

  private final WeightedSemaphore largeHandoffs;
  private final long largeCapacityBytes;

  /** The state that is being loaded. */
  private final MemoryPool incomingState;

  /** The resident state that running operations and incoming shards displace. */
  private final MemoryPool displacedState;

  private long takenBufferBytes;
  private long keyFilterBytes;
  private long layerIndexBytes;
  private boolean exhausted;

  /** One operation may use {@code bufferBytes} beside {@code limitBytes} without evicting cells. */
  public MemoryBudget(TaskScope scope, long limitBytes, long bufferBytes, OwnedShards shards) {
    this.scope = scope;
    this.limitBytes = limitBytes;
    this.bufferBytes = bufferBytes;
    this.highWatermarkBytes =
        limitBytes - Math.clamp(HEADROOM_BYTES, limitBytes / 25, limitBytes / 10);
    this.shards = shards;
    this.incomingState = new MemoryPool(limitBytes);
    this.displacedState = new MemoryPool(limitBytes);
    this.smallOperations = new WeightedSemaphore(Math.clamp(limitBytes / 48, 6L << 20, 16L << 20));
    this.largeCapacityBytes = Math.clamp(limitBytes / 10, 8L << 20, 56L << 20);
    this.largeOperations = new WeightedSemaphore(largeCapacityBytes);
    this.largeHandoffs = new WeightedSemaphore(largeCapacityBytes);
    this.largeMerges = new WeightedSemaphore(largeCapacityBytes);
  }

  /** Returns the available bytes below the low watermark of the node with {@code status}. */
  public static long computeSpareBytes(NodeStatus status) {
    return (long) (LOW_WATERMARK * status.getMemoryLimitBytes()) - status.getResidentBytes();
  }

  public long getResidentBytes() {
    return shards.sumOverShards(Shard::getHeapBytes) + keyFilterBytes + layerIndexBytes;
  }

  /** Sets the size of the indexes of cell files, for which cells are evicted. */
  public void setLayerIndexBytes(long bytes) {
    layerIndexBytes = bytes;
  }

  /** Sets the size of the filters of idempotency keys, for which cells are evicted. */
  public void setKeyFilterBytes(long bytes) {
    keyFilterBytes = bytes;
  }

  /** Returns the available bytes below the low watermark, which may be negative. */
  public long getSpareBytes() {
    return (long) (LOW_WATERMARK * limitBytes)
        - getResidentBytes()
        - incomingState.getReservedBytes()
        - displacedState.getReservedBytes();
  }

  /** Returns the available bytes below the high watermark, which may be negative. */
  public long getFreeBytes() {
    return -getExcessBytes() - incomingState.getReservedBytes();
  }

  /**
   * Returns how many bytes of a shard's resident cells a handoff may bring: all {@code
   * residentBytes} if they fit, and otherwise at least those of the shard's {@link UsageProfile}
   * for which cells with a longer idle time can be evicted.
   */
  public long computeHandoffBytes(long residentBytes, List<Long> usedBytesByClass) {
    long freeBytes = getFreeBytes();
    if (residentBytes <= freeBytes) {
      return residentBytes;
    }
    long admittedBytes =
        UsageProfile.estimateFrom(
                CellSample.sampleShards(shards, scope.getRandom()), scope.readNanos())
            .computeAdmittedBytes(usedBytesByClass, freeBytes);
    return Math.clamp(Math.max(freeBytes, admittedBytes), 0, residentBytes);
  }

  /**
   * Evicts cells for {@code bytes} of state that is not yet resident, until the result is closed.
   */
  public MemoryPool.Reservation displaceState(long bytes) {
    return displacedState.forceReserve(bytes);
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /** Returns whether eviction has caught up, and a large load would start at once. */
  boolean hasRoomForOptionalLoad() {
    return getExcessBytes() <= HEADROOM_BYTES && !largeOperations.hasWaiters();
  }

  /** Counts {@code bytes} of state that is not yet resident, until the result is closed. */
  public MemoryPool.Reservation reserveIncomingState(long bytes) {
    return incomingState.forceReserve(bytes);
  }

  /**
   * Returns whether cells in use keep the resident state well above the limit. The node then starts
   * no load and no command, until those cells are idle and have been evicted.
   */
  public boolean isExhausted() {
    return exhausted;
  }

  /**
   * Runs an operation that decodes or encodes {@code bytes} of state. It holds several copies of
   * them at its peak, so all such operations together may cover only a fraction of the limit. One
   * that is larger runs alone, after cells have been evicted for it.
   */
  public <T> CompletableFuture<T> runBuffered(
      long bytes, Supplier<CompletableFuture<T>> operation) {
    return getBufferLimiter(bytes).submit(bytes, () -> runInSharedBuffer(bytes, operation));
  }

  /** Returns whether an operation waits for the memory that one of {@code bytes} holds. */
  boolean hasWaitersBehind(long bytes) {
    return getBufferLimiter(bytes).hasWaiters();
  }

  /**
   * Like {@link #runBuffered}, for a handoff, whose shard's requests are waiting. It does not wait
   * for large loads or merges, which can read for minutes, unless it exceeds their capacity itself.
   * It then precedes all waiting operations.
   */
  public <T> CompletableFuture<T> runBufferedFirst(
      long bytes, Supplier<CompletableFuture<T>> operation) {
    WeightedSemaphore limiter =
        bytes > SMALL_OPERATION_BYTES && bytes <= largeCapacityBytes
            ? largeHandoffs
            : getBufferLimiter(bytes);
    return limiter.submitFirst(bytes, () -> runInSharedBuffer(bytes, operation));
  }

  /**
   * Like {@link #runBuffered}, for a compaction or a split, for which no request waits. A large one
   * runs beside the loads, unless eviction cannot free memory for both.
   */
  public <T> CompletableFuture<T> runMerge(long bytes, Supplier<CompletableFuture<T>> operation) {
    return bytes <= SMALL_OPERATION_BYTES
        ? runBuffered(bytes, operation)
        : largeMerges.submit(
            bytes,
            () ->
                PEAK_COPY_COUNT * bytes <= LOW_WATERMARK * limitBytes
                    ? runInSharedBuffer(bytes, operation)
                    : runBuffered(bytes, operation));
  }

  /** Evicts cells for the part of the operation that concurrent large ones leave no buffer for. */
  private <T> CompletableFuture<T> runInSharedBuffer(
      long bytes, Supplier<CompletableFuture<T>> operation) {
    if (bytes <= SMALL_OPERATION_BYTES) {
      return runAfterEviction(bytes, operation);
    }
    long peakBytes = PEAK_COPY_COUNT * bytes;
    long takenBytes = Math.min(peakBytes, bufferBytes - takenBufferBytes);
    takenBufferBytes += takenBytes;
    return runAfterDisplacing(peakBytes - takenBytes, operation)
        .whenComplete((_, _) -> takenBufferBytes -= takenBytes);
  }

  private WeightedSemaphore getBufferLimiter(long bytes) {
    return bytes <= SMALL_OPERATION_BYTES ? smallOperations : largeOperations;
  }

  /** Like {@link #runBuffered}, for an operation that another budget has admitted. */
  public <T> CompletableFuture<T> runAfterEviction(
      long bytes, Supplier<CompletableFuture<T>> operation) {
    return runAfterDisplacing(PEAK_COPY_COUNT * bytes - bufferBytes, operation);
  }

  private <T> CompletableFuture<T> runAfterDisplacing(
      long requiredBytes, Supplier<CompletableFuture<T>> operation) {
    if (requiredBytes <= 0) {
      return operation.get();
    }
    MemoryPool.Reservation displacement = displaceState(requiredBytes);
    long startNanos = scope.readNanos();
    return scope
        .waitUntil(() ->
            getExcessBytes() <= 0
                || getResidentBytes() <= HEADROOM_BYTES
                || scope.hasElapsed(startNanos, EVICTION_TIMEOUT))
        .thenCompose(_ -> operation.get())
        .whenComplete((_, _) -> displacement.close());
  }

  long getExcessBytes() {
    return getResidentBytes() + displacedState.getReservedBytes() - highWatermarkBytes;
  }

  /** Called after each round of evictions, which leaves only what cannot be evicted at once. */
  void updateExhaustion() {
    long toleratedBytes = limitBytes + Math.max(limitBytes / 10, MIN_TOLERATED_EXCESS_BYTES);
    exhausted = getResidentBytes() > Math.max(toleratedBytes, MIN_EXHAUSTED_BYTES);
  }
}
