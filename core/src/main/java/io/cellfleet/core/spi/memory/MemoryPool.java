package io.cellfleet.core.spi.memory;

/**
 * Counts reserved bytes against a capacity. It allocates nothing.
 *
 * <p>Invariant: the reserved bytes are the sum of the open reservations. Only {@link #forceReserve}
 * takes them above the capacity.
 *
 * <p>Thread-safe.
 */
public final class MemoryPool {
  private final long capacityBytes;
  private volatile long reservedBytes;

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the unreserved bytes, which are negative while the pool is above its capacity. */
  public long getAvailableBytes() {
    return capacityBytes - reservedBytes;
  }

  /** Returns a reservation of 0 bytes, which can grow. */
  public Reservation openReservation() {
    return new Reservation();
  }

  /** Reserves {@code bytes} even above the capacity, because they are allocated or admitted. */
  public synchronized Reservation forceReserve(long bytes) {
    var reservation = new Reservation();
    reservation.setBytes(bytes);
    return reservation;
  }

  /** One holder's bytes. The pool's monitor guards every change. */
  public final class Reservation implements AutoCloseable {
    private volatile long bytes;
    private boolean closed;

    private Reservation() {}

    public long getBytes() {
      return bytes;
    }

    /**
     * Grows to at least {@code totalBytes} if that leaves {@code minAvailableBytes} in the pool,
     * and otherwise closes and returns false. That is one atomic step, so of several reservations
     * that grow together, the last one finds the others' bytes available.
     */
    public boolean growOrClose(long totalBytes, long minAvailableBytes) {
      synchronized (MemoryPool.this) {
        long addedBytes = totalBytes - bytes;
        if (closed || (addedBytes > 0 && getAvailableBytes() - addedBytes < minAvailableBytes)) {
          close();
          return false;
        }
        setBytes(Math.max(bytes, totalBytes));
        return true;
      }
    }

    /** Returns whether both this reservation and another one hold bytes. */
    public boolean isContended() {
      synchronized (MemoryPool.this) {
        return bytes > 0 && reservedBytes > bytes;
      }
    }

    /** Returns the bytes to the pool. Idempotent; a closed reservation cannot grow. */
    @Override
    public void close() {
      synchronized (MemoryPool.this) {
        closed = true;
        setBytes(0);
      }
    }

    private void setBytes(long newBytes) {
      reservedBytes = getReservedBytes() + newBytes - bytes;
      bytes = newBytes;
    }
  }
}
