package io.cellfleet.executor;

import io.cellfleet.core.spi.memory.MemoryPlan;

/**
 * The only reader of the heap's maximum size. It creates the {@link MemoryPlan}, and has the limits
 * that bound one object or call and therefore add nothing to the plan's total.
 */
public final class ProcessMemory {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** The heap that {@link HeapGuard} keeps free for the node's own allocations. */
  private static final long RESERVE_BYTES =
      Math.max(HEAP_BYTES / 16, Math.min(48 << 20, HEAP_BYTES / 8));

  /** Above this heap usage, {@link HeapGuard} stops calls. */
  static final long MAX_USED_HEAP_BYTES = HEAP_BYTES - RESERVE_BYTES;

  /** The reserve holds a value of 6 MiB for each of this many calls that start together. */
  static final int MAX_NEW_CALL_COUNT = (int) Math.max(4, RESERVE_BYTES / (6 << 20));

  /** A call that retains this much of a full heap is defective. */
  static final long ATTRIBUTION_THRESHOLD_BYTES = HEAP_BYTES / 8;

  /** What one call of cell code may allocate, garbage included. */
  static final long MAX_CALL_ALLOCATION_BYTES = Math.max(256 << 20, HEAP_BYTES / 4);

  /** Decoding copies an object of the bucket once, so a larger one would exhaust the heap. */
  public static final long MAX_OBJECT_BYTES = Math.min(1 << 30, HEAP_BYTES / 3);

  /** The network buffers of one listener's connections of one kind, outside any other budget. */
  public static final long CONNECTION_BUFFER_BYTES =
      Math.clamp(HEAP_BYTES / 32, 4L << 20, 32L << 20);

  /** The forwarded requests that wait for admission, from all peers. */
  public static final long FORWARDED_REQUEST_BYTES = Math.max(HEAP_BYTES / 32, 4L << 20);

  /** The unsent requests to all peers, above which a connection with a backlog takes no more. */
  public static final long PEER_SEND_BUFFER_BYTES = Math.max(HEAP_BYTES / 16, 32L << 20);

  /** The verified scoped tokens of a node that accepts them. The maximum holds about 20,000. */
  public static final long TOKEN_CACHE_BYTES = Math.min(HEAP_BYTES / 32, 40L << 20);

  /** 256 KiB are several times the buffers of a connection with an incomplete TLS handshake. */
  public static final long MAX_UNAUTHENTICATED_CONNECTIONS = HEAP_BYTES / (256 << 10);

  /** The heap that every node commits during its warm-up. */
  public static final int INITIAL_HEAP_BYTES = (int) Math.min(640 << 20, HEAP_BYTES / 8);

  /** The most that a joining node commits in advance for the cells of a peer. */
  public static final long MAX_PREALLOCATED_BYTES = (long) (HEAP_BYTES * 0.6);

  private ProcessMemory() {}

  /** {@code cellBytes} is the limit of resident cell state. */
  public static MemoryPlan createPlan(long cellBytes) {
    return new MemoryPlan(HEAP_BYTES, cellBytes, RESERVE_BYTES);
  }

  public static MemoryPlan createDefaultPlan() {
    return createPlan(MemoryPlan.computeDefaultCellBytes(HEAP_BYTES));
  }

  /**
   * Throws an {@link IllegalArgumentException} if a full heap would exceed the machine's memory.
   */
  public static void checkMachineMemory() {
    MachineMemory.read().checkHeap(HEAP_BYTES);
  }
}
