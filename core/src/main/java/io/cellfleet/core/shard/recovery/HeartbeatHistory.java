package io.cellfleet.core.shard.recovery;

import io.cellfleet.core.cluster.health.PeerObserver;
import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;

/** The heartbeats that one peer has answered, and whether they make it suspect. */
final class HeartbeatHistory {
  private static final long MIN_SILENCE_NANOS = Duration.ofMillis(110).toNanos();

  /**
   * A busy node stalls repeatedly, for example while its heap grows. So, like a retransmission
   * timeout, the permitted silence grows by this multiple of the recent peak of the round trips.
   */
  private static final int ROUND_TRIP_FACTOR = 4;

  private static final double PEAK_HALF_LIFE_NANOS = 3e9;

  /** A node with this many late answers in a row has a slow link. */
  private static final int MAX_LATE_ANSWERS = 16;

  /** Fencing an overloaded node would only move its load, so it gets as long as its lease lasts. */
  private static final long OVERLOADED_SILENCE_NANOS = LeaseKeeper.TTL.toNanos();

  private long answerNanos;
  private long peakRoundTripNanos;

  private int lateAnswerCount;
  private boolean overloaded;

  HeartbeatHistory(long nowNanos) {
    answerNanos = nowNanos;
  }

  void recordAnswer(Heartbeat answer, long sendNanos, long nowNanos) {
    overloaded = answer.getOverloaded();
    if (answer.getStoreSilent()) {
      return;
    }
    long roundTripNanos = nowNanos - sendNanos;
    double decay = StrictMath.pow(0.5, (nowNanos - answerNanos) / PEAK_HALF_LIFE_NANOS);
    peakRoundTripNanos = Math.max(roundTripNanos, (long) (decay * peakRoundTripNanos));
    answerNanos = nowNanos;
    boolean late = !overloaded && roundTripNanos >= PeerObserver.OBSERVATION_PERIOD.toNanos();
    lateAnswerCount = late ? lateAnswerCount + 1 : 0;
  }

  boolean isSuspect(long nowNanos) {
    long maxSilenceNanos =
        overloaded
            ? OVERLOADED_SILENCE_NANOS
            : MIN_SILENCE_NANOS + ROUND_TRIP_FACTOR * peakRoundTripNanos;
    return nowNanos - answerNanos >= maxSilenceNanos || lateAnswerCount >= MAX_LATE_ANSWERS;
  }
}
