package io.cellfleet.client;

import java.net.InetSocketAddress;

/** Receives the progress of {@link CellClient#subscribe} on an event loop, and must not block. */
public interface EventStreamListener {
  /**
   * One result or rejection.
   *
   * @param isFirst whether it is the linearizable read with which each connection starts
   * @param requestNanos {@link System#nanoTime} before the request of its connection was sent
   * @param json the result, or the rejection's problem document
   */
  record Event(
      InetSocketAddress endpoint,
      boolean isFirst,
      long requestNanos,
      long version,
      boolean isRejection,
      String json) {}

  void acceptEvent(Event event);

  /**
   * Notes that a connection has ended or failed to start. Unless it {@code isFinal}, another one
   * follows.
   */
  void acceptDisconnection(Attempt attempt, boolean isFinal);
}
