package io.cellfleet.core.log;

import io.cellfleet.core.base.async.DecayingRate;
import io.cellfleet.core.base.async.TaskScope;
import java.time.Duration;

/**
 * Decides whether writing a shared log takes so much of this node's event loop that the node should
 * own no shards. Every commit of the log's clients waits for that loop.
 */
final class WriterLoad {
  /** About a fifth of a core. A writer of 60 nodes at 30,000 requests/s gets twice as many. */
  private static final double BUSY_CALLS_PER_SECOND = 8_000;

  /** Far lower, because each change moves a node's share of the shards. */
  private static final double IDLE_CALLS_PER_SECOND = 2_000;

  /** Long enough that a standby does not become busy while it covers a stall of the writer. */
  private static final Duration RATE_PERIOD = Duration.ofSeconds(5);

  private final TaskScope scope;
  private final DecayingRate calls = new DecayingRate(RATE_PERIOD);
  private boolean busy;

  WriterLoad(TaskScope scope) {
    this.scope = scope;
  }

  void recordCall() {
    calls.addEvents(1, scope.readNanos());
  }

  boolean isBusy() {
    busy =
        calls.getRate(scope.readNanos()) >= (busy ? IDLE_CALLS_PER_SECOND : BUSY_CALLS_PER_SECOND);
    return busy;
  }
}
