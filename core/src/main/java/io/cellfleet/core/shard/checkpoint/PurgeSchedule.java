package io.cellfleet.core.shard.checkpoint;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import com.google.common.hash.Hashing;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellPurge;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.OwnershipRecordOrBuilder;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Bounds how long a deleted cell's bytes stay in the bucket. Its old state is in layers that an
 * idle shard would never merge again, and its last replies are in idempotency records. So a
 * deletion schedules a purge for when those records have expired: in format 2 a rewrite of the
 * layers that hold the cell, and otherwise a merge of all layers.
 *
 * <p>Each shard's periods have an offset of their own, so the fleet's purges are spread evenly.
 */
public record PurgeSchedule(ExpiryHorizon horizon, SettingsPoller settings) {
  /** Deletions within one period share a purge. */
  private static final long PERIOD_SECONDS = 300;

  /**
   * A multiple of the epochs by which {@link IdempotencyRecords} expire. If a period ended within
   * an epoch, its purge would keep the records of that epoch.
   */
  private static final long OFFSET_STEP_SECONDS = 30;

  /** More hashes touch most layers of any shard, so a record then keeps only their dates. */
  private static final int MAX_LISTED_HASHES = 256;

  /**
   * The purges of a record whose dates are at most {@code horizonDateSeconds}.
   *
   * @param skippedHashes the hashes that a damaged layer may hold, whose purges stay pending
   */
  public record Purge(
      long horizonDateSeconds,
      boolean coversAllCells,
      NavigableSet<Long> hashes,
      RangeSet<Long> skippedHashes) {
    public static Purge select(OwnershipRecordOrBuilder record, long horizonDateSeconds) {
      NavigableSet<Long> hashes = new TreeSet<>();
      record.getCellPurgesList().stream()
          .filter(purge -> purge.getDateSeconds() <= horizonDateSeconds)
          .forEach(purge -> hashes.addAll(purge.getHashesList()));
      return new Purge(
          horizonDateSeconds,
          record.getPurgeDatesSecondsList().stream().anyMatch(date -> date <= horizonDateSeconds),
          hashes,
          ImmutableRangeSet.of());
    }

    /** Returns this purge without the cells that one of the {@code damaged} layers may hold. */
    Purge skipLayers(List<Layer> damaged, LayerStore layers) {
      RangeSet<Long> skipped =
          ImmutableRangeSet.unionOf(
              coversAllCells
                  ? Lists.transform(damaged, Layers::getHashes)
                  : hashes.stream()
                      .filter(hash -> layers.mayContain(damaged, hash))
                      .map(Layers::toRange)
                      .toList());
      return new Purge(
          horizonDateSeconds,
          coversAllCells,
          new TreeSet<>(Sets.filter(hashes, hash -> !skipped.contains(hash))),
          skipped);
    }

    /**
     * Removes this purge from {@code record}. A deletion that its input lacked has a later date,
     * because the checkpoint that stores a deletion adds one after the horizon.
     */
    void removeFrom(OwnershipRecord.Builder record) {
      retainHashes(
          record,
          (date, hash) ->
              date > horizonDateSeconds
                  || skippedHashes.contains(hash)
                  || !(coversAllCells || hashes.contains(hash)));
      if (coversAllCells && skippedHashes.isEmpty()) {
        List<Long> laterDates =
            record.getPurgeDatesSecondsList().stream()
                .filter(date -> date > horizonDateSeconds)
                .toList();
        record.clearPurgeDatesSeconds().addAllPurgeDatesSeconds(laterDates);
      }
    }
  }

  /** The purges that damage has left pending are not due again before its repair. */
  boolean isDue(Shard shard) {
    OwnershipRecord record = shard.getRecord();
    return Stream.concat(
            record.getPurgeDatesSecondsList().stream(),
            record.getCellPurgesList().stream().map(CellPurge::getDateSeconds))
        .anyMatch(date -> date > shard.getSkippedPurgeDateSeconds() && hasPassed(record, date));
  }

