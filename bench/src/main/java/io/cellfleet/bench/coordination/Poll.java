package io.cellfleet.bench.coordination;

import io.cellfleet.bench.history.Event;
import java.time.Duration;
import java.util.List;

/**
 * A follower's periodic request to the coordinator. It is idempotent.
 *
 * @param settings must be equal in all generators
 * @param nextEventIndex that of the previous response, or 0
 */
record Poll(int partitionIndex, String settings, Barrier.Phase phase, int nextEventIndex) {
  static final String PATH = "/poll";

  /** After this long without a poll or an answer, either side treats the other as failed. */
  static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(60);

  /** All times are on the coordinator's clock. */
  record Response(long timeUs, Barrier.Phase phase, List<Event> events, int nextEventIndex) {}
}
