package io.cellfleet.simulator.scale;

import io.cellfleet.simulator.environment.Nanos;
import java.util.BitSet;

/**
 * The time that one process spends on peer messages, which it handles one after another. Its actor
 * owns each instance.
 */
final class PeerWork {
  /** The first call to an address costs as much as this many messages. */
  private static final int CONNECTION_MESSAGE_COUNT = 24;

  /** This many bytes cost as much as one further message. */
  private static final double BYTES_PER_MESSAGE = 1_000;

  private final Actor actor;
  private final long messageNanos;
  private final BitSet connectedPorts = new BitSet();
  private long idleNanos;

  PeerWork(Actor actor, int messageMicros) {
    this.actor = actor;
    this.messageNanos = messageMicros * Nanos.MICROSECOND;
  }

  void connectTo(int port) {
    if (!connectedPorts.get(port)) {
      connectedPorts.set(port);
      addWork(CONNECTION_MESSAGE_COUNT);
    }
  }

  /** Runs {@code task} once a message of {@code byteCount} bytes has been sent or received. */
  void handleMessage(int byteCount, Runnable task) {
    if (messageNanos == 0) {
      task.run();
      return;
    }
    addWork(1 + byteCount / BYTES_PER_MESSAGE);
    actor.scheduleTask(idleNanos - actor.readNanos(), task);
  }

  private void addWork(double messageCount) {
    idleNanos = Math.max(idleNanos, actor.readNanos()) + (long) (messageCount * messageNanos);
  }
}
