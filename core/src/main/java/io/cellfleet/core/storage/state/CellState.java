package io.cellfleet.core.storage.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One immutable version of a cell.
 *
 * @param version the number of commands that have written to the cell
 * @param data the keys of the cell's code, and the {@link SystemKeys}
 * @param replies the key space of {@link IdempotencyRecords}
 * @param wakeupDateSeconds when an alarm or {@link PendingWork} next needs the owner to act, or 0
 */
public record CellState(long version, Table data, Table replies, long wakeupDateSeconds) {
  /**
   * The {@link #wakeupDateSeconds} of a cell with an outbox entry, a ready continuation or a new
   * task.
   */
  public static final long IMMEDIATE_WAKEUP = 1;

  public static final CellState EMPTY = new CellState(0, BTree.EMPTY, BTree.EMPTY, 0);

  /**
   * Decodes whole states, as {@link #toChange} or a merge of all of a cell's changes yields them.
   */
  public static Map<CellId, CellState> buildStates(List<CellChange> changes) {
    Map<CellId, CellState> states = new LinkedHashMap<>();
    changes.forEach(change -> states.put(CellId.of(change), EMPTY.applyChange(change)));
    return states;
  }

  /**
   * Returns false if this state includes {@code change}, which is from the same cell's history. A
   * change that only adds idempotency records keeps the version, so this may return true for one
   * that is already included. Applying it twice is harmless.
   */
  public boolean mayLackChange(CellChange change) {
    return change.getVersion() > version || change.getPreviousVersion() == version;
  }

  /** Returns the state after {@code change}, which must start at this version. */
  public CellState applyChange(CellChange change) {
    CellChanges.checkSuccessor(version, change);
    return new CellState(
        change.getVersion(),
        data.applyRun(change.getData()),
        replies.applyRun(change.getReplies()),
        change.getWakeupDateSeconds());
  }

  /**
   * Returns the change that a command makes to this state: its mutations and its idempotency
   * record. Without mutations it keeps the version.
   */
  public CellChange createChange(
      CellId cellId, CellRequest command, ExecutionResult result, long dateSeconds) {
    return createChange(cellId, command, result, dateSeconds, /* floor= */ 0);
  }

  /**
   * The first write of a cell also stores {@link #applyFloor}, and gets a version above {@code
   * floor}.
   */
  public CellChange createChange(
      CellId cellId, CellRequest command, ExecutionResult result, long dateSeconds, long floor) {
    boolean storesFloor = needsFloor(floor) && !result.mutations().isEmpty();
    long newVersion =
        result.mutations().isEmpty() ? version : VersionFloor.getNextVersion(version, floor);
    ByteString mutations =
        UnsafeByteOperations.unsafeWrap(
            SortedRun.encode(
                EquivalentVersions.extendRange(this, newVersion, command, result.mutations())));
    if (storesFloor) {
      mutations =
          SortedRun.merge(
              SortedRun.openCursor(Outbox.encodeSequence(floor)),
              SortedRun.openCursor(mutations),
              /* keepDeletions= */ true);
    }
    ByteString records =
        IdempotencyRecords.encodeRecords(data, command, newVersion, result, dateSeconds);
    if (result.mutations().containsKey(SystemKeys.RANGE_TOMBSTONE)) {
      // The purge must wait for every record, even one that was stamped with a date in the future.
      records = IdempotencyRecords.addFutureRecords(records, replies, dateSeconds);
    }
    return newChangeBuilder(cellId)
        .setWakeupDateSeconds(computeWakeupAfter(result))
        .setPreviousVersion(version)
        .setVersion(newVersion)
        .setData(mutations)
        .setReplies(records)
        .build();
  }

  /**
   * Returns the state on which a command runs under the {@link VersionFloor} {@code floor}. If the
   * cell has never been written, its sequence numbers start there.
   */
  public CellState applyFloor(long floor) {
    return needsFloor(floor) ? withData(data.applyRun(Outbox.encodeSequence(floor))) : this;
  }

  private boolean needsFloor(long floor) {
    return version == 0 && floor > 0;
  }

  /** Returns the change after which {@code record} lasts as if written at {@code dateSeconds}. */
  public CellChange createRenewal(
      CellId cellId, IdempotencyRecords.IdempotencyRecord record, long dateSeconds) {
    return newChangeBuilder(cellId)
        .setWakeupDateSeconds(wakeupDateSeconds)
        .setPreviousVersion(version)
        .setVersion(version)
        .setReplies(IdempotencyRecords.encodeRenewal(record, dateSeconds))
        .setRenewsDeletedRecord(data.get(SystemKeys.RANGE_TOMBSTONE) != null)
        .build();
  }

  /** Returns the change that leads from the empty state to this one. */
  public CellChange toChange(CellId cellId) {
    return newChangeBuilder(cellId)
        .setVersion(version)
        .setWakeupDateSeconds(wakeupDateSeconds)
        .setData(data.toRun())
        .setReplies(replies.toRun())
        .build();
  }

  /**
   * Returns this version without the idempotency records written before {@code horizonDateSeconds}.
   */
  public CellState expireReplies(long horizonDateSeconds) {
    Table remaining = replies.removeBelow(IdempotencyRecords.getLowestKey(horizonDateSeconds));
    return remaining.getEncodedBytes() == replies.getEncodedBytes()
        ? this
        : new CellState(version, data, remaining, wakeupDateSeconds);
  }

  /** Returns this version without the least recently used half of its resident data, or more. */
  public CellState evictPages() {
    return withData(data.evictPages());
  }

  /**
   * Returns this version with the pages that were loaded into {@code previous}, the preceding
   * version, while this one was being computed.
   */
  @SuppressWarnings("ReferenceEquality") // Speculative commands depend on the state's identity.
  public CellState adoptPages(CellState previous) {
    if (data instanceof PagedTable table && previous.data instanceof PagedTable previousTable) {
      Table adopted = table.adoptPages(previousTable);
      return adopted == data ? this : withData(adopted);
    }
    return this;
  }

  CellState withData(Table newData) {
    return new CellState(version, newData, replies, wakeupDateSeconds);
  }

  public long getHeapBytes() {
    return data.getHeapBytes() + replies.getHeapBytes();
  }

  /** Returns about how many bytes of this version {@code previous} does not hold too. */
  public long countUnsharedBytes(CellState previous) {
    return data.countUnsharedBytes(previous.data) + replies.countUnsharedBytes(previous.replies);
  }

  private long computeWakeupAfter(ExecutionResult result) {
    if (!Iterables.any(result.mutations().keySet(), SystemKeys::isSystemKey)) {
      return wakeupDateSeconds;
    }
    return PendingWork.computeWakeupDate(data.applyResult(result));
  }

  private static CellChange.Builder newChangeBuilder(CellId cellId) {
    return CellChange.newBuilder().setType(cellId.type()).setId(cellId.id()).setHash(cellId.hash());
  }
}
