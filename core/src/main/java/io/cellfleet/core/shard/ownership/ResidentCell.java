package io.cellfleet.core.shard.ownership;

import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.LoadedPage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cell in its owner's memory. Commands see the applied state, so they do not wait for earlier
 * commits. Queries see the committed state, so they do not wait for writes in flight.
 */
public final class ResidentCell {
  /**
   * The objects around a cell's pages: this one, its id, its state and its entries in the shard.
   */
  private static final int OVERHEAD_BYTES = 320;

  private static final long NEVER_ACCESSED = Long.MIN_VALUE;

  /** The idle time of a cell without a request, which is therefore evicted first. */
  private static final long MAX_IDLE_NANOS = Duration.ofDays(30).toNanos();

  private record UncommittedState(long sequence, CellState state) {}

  private final CellId id;
  private CellState committedState;

  /** Oldest first. Null rather than empty, since most cells are idle. */
  private @Nullable Deque<UncommittedState> uncommittedStates;

  private long accessNanos = NEVER_ACCESSED;

  ResidentCell(CellId id, CellState committedState) {
    this.id = id;
    this.committedState = committedState;
  }

  public CellId getId() {
    return id;
  }

  public CellState getAppliedState() {
    return uncommittedStates == null ? committedState : uncommittedStates.getLast().state();
  }

  /** Returns the latest version that is known to be committed. */
  public long getCommittedVersion() {
    return committedState.version();
  }

  /** Returns the sequence that must commit before a response may reveal the applied state. */
  public long getAppliedSequence() {
    return uncommittedStates == null ? 0 : uncommittedStates.getLast().sequence();
  }

  /**
   * Discards the versions that {@code committedSequence} supersedes, and returns the latest
   * committed one.
   */
  public CellState advanceCommittedState(long committedSequence) {
    while (uncommittedStates != null
        && uncommittedStates.getFirst().sequence() <= committedSequence) {
      committedState = uncommittedStates.removeFirst().state();
      if (uncommittedStates.isEmpty()) {
        uncommittedStates = null;
      }
    }
    return committedState;
  }

  /** Returns the time since the last request, which is negative while the cell is retained. */
  public long getIdleNanos(long nowNanos) {
    return accessNanos == NEVER_ACCESSED
        ? MAX_IDLE_NANOS
        : Math.min(nowNanos - accessNanos, MAX_IDLE_NANOS);
  }

  /** A cell is not evicted before {@code nanos}, which may be in the future. */
  public void recordAccess(long nanos) {
    accessNanos = Math.max(accessNanos, nanos);
  }

  public long getHeapBytes() {
    return getAppliedState().getHeapBytes() + OVERHEAD_BYTES + id.id().length();
  }

  void addUncommittedState(long sequence, CellState state) {
    CellState adopted = state.adoptPages(getAppliedState());
    if (uncommittedStates == null) {
      uncommittedStates = new ArrayDeque<>(2);
    }
    uncommittedStates.add(new UncommittedState(sequence, adopted));
  }

  void addPage(LoadedPage page) {
    committedState = page.addTo(committedState);
    if (uncommittedStates != null) {
      for (int count = uncommittedStates.size(); count > 0; count--) {
        UncommittedState oldest = uncommittedStates.removeFirst();
        uncommittedStates.add(new UncommittedState(oldest.sequence(), page.addTo(oldest.state())));
      }
    }
  }

  void replaceCommittedState(UnaryOperator<CellState> update) {
    committedState = update.apply(committedState);
  }
}
