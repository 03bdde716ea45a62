package io.cellfleet.executor;

import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.spi.memory.MemoryPool.Reservation;
import io.cellfleet.core.spi.memory.MemoryShare;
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

  /** An eighth of the heap by default. Each stage also makes a copy, which is soon garbage. */
  private static final MemoryShare SHARE = new MemoryShare("results", 5.0 / 24, /* minBytes= */ 0);

  private final MemoryPool pool;

  public ResultBudget(long limitBytes) {
    pool = new MemoryPool(limitBytes);
  }

  public ResultBudget(MemoryPlan plan) {
    this(plan.addShare(SHARE));
  }

  long getLimitBytes() {
    return pool.getCapacityBytes();
  }

  public long getReservedBytes() {
    return pool.getReservedBytes();
  }

  /** Returns false for a small result, which the limit on the number of requests bounds. */
  public boolean needsReservation(long bytes) {
    return bytes > getLimitBytes() / MAX_SMALL_RESULTS;
  }

  Reservation openReservation() {
    return pool.openReservation();
  }

  /** Reserves {@code bytes} before they are allocated, or returns null if they do not fit. */
  public @Nullable Reservation tryReserve(long bytes) {
    Reservation reservation = pool.openReservation();
    return growOrClose(reservation, bytes) ? reservation : null;
  }

  /** Reserves the {@code bytes} of a result that the previous stage is about to release. */
  public Reservation forceReserve(long bytes) {
    return pool.forceReserve(capBytes(bytes));
  }

  /** Grows {@code reservation} to at least {@code totalBytes}, or closes it and returns false. */
  boolean growOrClose(Reservation reservation, long totalBytes) {
    long bytes = capBytes(totalBytes);
    return reservation.growOrClose(bytes, /* minAvailableBytes= */ bytes);
  }

  /** Lets a result of any size proceed on a small heap, but only one such result at a time. */
  private long capBytes(long bytes) {
    return Math.min(bytes, getLimitBytes() / 5 * 2);
  }
}
