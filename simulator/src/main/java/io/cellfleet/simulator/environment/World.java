package io.cellfleet.simulator.environment;

import java.time.Instant;

/**
 * The state that all processes of one simulation share.
 *
 * @param faults the faults that affect every process
 * @param maxStoreLatencyNanos the longest round trip to the store without a fault
 */
public record World(
    EventQueue queue,
    SeededRandom random,
    Trace trace,
    Bucket bucket,
    FaultScope faults,
    long maxStoreLatencyNanos) {
  /** The longest time for which a fault delays a store request or a peer message. */
  public static final long MAX_DELAY_NANOS = 5 * Nanos.MINUTE;

  static final long START_DATE_SECONDS = 1_800_000_000L;

  public static World create(
      EventQueue queue, Trace trace, int pageSize, long maxStoreLatencyNanos) {
    return new World(
        queue,
        queue.getRandom(),
        trace,
        new Bucket(pageSize, () -> START_DATE_SECONDS + queue.getNowNanos() / Nanos.SECOND),
        new FaultScope(queue, null),
        maxStoreLatencyNanos);
  }

  public Instant getTrueTime() {
    return Instant.ofEpochSecond(START_DATE_SECONDS, queue.getNowNanos());
  }

  public long getTrueDateSeconds() {
    return getTrueTime().getEpochSecond();
  }

  public Host createHost(String name) {
    return new Host(name, new HostClock(queue), new FaultScope(queue, faults));
  }
}
