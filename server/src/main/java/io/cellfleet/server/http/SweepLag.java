package io.cellfleet.server.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Measures how late a listener's timeout sweep runs, and from that the two waits that no timer
 * covers: that of a request in its socket, and that of an expired request for the next sweep.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class SweepLag {
  /** Below this lag, the age of input is not worth a system call per request. */
  private static final long NEGLIGIBLE_LAG_NANOS = Duration.ofMillis(100).toNanos();

  private static final long STARVATION_NANOS = Duration.ofMillis(100).toNanos();

  /** A few slow requests, such as the first ones of a JVM, are no overload. */
  private static final int STARVATION_INPUT_COUNT = 512;

  private final long intervalNanos;
  private long dueNanos;
  private long lastLagNanos;
  private long sustainedLagNanos;

  /** The connections and requests since the last sweep. */
  private int inputCount;

  private long lastInputNanos;

  /** The first input after the sweep became due, so a pause before it is no starvation. */
  private long firstOverdueInputNanos;

  SweepLag(Duration interval) {
    intervalNanos = interval.toNanos();
    lastInputNanos = System.nanoTime();
    dueNanos = lastInputNanos + intervalNanos;
  }

  void recordSweep(long nowNanos) {
    long lagNanos = Math.max(0, nowNanos - dueNanos);
    // One late sweep is a pause, which predicts nothing about the next.
    sustainedLagNanos = Math.min(lagNanos, lastLagNanos);
    lastLagNanos = lagNanos;
    dueNanos = nowNanos + intervalNanos;
    inputCount = 0;
  }

  /** Records a new connection or request. */
  void recordInput(long nowNanos) {
    if (lastInputNanos - dueNanos < 0) {
      firstOverdueInputNanos = nowNanos;
    }
    lastInputNanos = nowNanos;
    inputCount++;
  }

  /**
   * Returns whether input keeps the sweep from running. Each request that starts then delays every
   * timeout and every unread socket.
   */
  boolean isSweepStarved() {
    return inputCount > STARVATION_INPUT_COUNT
        && lastInputNanos - firstOverdueInputNanos > STARVATION_NANOS;
  }

  /** Returns a generous estimate of the next sweep's lag. */
  long predictLagNanos() {
    return 2 * sustainedLagNanos;
  }

  /**
   * Returns when the input just read from {@code channel} reached this machine. Only Linux reports
   * that, also for input that arrived before the connection was accepted.
   */
  long estimateArrivalNanos(Channel channel) {
    long nowNanos = System.nanoTime();
    if (Math.max(lastLagNanos, nowNanos - dueNanos) > NEGLIGIBLE_LAG_NANOS
        && channel instanceof EpollSocketChannel socket
        && socket.isOpen()) {
      return nowNanos - TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv());
    }
    return nowNanos;
  }
}
