package io.cellfleet.core.cell.subscription;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.state.CellId;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A query that an owner evaluates for all entry nodes, under one generation of its shard.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class RegisteredQuery {
  /** A time that is later than any other. */
  static final long NEVER = Long.MAX_VALUE;

  private static final int OVERHEAD_BYTES = 640;
  private static final int RECIPIENT_BYTES = 160;

  /** Identifies a query among those of its cell. */
  record Key(CellRequest request, long generation) {}

  record Recipient(PollSession session, long registrationId) {}

  final CellId cellId;
  final Key key;
  final Set<Recipient> recipients = new LinkedHashSet<>();

  /** The time of the earliest change that no evaluation has started on. */
  long changeNanos = NEVER;

  /** The time of the earliest change that only the running evaluation includes. */
  long evaluatedChangeNanos = NEVER;

  /** The start of the latest evaluation. */
  long evaluationNanos;

  private final MemoryPool.Reservation reservation;
  private int resultBytes;

  RegisteredQuery(CellId cellId, Key key, MemoryPool memory) {
    this.cellId = cellId;
    this.key = key;
    this.reservation = memory.openReservation();
  }

  /** Returns the time of the earliest change whose result has not been queued. */
  long getUnpublishedChangeNanos() {
    return Math.min(changeNanos, evaluatedChangeNanos);
  }

  /**
   * Returns false if the query does not fit in memory. It counts with its largest result, because
   * all sessions share the one instance of an unsent result.
   */
  boolean tryReserveMemory(int newResultBytes) {
    resultBytes = Math.max(resultBytes, newResultBytes);
    return reservation.growOrClose(
        OVERHEAD_BYTES
            + key.request().getSerializedSize()
            + (long) RECIPIENT_BYTES * recipients.size()
            + resultBytes,
        /* minAvailableBytes= */ 0);
  }

  void releaseMemory() {
    reservation.close();
  }
}
