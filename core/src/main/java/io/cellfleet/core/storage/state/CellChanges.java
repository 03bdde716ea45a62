package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Combines consecutive changes, which is all that a checkpoint, a compaction and a load do. */
public final class CellChanges {
  private CellChanges() {}

  /**
   * Returns one change per cell, in cell order, without idempotency records that were written
   * before {@code horizonDateSeconds}. Each cell's changes must appear in version order. A cell
   * whose changes held nothing but such records is omitted. The result has no {@code key_entries},
   * so a caller that stores it must store them first.
   */
  public static List<CellChange> mergeByCell(
      Iterable<CellChange> changes, long horizonDateSeconds) {
    SortedMap<CellId, List<CellChange>> byCell = new TreeMap<>();
    for (CellChange change : changes) {
      byCell.computeIfAbsent(CellId.of(change), _ -> new ArrayList<>()).add(change);
    }
    byte[] lowestReply = SortedRun.encodeBound(IdempotencyRecords.getLowestKey(horizonDateSeconds));
    return byCell.values().stream()
        .map(cellChanges -> removeRepliesBelow(mergeChanges(cellChanges), lowestReply))
        .map(CellChanges::removeKeyEntries)
        .filter(change -> advancesVersion(change) || !change.getReplies().isEmpty())
        .toList();
  }

  /** Returns false for a change that only adds idempotency records. */
  public static boolean advancesVersion(CellChange change) {
    return change.getVersion() != change.getPreviousVersion();
  }

  public static boolean deletesCell(CellChange change) {
    return SortedRun.containsRangeTombstone(change.getData());
  }

  /** Returns whether {@code change} leaves bytes of a deleted cell in the bucket until a purge. */
  public static boolean requiresPurge(CellChange change) {
    return change.getRenewsDeletedRecord() || deletesCell(change);
  }

  /** Fails unless {@code change} continues at {@code version}, so a gap never becomes a state. */
  static void checkSuccessor(long version, CellChange change) {
    checkWhole(change);
    if (change.getPreviousVersion() != version) {
      throw new IllegalStateException(
          "Change of cell type=%s hash=%x has previous_version=%d, expected %d"
              .formatted(change.getType(), change.getHash(), change.getPreviousVersion(), version));
    }
  }

  private static void checkWhole(CellChange change) {
    if (CellPages.isPage(change)) {
      throw new IllegalStateException(
          "Change of cell type=%s hash=%x is a page, expected a whole change"
              .formatted(change.getType(), change.getHash()));
    }
  }

  private static CellChange mergeChanges(List<CellChange> changes) {
    if (changes.size() == 1) {
      return changes.getFirst();
    }
    CellChange older = mergeChanges(changes.subList(0, changes.size() / 2));
    CellChange newer = mergeChanges(changes.subList(changes.size() / 2, changes.size()));
    checkWhole(older);
    checkSuccessor(older.getVersion(), newer);
    boolean keepDeletions = older.getPreviousVersion() > 0;
    return older.toBuilder()
        .setVersion(newer.getVersion())
        .setWakeupDateSeconds(newer.getWakeupDateSeconds())
        .setDataBytes((advancesVersion(newer) ? newer : older).getDataBytes())
        .setData(mergeRuns(older.getData(), newer.getData(), keepDeletions))
        .setReplies(mergeRuns(older.getReplies(), newer.getReplies(), keepDeletions))
        .build();
  }

  private static ByteString mergeRuns(ByteString older, ByteString newer, boolean keepDeletions) {
    return SortedRun.merge(
        SortedRun.skipDeletedRange(older, newer), SortedRun.openCursor(newer), keepDeletions);
  }

  private static CellChange removeKeyEntries(CellChange change) {
    return change.getKeyEntries().isEmpty() ? change : change.toBuilder().clearKeyEntries().build();
  }

  private static CellChange removeRepliesBelow(CellChange change, byte[] bound) {
    int expiredBytes =
        SortedRun.openCursor(change.getReplies()).advanceTo(bound).getRemainingBytes();
    return expiredBytes == 0
        ? change
        : change.toBuilder().setReplies(change.getReplies().substring(expiredBytes)).build();
  }
}
