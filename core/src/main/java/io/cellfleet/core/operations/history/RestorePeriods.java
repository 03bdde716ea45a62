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
    boolean open = !periods.isEmpty() && periods.getLast().getLastEpoch() == Long.MAX_VALUE;
    if (open || unfinished || (begun && restore.getNumber() != previous.getRestoreNumber())) {
      long firstEpoch = open ? periods.removeLast().getFirstEpoch() : previous.getWatermark() + 1;
      periods.add(
          EpochRange.newBuilder()
              .setFirstEpoch(firstEpoch)
              .setLastEpoch(unfinished ? Long.MAX_VALUE : currentEpoch + EPOCH_MARGIN)
              .build());
    }
    if (next.getSnapshotsCount() > 0) {
      periods.removeIf(period -> period.getLastEpoch() < next.getSnapshots(0).getEndEpoch());
    }
    next.setRestoreNumber(restore.getNumber()).clearRestorePeriods().addAllRestorePeriods(periods);
  }

  /** Throws {@link HistoryException} if a restore may have been running at {@code time}. */
  static void checkTime(HistoryHead head, Instant time) {
    for (EpochRange period : head.getRestorePeriodsList()) {
      if (period.getFirstEpoch() < time.getEpochSecond()
          && time.getEpochSecond() <= period.getLastEpoch()) {
        throw new HistoryException(
            HistoryException.Reason.TIME_OUT_OF_RANGE,
            "A restore was running at %s; choose a time up to %s%s"
                .formatted(
                    time,
                    Instant.ofEpochSecond(period.getFirstEpoch()),
                    period.getLastEpoch() == Long.MAX_VALUE
                        ? ""
                        : " or from " + Instant.ofEpochSecond(period.getLastEpoch() + 1)));
      }
    }
  }
}
