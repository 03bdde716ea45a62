package io.cellfleet.core.operations.history;

import io.cellfleet.core.proto.EpochRange;
import io.cellfleet.core.proto.HistoryHeadOrBuilder;
import java.time.Instant;
import java.util.List;

/** Ascending periods of a head, within which no time can be restored. */
final class EpochRanges {
  private EpochRanges() {}

  static boolean isLastOpen(List<EpochRange> periods) {
    return !periods.isEmpty() && periods.getLast().getLastEpoch() == Long.MAX_VALUE;
  }

  static List<EpochRange> removeExpired(List<EpochRange> periods, HistoryHeadOrBuilder head) {
    long oldestEpoch = head.getSnapshotsCount() == 0 ? 0 : head.getSnapshots(0).getEndEpoch();
    return periods.stream().filter(period -> period.getLastEpoch() >= oldestEpoch).toList();
  }

  /** Throws {@link HistoryException} with {@code reason} if a period contains {@code time}. */
  static void checkTime(List<EpochRange> periods, Instant time, String reason) {
    for (EpochRange period : periods) {
      if (period.getFirstEpoch() < time.getEpochSecond()
          && time.getEpochSecond() <= period.getLastEpoch()) {
        throw new HistoryException(
            HistoryException.Reason.TIME_OUT_OF_RANGE,
            "%s at %s; choose a time up to %s%s"
                .formatted(
                    reason,
                    time,
                    Instant.ofEpochSecond(period.getFirstEpoch()),
                    period.getLastEpoch() == Long.MAX_VALUE
                        ? ""
                        : " or from " + Instant.ofEpochSecond(period.getLastEpoch() + 1)));
      }
    }
  }
}
