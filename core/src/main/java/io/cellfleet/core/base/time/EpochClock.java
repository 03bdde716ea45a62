package io.cellfleet.core.base.time;

/**
 * A logical clock in seconds since 1970, by which the retained history is divided into consistent
 * cuts. While history is on, it follows the store's time. It stays 0 if history has never been on.
 *
 * <p>Invariant: the epoch never decreases. Peer messages, ownership records and log records carry
 * it, so a change never has a lower epoch than any change that caused it.
 *
 * <p>Not thread-safe. The node's event loop owns the instance, which outlives incarnations.
 */
public final class EpochClock {
  private long epoch;

  public long getEpoch() {
    return epoch;
  }

  public void advanceTo(long observedEpoch) {
    epoch = Math.max(epoch, observedEpoch);
  }
}
