package io.cellfleet.core.shard.ownership;

import com.google.common.collect.Range;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Summarizes the entries that a {@link WakeupIndex} has dropped, as the earliest date in each of up
 * to 256 hash ranges of its shard.
 */
final class RescanDates {
  private static final int RANGE_BITS = 8;

  private final long rangeSize;
  private final NavigableMap<Long, Long> datesByStartHash = new TreeMap<>();
  private long earliestDateSeconds = Long.MAX_VALUE;

  RescanDates(ShardId shard) {
    rangeSize = Math.max(1, (shard.getEndHash() - shard.getStartHash()) >>> RANGE_BITS);
  }

  void addDate(long hash, long dateSeconds) {
    datesByStartHash.merge(hash - hash % rangeSize, dateSeconds, Math::min);
    earliestDateSeconds = Math.min(earliestDateSeconds, dateSeconds);
  }

  /** Removes each range with a date up to {@code maxDateSeconds}, and passes it on. */
  void takeDueRanges(long maxDateSeconds, Consumer<Range<Long>> dueRanges) {
    if (earliestDateSeconds > maxDateSeconds) {
      return;
    }
    datesByStartHash.forEach((startHash, dateSeconds) -> {
      if (dateSeconds <= maxDateSeconds) {
        dueRanges.accept(Range.closedOpen(startHash, startHash + rangeSize));
      }
    });
    datesByStartHash.values().removeIf(dateSeconds -> dateSeconds <= maxDateSeconds);
    earliestDateSeconds = datesByStartHash.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }
}
