package io.cellfleet.core.operations.history;

import io.cellfleet.core.proto.EpochRange;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Records in the head when restores in place ran. A cut from such a time may have only some of the
 * restored cells, so it is refused.
 */
final class RestorePeriods {
  /** The head's writer may not yet know the epoch of a restore's last replacement. */
  private static final long EPOCH_MARGIN = 2;

  private RestorePeriods() {}

  /**
   * @param restore read after the leases of this round, so it precedes no replacement in their cut
   * @param currentEpoch read after {@code restore}
   */
  static void updatePeriods(
      HistoryHead previous, HistoryHead.Builder next, RestoreRecord restore, long currentEpoch) {
    List<EpochRange> periods = new ArrayList<>(previous.getRestorePeriodsList());
    boolean unfinished = RestoreRecordStore.isUnfinished(restore);
    boolean begun = previous.getWatermark() > 0;
    boolean open = EpochRanges.isLastOpen(periods);
    if (open || unfinished || (begun && restore.getNumber() != previous.getRestoreNumber())) {
      long firstEpoch = open ? periods.removeLast().getFirstEpoch() : previous.getWatermark() + 1;
      periods.add(
          EpochRange.newBuilder()
              .setFirstEpoch(firstEpoch)
              .setLastEpoch(unfinished ? Long.MAX_VALUE : currentEpoch + EPOCH_MARGIN)
              .build());
    }
    next.setRestoreNumber(restore.getNumber())
        .clearRestorePeriods()
        .addAllRestorePeriods(EpochRanges.removeExpired(periods, next));
  }

  /** Throws {@link HistoryException} if a restore may have been running at {@code time}. */
  static void checkTime(HistoryHead head, Instant time) {
    EpochRanges.checkTime(head.getRestorePeriodsList(), time, "A restore was running");
  }
}
