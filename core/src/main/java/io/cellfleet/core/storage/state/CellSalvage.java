package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.proto.CellChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Rebuilds one cell from the changes that remain after some have been lost.
 *
 * <p>Invariant: the keys of the cell's code and its alarms are a state that the cell has had. A
 * change that follows a lost one is therefore discarded, unless it deletes the cell. A deletion
 * keeps the cell's pending work, which {@link WorkRepair} then makes consistent. If any change may
 * be missing, the cell's version and its sequence number continue from a {@link VersionFloor}.
 *
 * <p>Not thread-safe.
 */
public final class CellSalvage {

  /** Of the changes from one version, the one that reaches furthest contains the others. */
  public static final Comparator<CellChange> REPLAY_ORDER =
      Comparator.comparingLong(CellChange::getPreviousVersion)
          .thenComparing(CellChanges::advancesVersion)
          .thenComparing(Comparator.comparingLong(CellChange::getVersion).reversed());

  /**
   * A cell that may lack changes.
   *
   * @param retainedVersion the version whose state the cell has now, or 0 if it is empty
   * @param certain whether a later change proves that one is missing
   * @param pendingWork whether that state has messages, calls or tasks, which may have taken effect
   */
  public record Loss(CellId cell, long retainedVersion, boolean certain, boolean pendingWork) {}

  /** {@code change} leads from version 0 to the cell's new state. */
  public record Result(Optional<CellChange> change, Optional<Loss> loss) {}

  private final CellId cell;
  private final List<CellChange> chain = new ArrayList<>();

  /** The writes of discarded changes which prove that a message must not be delivered again. */
  private final Map<ByteString, Optional<ByteString>> finishedMessages = new HashMap<>();

  private long version;

  private boolean mayLackChange;
  private boolean lacksChange;

  public CellSalvage(CellId cell) {
    this.cell = cell;
  }

  /** Notes that changes of this cell may have been lost after those that were added so far. */
  public void addGap() {
    mayLackChange = true;
  }

  /** Adds the next change. One that the earlier changes contain is ignored. */
  public void addChange(CellChange change) {

    if (change.getPreviousVersion() > version) {
      lacksChange = true;
      if (CellChanges.deletesCell(change)) {
        appendChange(change);
      } else {
        finishedMessages.putAll(WrittenWork.findFinishedMessages(change));
      }
    } else if (change.getPreviousVersion() == version || change.getVersion() > version) {
      mayLackChange = false;
      if (change.getPreviousVersion() == 0 && version > 0) {
        // A whole state has no deletions, so it must replace an older one.
        chain.clear();
        version = 0;
      }
      appendChange(change);
    }
  }

  /** {@code floor} is the {@link VersionFloor} of the generation that will have the result. */
  public Result buildResult(long floor) {
    Optional<CellChange> merged = mergeChanges(chain);
    if (!mayLackChange && !lacksChange) {
      return new Result(merged, Optional.empty());
    }
    Table data = merged.map(CellState.EMPTY::applyChange).orElse(CellState.EMPTY).data();
    ByteString repair = buildRepair(data, floor);
    Table repaired = data.applyRun(repair);
    CellChange finalChange =
        CellChange.newBuilder()
            .setType(cell.type())
            .setId(cell.id())
            .setHash(cell.hash())
            .setPreviousVersion(version)
            .setVersion(floor)
            .setWakeupDateSeconds(PendingWork.computeWakeupDate(repaired))
            .setData(repair)
            .build();
    return new Result(
        mergeChanges(Stream.concat(merged.stream(), Stream.of(finalChange)).toList()),
        Optional.of(new Loss(cell, version, lacksChange, PendingWork.countBytes(repaired) > 0)));
  }

  private void appendChange(CellChange change) {
    chain.add(change.toBuilder().setPreviousVersion(version).build());
    version = change.getVersion();
  }

  /** A reused sequence number would match the receipt of a lost message. */
  private ByteString buildRepair(Table data, long floor) {
    var transaction = new Transaction(data);
    transaction.allowWrites();
    transaction.writeKey(SystemKeys.OUTBOX_SEQUENCE, SystemKeys.encodeLong(floor));
    finishedMessages.forEach((key, value) -> {
      if (data.get(key) != null) {
        value.ifPresentOrElse(
            entry -> transaction.writeKey(key, entry), () -> transaction.deleteKey(key));
      }
    });
    ByteString messageWrites = encodeWrites(transaction);
    transaction.allowWrites();
    WorkRepair.repairWork(transaction, data.applyRun(messageWrites));
    return encodeWrites(transaction);
  }

  private static ByteString encodeWrites(Transaction transaction) {
    return UnsafeByteOperations.unsafeWrap(SortedRun.encode(transaction.takeMutations()));
  }

  private static Optional<CellChange> mergeChanges(List<CellChange> changes) {
    return CellChanges.mergeByCell(changes, 0).stream().findFirst();
  }
}