  Purge selectPurge(Shard shard) {
    return Purge.select(shard.getRecord(), horizon.getDateSeconds());
  }

  /** Adds to {@code record} the purge dates of the deletions among {@code changes}. */
  public static void addDates(
      OwnershipRecord.Builder record, List<CellChange> changes, ExpiryHorizon horizon) {
    NavigableSet<Long> dates = new TreeSet<>(record.getPurgeDatesSecondsList());
    SetMultimap<Long, Long> hashesByDate = listHashesByDate(record);
    long stampSeconds = horizon.getStampSeconds();
    for (CellChange change : changes) {
      if (CellChanges.requiresPurge(change)) {
        // Schedule a purge for stampSeconds and one for each idempotency record's date. Any of them
        // may be far in the future, so using only the latest would delay erasing the other data.
        LongStream.concat(
                LongStream.of(stampSeconds), IdempotencyRecords.streamDatesSeconds(change))
            .map(date -> getPeriodEnd(record, date))
            .filter(date -> !dates.contains(date))
            .forEach(date -> hashesByDate.put(date, change.getHash()));
        if (hashesByDate.size() > (FormatVersion.isFormat2(record) ? MAX_LISTED_HASHES : 0)) {
          dates.addAll(hashesByDate.keySet());
          hashesByDate.clear();
        }
      }
    }
    record.clearPurgeDatesSeconds().addAllPurgeDatesSeconds(dates);
    setCellPurges(record, hashesByDate);
  }

  /** Keeps the cell purges whose date and hash satisfy {@code condition}. */
  static void retainHashes(OwnershipRecord.Builder record, BiPredicate<Long, Long> condition) {
    SetMultimap<Long, Long> hashesByDate = listHashesByDate(record);
    hashesByDate.entries().removeIf(entry -> !condition.test(entry.getKey(), entry.getValue()));
    setCellPurges(record, hashesByDate);
  }

  /**
   * With a longer erasure period than the default, a shard purges in only one of every several
   * periods. The default applies until the settings have been read.
   */
  private boolean hasPassed(OwnershipRecord record, long dateSeconds) {
    Duration extension =
        settings
            .findSettings()
            .map(SettingsStore::getErasurePeriod)
            .orElse(SettingsStore.DEFAULT_ERASURE_PERIOD)
            .minus(SettingsStore.DEFAULT_ERASURE_PERIOD);
    long periodCount = 1 + Math.max(0, extension.toSeconds()) / PERIOD_SECONDS;
    long skippedCount =
        Math.floorMod((getOffsetSeconds(record) - dateSeconds) / PERIOD_SECONDS, periodCount);
    return dateSeconds + skippedCount * PERIOD_SECONDS <= horizon.getDateSeconds();
  }

  private static long getPeriodEnd(OwnershipRecordOrBuilder record, long dateSeconds) {
    return dateSeconds
        + PERIOD_SECONDS
        - Math.floorMod(dateSeconds - getOffsetSeconds(record), PERIOD_SECONDS);
  }

  private static long getOffsetSeconds(OwnershipRecordOrBuilder record) {
    return OFFSET_STEP_SECONDS * Hashing.murmur3_32_fixed().hashLong(record.getShard()).asInt();
  }

  private static SetMultimap<Long, Long> listHashesByDate(OwnershipRecord.Builder record) {
    SetMultimap<Long, Long> hashesByDate = TreeMultimap.create();
    record
        .getCellPurgesList()
        .forEach(purge -> hashesByDate.putAll(purge.getDateSeconds(), purge.getHashesList()));
    return hashesByDate;
  }

  private static void setCellPurges(
      OwnershipRecord.Builder record, SetMultimap<Long, Long> hashesByDate) {
    record.clearCellPurges();
    hashesByDate
        .asMap()
        .forEach((date, hashes) ->
            record.addCellPurges(CellPurge.newBuilder().setDateSeconds(date).addAllHashes(hashes)));
  }
}
