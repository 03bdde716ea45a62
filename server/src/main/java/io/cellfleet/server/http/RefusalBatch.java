package io.cellfleet.server.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Sends the overload refusals of one pass over the sockets together, grouped by the CPU on which
 * their requests arrived.
 *
 * <p>For a client or proxy on the same machine, that CPU identifies its thread. Waking the thread
 * costs the sender nearly as much as the rest of the send, and it sleeps again while other threads
 * get their responses. Consecutive responses to one thread need only one wake-up.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class RefusalBatch {
  /** Bounds the delay, during which a client opens a new connection for each further request. */
  static final int MAX_SIZE = 256;

  private record Refusal(int incomingCpu, Runnable sendTask) {}

  private final Executor eventLoop;
  private List<Refusal> refusals = new ArrayList<>();

  RefusalBatch(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Runs {@code sendTask} once, at the latest in a task that follows this pass. */
  void addRefusal(int incomingCpu, Runnable sendTask) {
    if (refusals.isEmpty()) {
      eventLoop.execute(this::sendRefusals);
    } else if (refusals.size() == MAX_SIZE) {
      sendRefusals();
    }
    refusals.add(new Refusal(incomingCpu, sendTask));
  }

  private void sendRefusals() {
    List<Refusal> batch = refusals;
    refusals = new ArrayList<>();
    batch.sort(Comparator.comparingInt(Refusal::incomingCpu));
    batch.forEach(refusal -> refusal.sendTask().run());
  }
}
