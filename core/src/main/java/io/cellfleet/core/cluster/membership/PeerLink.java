package io.cellfleet.core.cluster.membership;

import io.cellfleet.core.spi.PeerResult;
import org.jspecify.annotations.Nullable;

/**
 * The liveness of one peer as this node sees it, and the path on which this node calls it.
 *
 * <pre>
 * RESPONSIVE -- a heartbeat is late --&gt; SUSPECT -- it fails --&gt; UNREACHABLE
 * any state  -- no connection --&gt; UNREACHABLE
 * any state  -- connection refused --&gt; GONE
 * any state  -- an answer, or a new path --&gt; RESPONSIVE
 * </pre>
 *
 * <p>Invariant: only heartbeats and transport errors lead away from {@code RESPONSIVE}. Any other
 * call may wait for the store or for cell code, so its delay or timeout only causes a heartbeat.
 *
 * <p>Time is counted in ticks of {@link LinkMonitor}, so a stall of this node is not attributed to
 * the peer.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class PeerLink {
  enum State {
    RESPONSIVE,
    SUSPECT,
    UNREACHABLE,
    GONE
  }

  /** A heartbeat is due after calls have waited this long without any answer from the peer. */
  private static final int SILENT_TICK_COUNT = 4;

  /** Added to {@code SILENT_TICK_COUNT} for calls that are older than an answered heartbeat. */
  private static final int EXTRA_SILENT_TICK_COUNT = 6;

  private static final int SUSPECT_TICK_COUNT = 4;

  /** A heartbeat that times out after fewer ticks has done so during a stall of this node. */
  private static final int MIN_TIMEOUT_TICK_COUNT = 8;

  private static final int NO_HEARTBEAT = -1;

  private State state = State.RESPONSIVE;
  private @Nullable Member relay;

  /** Grows with each answer and each new path. A failure of an earlier epoch is outdated. */
  private long epoch;

  private int silentTickCount;

  /** The age of this epoch's first heartbeat, or {@code NO_HEARTBEAT}. */
  private int heartbeatTickCount = NO_HEARTBEAT;

  private boolean heartbeatPending;

  State getState() {
    return state;
  }

  /** Returns the peer through which calls go, or null if they go directly. */
  @Nullable Member getRelay() {
    return relay;
  }

  long getEpoch() {
    return epoch;
  }

  boolean isHeartbeatDue() {
    return !heartbeatPending && silentTickCount >= SILENT_TICK_COUNT;
  }

  boolean hasUnansweredHeartbeat() {
    return heartbeatTickCount != NO_HEARTBEAT;
  }

  void recordCall(boolean heartbeat) {
    silentTickCount = Math.max(0, silentTickCount);
    if (heartbeat) {
      heartbeatTickCount = Math.max(0, heartbeatTickCount);
      heartbeatPending = true;
    }
  }

  /** Records the {@code result} of a call on the current path that began in {@code callEpoch}. */
  void recordResult(PeerResult result, long callEpoch, boolean heartbeat) {
    if (result instanceof PeerResult.Answered) {
      startEpoch();
      silentTickCount = heartbeat ? -EXTRA_SILENT_TICK_COUNT : 0;
    } else if (result instanceof PeerResult.Gone) {
      recordFailure(State.GONE);
    } else if (callEpoch != epoch) {
      silentTickCount = SILENT_TICK_COUNT;
    } else if (result instanceof PeerResult.NotSent
        || (heartbeat && heartbeatTickCount >= MIN_TIMEOUT_TICK_COUNT)) {
      recordFailure(State.UNREACHABLE);
    } else {
      silentTickCount = SILENT_TICK_COUNT;
      heartbeatPending &= !heartbeat;
    }
  }

  /** Counts a tick during which a call is pending, or a heartbeat unanswered. */
  void recordTick() {
    silentTickCount++;
    if (hasUnansweredHeartbeat()) {
      heartbeatTickCount++;
    }
    // The first answer also waits for the connection and the proof, which reads the bucket.
    if (state == State.RESPONSIVE && epoch > 0 && heartbeatTickCount >= SUSPECT_TICK_COUNT) {
      state = State.SUSPECT;
    }
  }

  /** Uses {@code newRelay}, or the direct path if it is null, which has just answered. */
  void switchPath(@Nullable Member newRelay) {
    relay = newRelay;
    startEpoch();
    silentTickCount = 0;
  }

  private void startEpoch() {
    epoch++;
    state = State.RESPONSIVE;
    heartbeatTickCount = NO_HEARTBEAT;
    heartbeatPending = false;
  }

  private void recordFailure(State failedState) {
    state = failedState;
    relay = null;
  }
}
