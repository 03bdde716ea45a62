package io.cellfleet.core.operations.history;

import io.cellfleet.core.proto.EpochRange;
import io.cellfleet.core.proto.HistoryHead;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Records in the head when the epoch was ahead of the time. A cut from such a time would lack
 * changes that precede it, so it is refused.
 *
 * <p>A jump of the watermark is normal after a stall. It proves to be an error only once the clocks
 * have been corrected, and show that it has led into the future.
 */
final class MisdatedPeriods {
  private static final long TOLERANCE_SECONDS = 5;

  private MisdatedPeriods() {}

  /** {@code latestSeconds} is a time that has not passed. */
  static void updatePeriods(HistoryHead previous, HistoryHead.Builder next, long latestSeconds) {
    List<EpochRange> periods = new ArrayList<>(previous.getMisdatedPeriodsList());
    if (EpochRanges.isLastOpen(periods)) {
      if (next.getWatermark() < latestSeconds) {
        periods.add(
            periods.removeLast().toBuilder()
                .setLastEpoch(latestSeconds + TOLERANCE_SECONDS)
                .build());
      }
    } else {
      if (next.getWatermark() - previous.getWatermark() > TOLERANCE_SECONDS) {
        next.getLatestJumpBuilder()
            .setFirstEpoch(previous.getWatermark() + 1)
            .setLastEpoch(next.getWatermark());
      }
      if (next.getLatestJump().getLastEpoch() > latestSeconds + TOLERANCE_SECONDS) {
        periods.add(
            EpochRange.newBuilder()
                .setFirstEpoch(Math.min(next.getLatestJump().getFirstEpoch(), latestSeconds))
                .setLastEpoch(Long.MAX_VALUE)
                .build());
      }
    }
    next.clearMisdatedPeriods().addAllMisdatedPeriods(EpochRanges.removeExpired(periods, next));
  }

  /** Throws {@link HistoryException} if the changes around {@code time} have later epochs. */
  static void checkTime(HistoryHead head, Instant time) {
    EpochRanges.checkTime(head.getMisdatedPeriodsList(), time, "The fleet's clock was ahead");
  }
}
