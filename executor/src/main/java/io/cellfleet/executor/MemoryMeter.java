package io.cellfleet.executor;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.state.Table;
import io.cellfleet.executor.codec.Json;
import java.util.Iterator;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One execution's view of its cell's state. It reserves {@link ResultBudget} for each value before
 * that is decoded, and for each write and each part of the result before that is buffered.
 *
 * <p>The worker owns each instance. The event loop may call {@link #release}, {@link #isContended}
 * and the getters.
 */
final class MemoryMeter implements StateSnapshot {
  /** An estimate of the decoded objects of a value, in addition to twice its bytes. */
  private static final int VALUE_OVERHEAD_BYTES = 128;

  /** The same for each element of a list or map within a value. */
  private static final int ELEMENT_OVERHEAD_BYTES = 64;

  /** A command's result is also copied into its change, and into its idempotency record. */
  static final int RECORDED_RESULT_COPY_COUNT = 3;

  /** Less than the changes that a batch of commands may hold without a reservation. */
  private static final long MIN_BATCH_WORKING_SET_BYTES = 1 << 20;

  private final StateSnapshot state;
  private final ResultBudget budget;
  private final MemoryPool.Reservation reservation;
  private final boolean hasInitialBytes;
  private final StateAccessMeter accessMeter = new StateAccessMeter();

  /** Reads beyond the size of the cell repeat earlier ones, whose objects are usually garbage. */
  private long unreadBytes;

  private LongConsumer largeValueListener = _ -> {};
  private long smallWorkingSetBytes;
  private long decodedBytes;
  private long elementBytes;
  private long writtenBytes;
  private long resultBytes;
  private int resultCopyCount = 1;
  private long initialBudgetBytes;
  private boolean hasConcurrentCalls;
  private boolean refused;
  private volatile boolean released;
  private volatile long requestedBytes;

  MemoryMeter(StateSnapshot state, ResultBudget budget) {
    this(state, budget, budget.openReservation(), false);
  }

  private MemoryMeter(
      StateSnapshot state,
      ResultBudget budget,
      MemoryPool.Reservation reservation,
      boolean hasInitialBytes) {
    this.hasInitialBytes = hasInitialBytes;
    this.state = state;
    this.budget = budget;
    this.reservation = reservation;
    smallWorkingSetBytes = budget.getLimitBytes() / WorkerPool.MAX_WORKER_COUNT;
    unreadBytes = state instanceof Table table ? table.getEncodedBytes() : Long.MAX_VALUE;
  }

  /**
   * Returns a meter for a later command of a {@link CommandBatch}. It refuses every reservation,
   * because a large result would wait for its turn outside the budget.
   */
  static MemoryMeter createForLaterCommand(StateSnapshot state, ResultBudget budget) {
    var meter = new MemoryMeter(state, budget);
    meter.smallWorkingSetBytes = Math.max(meter.smallWorkingSetBytes, MIN_BATCH_WORKING_SET_BYTES);
    meter.release();
    return meter;
  }

  /** Returns a meter of the same state that starts with {@code initialReservation}. */
  MemoryMeter createRetry(MemoryPool.Reservation initialReservation) {
    return new MemoryMeter(state, budget, initialReservation, true);
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    ByteString value = state.get(key);
    if (value != null) {
      countValue(key, value);
    }
    return value;
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
    return countEntries(state.scanFrom(fromKey));
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
    return countEntries(state.scanBefore(toKey));
  }

  private Iterator<Map.Entry<ByteString, ByteString>> countEntries(
      Iterator<Map.Entry<ByteString, ByteString>> entries) {
    return Iterators.transform(
        entries,
        entry -> {
          countValue(entry.getKey(), entry.getValue());
          return entry;
        });
  }

  /**
   * Called before the method runs. It builds its result before it can reserve memory for it, so
   * while the node has large results, or other calls of the method may hold its first large values,
   * it starts only if the heap has room.
   */
  void waitForHeap() {
    if (Thread.currentThread() instanceof WorkerThread worker) {
      worker.getHeapGuard().startCall();
      initialBudgetBytes = budget.getReservedBytes();
      if (initialBudgetBytes > 0 || hasConcurrentCalls) {
        worker.getHeapGuard().waitForReserve(0);
      }
    }
  }

  void setHasConcurrentCalls(boolean hasConcurrentCalls) {
    this.hasConcurrentCalls = hasConcurrentCalls;
  }

  /**
   * {@code listener} is called when the method has built a value that its reservation did not
   * cover, and that the workers of a method cannot all hold at once. It gets the size, or {@code
   * Long.MAX_VALUE} if that is unknown.
   */
  void setLargeValueListener(LongConsumer listener) {
    largeValueListener = listener;
  }

  /** Returns whether the method, which has thrown an {@link OutOfMemoryError}, is to blame. */
  boolean isCauseOfShortage() {
    if (isContended()) {
      return false;
    }
    // A reserved result can have a copy in each stage.
    long sharedBytes =
        RECORDED_RESULT_COPY_COUNT * Math.max(initialBudgetBytes, budget.getReservedBytes());
    return !(Thread.currentThread() instanceof WorkerThread worker)
        || worker.getHeapGuard().isCauseOfShortage(sharedBytes);
  }

  void setWrittenBytes(long bytes) {
    reportIfLarge(bytes - writtenBytes);
    writtenBytes = bytes;
    reserveMemory();
  }

  void countResultBytes(int bytes) {
    resultBytes += bytes;
    reportIfLarge(resultBytes);
    try {
      reserveMemory();
    } catch (InvocationAbortedError refusal) {
      // The rest of the result has an unknown size.
      if (resultBytes > decodedBytes) {
        largeValueListener.accept(Long.MAX_VALUE);
      }
      throw refusal;
    }
  }

  void countCommandResultBytes(int bytes) {
    resultCopyCount = RECORDED_RESULT_COPY_COUNT;
    countResultBytes(bytes);
  }

  /** Returns whether the budget has refused this execution, even if cell code caught the error. */
  boolean isRefused() {
    return refused;
  }

  /** Returns whether this execution is one of several that hold much memory. */
  boolean isContended() {
    return reservation.isContended();
  }

  long getRequestedBytes() {
    return requestedBytes;
  }

  StateAccessMeter getAccessMeter() {
    return accessMeter;
  }

  /** Frees the reservation. From then on, whatever needs one is refused. */
  void release() {
    released = true;
    if (hasInitialBytes || requestedBytes > 0) {
      reservation.close();
    }
  }

  /** The reservation for the state that the method has read also covers a value made from it. */
  private void reportIfLarge(long valueBytes) {
    if (valueBytes - decodedBytes > budget.getLimitBytes() / Bulkhead.MAX_WORKERS_PER_METHOD) {
      largeValueListener.accept(valueBytes);
    }
  }

  private void countValue(ByteString key, ByteString value) {
    if (unreadBytes > 0) {
      long bytes = (long) key.size() + value.size();
      unreadBytes -= bytes;
      decodedBytes += 2 * bytes + VALUE_OVERHEAD_BYTES;
      if (hasLargeWorkingSet()) {
        elementBytes += ELEMENT_OVERHEAD_BYTES * Json.estimateElementCount(value);
      }
      reserveMemory();
    }
  }

  /** The number of workers bounds the memory of small reads and writes. */
  private boolean hasLargeWorkingSet() {
    return decodedBytes + writtenBytes > smallWorkingSetBytes;
  }

  private void reserveMemory() {
    if (budget.needsReservation(resultBytes) || hasLargeWorkingSet()) {
      // In the opposite order to release(), so that at least one of the two sees the other.
      requestedBytes = decodedBytes + elementBytes + writtenBytes + resultCopyCount * resultBytes;
      if (released || !budget.growOrClose(reservation, requestedBytes)) {
        refused = true;
        throw new InvocationAbortedError();
      }
    }
  }
}
