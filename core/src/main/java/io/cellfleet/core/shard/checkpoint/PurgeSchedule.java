package io.cellfleet.core.shard.checkpoint;

import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Bounds how long a deleted cell's bytes stay in the bucket. Its old state is in layers that an
 * idle shard would never merge again, and its last replies are in idempotency records. So a
 * deletion schedules a merge of all layers for when those records have expired.
 */
public final class PurgeSchedule {
  /** Deletions within one period share a merge. */
  private static final long PERIOD_SECONDS = 300;

  private PurgeSchedule() {}

  static boolean isDue(OwnershipRecord record, ExpiryHorizon horizon) {
    return record.getPurgeDatesSecondsCount() > 0
        && record.getPurgeDatesSeconds(0) <= horizon.getDateSeconds();
  }

  /**
   * Returns the shard's record with the purge dates that remain after a checkpoint that starts now.
   */
  static OwnershipRecord updateDates(Shard shard, boolean mergesAllLayers, ExpiryHorizon horizon) {
    OwnershipRecord.Builder record = shard.getRecord().value().toBuilder();
    if (mergesAllLayers) {
      long horizonDateSeconds = horizon.getDateSeconds();
      List<Long> laterDates =
          record.getPurgeDatesSecondsList().stream()
              .filter(date -> date > horizonDateSeconds)
              .toList();
      record.clearPurgeDatesSeconds().addAllPurgeDatesSeconds(laterDates);
    }
    addDates(record, shard.listUncheckpointedDeletions(), horizon);
    return record.build();
  }

  /** Adds to {@code record} the purge dates of the deletions among {@code changes}. */
  public static void addDates(
      OwnershipRecord.Builder record, List<CellChange> changes, ExpiryHorizon horizon) {
    NavigableSet<Long> dates = new TreeSet<>(record.getPurgeDatesSecondsList());
    long stampSeconds = horizon.getStampSeconds();
    for (CellChange change : changes) {
      if (CellChanges.requiresPurge(change)) {
        // Schedule a purge for stampSeconds and one for each idempotency record's date. Any of them
        // may be far in the future, so using only the latest would delay erasing the other data.
        dates.add(getPeriodEnd(stampSeconds));
        IdempotencyRecords.streamDatesSeconds(change)
            .map(PurgeSchedule::getPeriodEnd)
            .forEach(dates::add);
      }
    }
    record.clearPurgeDatesSeconds().addAllPurgeDatesSeconds(dates);
  }

  private static long getPeriodEnd(long dateSeconds) {
    return (dateSeconds / PERIOD_SECONDS + 1) * PERIOD_SECONDS;
  }
}
