package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.proto.CellChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Rebuilds one cell from the changes that remain after some have been lost.
 *
 * <p>Invariant: the result is a state that the cell has had. A change that follows a lost one is
 * therefore discarded, unless it deletes the cell. If any change may be missing, the cell's version
 * and its message sequence number exceed every value that the cell has used.
 *
 * <p>Not thread-safe.
 */
public final class CellSalvage {
  /** Exceeds the number of changes, messages and tasks of one cell that an object can hold. */
  public static final long VERSION_INCREMENT = 1_000_000_000;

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
  private long version;
  private long highestVersion;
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
    highestVersion = Math.max(highestVersion, change.getVersion());
    if (change.getPreviousVersion() > version) {
      lacksChange = true;
      if (CellChanges.deletesCell(change)) {
        appendChange(change);
      }
    } else if (change.getPreviousVersion() == version || change.getVersion() > version) {
      mayLackChange = false;
      appendChange(change);
    }
  }

  public Result buildResult() {
    if (!mayLackChange && !lacksChange) {
      return new Result(mergeChanges(chain), Optional.empty());
    }
    CellState state = mergeChanges(chain).map(CellState.EMPTY::applyChange).orElse(CellState.EMPTY);
    List<CellChange> changes = new ArrayList<>(chain);
    changes.add(buildIncrement(state));
    return new Result(
        mergeChanges(changes),
        Optional.of(
            new Loss(cell, version, lacksChange, PendingWork.countBytes(state.data()) > 0)));
  }

  private void appendChange(CellChange change) {
    chain.add(change.toBuilder().setPreviousVersion(version).build());
    version = change.getVersion();
  }

  /** A reused version would satisfy {@code If-Match}, and a reused sequence number a receipt. */
  private CellChange buildIncrement(CellState state) {
    ByteString lastSequence = state.data().get(SystemKeys.OUTBOX_SEQUENCE);
    long sequence =
        (lastSequence == null ? 0 : SystemKeys.decodeLong(lastSequence)) + VERSION_INCREMENT;
    byte[] data =
        SortedRun.encode(
            Map.of(SystemKeys.OUTBOX_SEQUENCE, Optional.of(SystemKeys.encodeLong(sequence))));
    return CellChange.newBuilder()
        .setType(cell.type())
        .setId(cell.id())
        .setHash(cell.hash())
        .setPreviousVersion(version)
        .setVersion(highestVersion + VERSION_INCREMENT)
        .setWakeupDateSeconds(state.wakeupDateSeconds())
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  private static Optional<CellChange> mergeChanges(List<CellChange> changes) {
    return CellChanges.mergeByCell(changes, 0).stream().findFirst();
  }
}
