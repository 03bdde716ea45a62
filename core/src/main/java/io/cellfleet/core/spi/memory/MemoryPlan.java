package io.cellfleet.core.spi.memory;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Divides a node's heap among cell state and the budgets that features add.
 *
 * <p>Shares are fractions of the working memory, so a higher limit of cell state shrinks them. What
 * no share claims holds garbage, and the allocations of cell code.
 *
 * <p>Invariant: a node joins only after {@link #checkCapacity} has found that all shares fit.
 *
 * <p>Thread-safe. The plan outlives incarnations, each of which adds the same shares again.
 */
public final class MemoryPlan {
  /** The default limit of cell state, in percent of the heap. */
  public static final int DEFAULT_CELL_PERCENT = 40;

  /** A higher limit leaves the garbage collector too little free heap. */
  public static final int MAX_CELL_PERCENT = 70;

  /** Added by the constructor, so that the check at start includes it. */
  private static final MemoryShare OPERATION_BUFFERS =
      new MemoryShare("loads and checkpoints", 1.0 / 6, 24L << 20);

  private final long heapBytes;
  private final long cellBytes;
  private final long operationBufferBytes;
  private final Map<String, Long> bytesByName = new LinkedHashMap<>();

  /**
   * @param cellBytes the limit of resident cell state
   * @param reserveBytes the part of {@code heapBytes} that must stay free
   */
  public MemoryPlan(long heapBytes, long cellBytes, long reserveBytes) {
    this(heapBytes, cellBytes, reserveBytes, OPERATION_BUFFERS.computeBytes(heapBytes - cellBytes));
  }

  private MemoryPlan(long heapBytes, long cellBytes, long reserveBytes, long operationBufferBytes) {
    this.heapBytes = heapBytes;
    this.cellBytes = cellBytes;
    this.operationBufferBytes = operationBufferBytes;
    bytesByName.put("cell state", cellBytes);
    bytesByName.put("free reserve", reserveBytes);
    bytesByName.put(OPERATION_BUFFERS.name(), operationBufferBytes);
  }

  /**
   * Returns a plan for a node without a heap of its own. Each share has its maximum, but operations
   * have their minimum buffers, so that tests with moderate sizes reach the evictions for them.
   */
  public static MemoryPlan createUnbounded() {
    return new MemoryPlan(
        /* heapBytes= */ 1L << 50,
        /* cellBytes= */ 0,
        /* reserveBytes= */ 0,
        OPERATION_BUFFERS.minBytes());
  }

  public static long computeDefaultCellBytes(long heapBytes) {
    return heapBytes / 100 * DEFAULT_CELL_PERCENT;
  }

  public long getCellBytes() {
    return cellBytes;
  }

  /** Returns the memory that one load or checkpoint may use without evicting cells. */
  public long getOperationBufferBytes() {
    return operationBufferBytes;
  }

  /**
   * Returns the size of {@code share}, and counts it once however often it is added. A limit of
   * cell state below the default enlarges no share, so the documented limits depend on the heap
   * alone.
   */
  public synchronized long addShare(MemoryShare share) {
    long bytes = computeBytes(share);
    bytesByName.put(share.name(), bytes);
    return bytes;
  }

  /**
   * Returns the size of {@code share} without adding it, for a buffer that is rarely full and so
   * uses what no share claims.
   */
  public long computeBytes(MemoryShare share) {
    return share.computeBytes(heapBytes - Math.max(cellBytes, computeDefaultCellBytes(heapBytes)));
  }

  /** Adds {@code share}, and returns an empty pool of its size. */
  public MemoryPool createPool(MemoryShare share) {
    return new MemoryPool(addShare(share));
  }

  /** Throws an {@link IllegalArgumentException} that names every size if the shares do not fit. */
  public synchronized void checkCapacity() {
    checkArgument(
        cellBytes <= heapBytes / 100 * MAX_CELL_PERCENT,
        "--memory-limit is %s MiB, expected at most %s% of the %s MiB heap; lower it, or raise -Xmx in JAVA_OPTS",
        cellBytes >> 20,
        MAX_CELL_PERCENT,
        heapBytes >> 20);
    long totalBytes = bytesByName.values().stream().mapToLong(Long::longValue).sum();
    checkArgument(
        totalBytes <= heapBytes,
        "The memory plan needs %s MiB, but the heap has %s MiB: %s; lower --memory-limit, or raise -Xmx in JAVA_OPTS",
        Math.ceilDiv(totalBytes, 1 << 20),
        heapBytes >> 20,
        describeShares());
  }

  /** Returns each share's name and size, such as {@code cell state 409 MiB, results 128 MiB}. */
  private String describeShares() {
    return bytesByName.entrySet().stream()
        .map(entry -> entry.getKey() + " " + (entry.getValue() >> 20) + " MiB")
        .collect(Collectors.joining(", "));
  }
}
