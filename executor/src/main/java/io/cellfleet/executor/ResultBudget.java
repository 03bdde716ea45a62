package io.cellfleet.executor;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of one node's results, from the state that a method reads to compute one until
 * its last byte has left the process. Each stage reserves a result before the previous stage
 * releases it: the worker, the wait for the commit or read check, and a peer or HTTP connection.
 *
 * <p>Invariant: a reservation grows only if at least its own size stays free. Large results
 * therefore never crowd out smaller ones.
 *
 * <p>Thread-safe. A small result needs no reservation, and so no lock.
 */
public final class ResultBudget {
  /** About as many requests as a node admits. They can all hold a small result at once. */
  private static final int MAX_SMALL_RESULTS = 20_000;

  private final long limitBytes;
  private volatile long reservedBytes;

  public ResultBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Leaves room for the copy that each stage makes, and for the garbage collector. */
  public static ResultBudget createForHeap() {
    return new ResultBudget(Runtime.getRuntime().maxMemory() / 8);
  }

  long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns false for a small result, which the limit on the number of requests bounds. */
  public boolean needsReservation(long bytes) {
    return bytes > limitBytes / MAX_SMALL_RESULTS;
  }

  Reservation openReservation() {
    return new Reservation();
  }

  /** Reserves {@code bytes} before they are allocated, or returns null if they do not fit. */
  public @Nullable Reservation tryReserve(long bytes) {
    var reservation = new Reservation();
    return reservation.growOrRelease(bytes) ? reservation : null;
  }

  /** Reserves the {@code bytes} of a result that the previous stage is about to release. */
  public synchronized Reservation forceReserve(long bytes) {
    var reservation = new Reservation();
    reservation.setCountedBytes(capBytes(bytes));
    return reservation;
  }

  /** Lets a result of any size proceed on a small heap, but only one such result at a time. */
  private long capBytes(long bytes) {
    return Math.min(bytes, limitBytes / 5 * 2);
  }

  /** One stage's share of the budget. The budget's monitor guards it. */
  public final class Reservation {
    private long countedBytes;
    private boolean released;

    private Reservation() {}

    /**
     * Grows to at least {@code totalBytes} and returns true, or else is released. That is one step,
     * so of several reservations that grow together, the last one finds the others' bytes free.
     */
    boolean growOrRelease(long totalBytes) {
      synchronized (ResultBudget.this) {
        long bytes = Math.max(countedBytes, capBytes(totalBytes));
        long freeBytes = limitBytes - (reservedBytes - countedBytes + bytes);
        if (released || (bytes > countedBytes && bytes > freeBytes)) {
          release();
          return false;
        }
        setCountedBytes(bytes);
        return true;
      }
    }

    /** Returns whether both this reservation and another one hold bytes. */
    boolean isContended() {
      synchronized (ResultBudget.this) {
        return countedBytes > 0 && reservedBytes > countedBytes;
      }
    }

    /** Idempotent. */
    public void release() {
      synchronized (ResultBudget.this) {
        released = true;
        setCountedBytes(0);
      }
    }

    private void setCountedBytes(long bytes) {
      reservedBytes = getReservedBytes() + bytes - countedBytes;
      countedBytes = bytes;
    }
  }
}
