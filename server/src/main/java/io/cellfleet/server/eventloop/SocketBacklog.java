package io.cellfleet.server.eventloop;

import java.time.Duration;

/**
 * Detects a standing queue in the sockets of one I/O loop, where {@link AdmissionQueue} cannot see
 * it. One forms if the I/O loop competes for a CPU with the requests that it has admitted. Refusals
 * then free the time that the loop needs to answer every client promptly.
 *
 * <p>A request waits in its socket for one iteration of the loop, as does a timer. A late timer
 * after many requests therefore shows a long queue. A stall causes one such timer, and a standing
 * queue a series.
 *
 * <p>Not thread-safe. The I/O loop owns each instance.
 */
public final class SocketBacklog {

  /** A client waits for the I/O loop twice: with its request and with the response. */
  private static final Duration MAX_LAG = AdmissionQueue.MAX_STANDING_DELAY.dividedBy(2);

  private final int minOverloadLength;
  private int requestCount;
  private boolean queueLong;
  private boolean queueStanding;

  /** The node's requests are divided among {@code ioLoopCount} loops. */
  public SocketBacklog(int ioLoopCount) {
    minOverloadLength = AdmissionQueue.MIN_OVERLOAD_LENGTH / ioLoopCount;
  }

  /** Records the next measurement of the loop's {@link LagProbe}. */
  public void recordTimerLag(long lagNanos) {
    boolean wasQueueLong = queueLong;
    queueLong = lagNanos > MAX_LAG.toNanos() && requestCount >= minOverloadLength;
    queueStanding = wasQueueLong && queueLong;
    requestCount = 0;
  }

  /** Counts a request that the loop has just read, and returns false if it must be refused. */
  public boolean admitRequest() {
    requestCount++;
    return !queueStanding;
  }
}
