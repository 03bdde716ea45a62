package io.cellfleet.core.async;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Event totals of one process, across its incarnations. */
public final class Counters {
  /** The counted events. The lower-case names appear in the admin API and the metrics. */
  public enum Event {
    INCARNATIONS_STARTED,
    FAILURE_VOTES,
    PEERS_FENCED,
    RECOVERIES,
    SHARDS_CLAIMED,
    SHARDS_HANDED_OFF,
    SHARDS_RELEASED,
    SHARDS_SPLIT,
    CHECKPOINTS,
    RANGES_LOADED,
    CELLS_EVICTED,
    OWNER_RESPONSES,
    OWNER_FAILURES,
    OWNER_REFUSALS,
    ALARMS_FIRED,
    MESSAGES_DELIVERED,
    WAKEUPS_FAILED,
    RECORDS_APPENDED,
    BATCHES_RESENT,
    SEGMENTS_STARTED,
    WITNESS_CHECKS,
    BARRIER_READS,
    STORE_READS,
    STORE_WRITES,
    STORE_THROTTLES,
    STORE_FAILURES
  }

  private final Map<Event, long[]> totals = new EnumMap<>(Event.class);

  public Counters() {
    for (Event event : Event.values()) {
      totals.put(event, new long[1]);
    }
  }

  public void increment(Event event) {
    requireNonNull(totals.get(event))[0]++;
  }

  public Map<String, Long> toMap() {
    Map<String, Long> byName = new TreeMap<>();
    totals.forEach((event, total) -> byName.put(event.name().toLowerCase(Locale.ROOT), total[0]));
    return byName;
  }
}
