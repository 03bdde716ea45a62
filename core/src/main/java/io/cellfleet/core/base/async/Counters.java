package io.cellfleet.core.base.async;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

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
    LAYER_MERGES,
    LAYER_PURGES,
    KEY_FILE_LOOKUPS,
    KEY_FILE_MERGES,
    RANGES_LOADED,
    PAGES_LOADED,
    CELLS_EVICTED,
    OWNER_RESPONSES,
    OWNER_FAILURES,
    OWNER_REFUSALS,
    QUERIES_COALESCED,
    ALARMS_FIRED,
    MESSAGES_DELIVERED,
    WAKEUPS_FAILED,
    MESSAGE_OVERFLOWS,
    TASK_ATTEMPTS,
    TASK_ERRORS,
    RECORDS_APPENDED,
    BATCHES_RESENT,
    SEGMENTS_STARTED,
    BARRIER_READS,
    STORE_READS,
    STORE_WRITES,
    STORE_COMPLETED_READS,
    STORE_COMPLETED_WRITES,
    STORE_THROTTLES,
    STORE_FAILURES
  }

  private final Map<Event, long[]> totals = new EnumMap<>(Event.class);
  private final Map<Integer, LongAdder> errorResponses =
      Maps.toMap(List.of(429, 500, 503, 504), _ -> new LongAdder());

  public Counters() {
    for (Event event : Event.values()) {
      totals.put(event, new long[1]);
    }
  }

  public void increment(Event event) {
    requireNonNull(totals.get(event))[0]++;
  }

  /**
   * Counts a response of the cell API if {@code status} is the fleet's error, not the caller's.
   * Thread-safe.
   */
  public void countResponse(int status) {
    LongAdder total = status < 429 ? null : errorResponses.get(status);
    if (total != null) {
      total.increment();
    }
  }

  public Map<String, Long> toMap() {
    Map<String, Long> byName = new TreeMap<>();
    totals.forEach((event, total) -> byName.put(event.name().toLowerCase(Locale.ROOT), total[0]));
    errorResponses.forEach((status, total) -> byName.put("responses_" + status, total.sum()));
    return byName;
  }
}
