package io.cellfleet.simulator.scale;

import io.cellfleet.simulator.environment.Nanos;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Advances simulated time in steps, and runs the nodes of each step in parallel.
 *
 * <p>Invariant: a message takes one step, so no node can affect another within a step, and the
 * number of threads does not affect the result.
 *
 * <p>The controller is the actor of the store, the clients and the operator. It runs while no node
 * does, so it may read their state.
 */
final class ActorSystem {
  /** The one-way latency of the network. */
  static final long STEP_NANOS = Nanos.MILLISECOND;

  private static final int MIN_PARALLEL_ACTORS = 32;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Actor controller = new Actor();
  private final List<Actor> actors = new ArrayList<>();

  Actor getController() {
    return controller;
  }

  Actor createActor() {
    actors.add(new Actor());
    return actors.getLast();
  }

  /** Stops running {@code actor} once it has received the messages in flight. */
  void removeActor(Actor actor) {
    controller.scheduleTask(3 * STEP_NANOS, () -> actors.remove(actor));
  }

  void runFor(Duration duration) {
    for (long step = 0; step < duration.toNanos() / STEP_NANOS; step++) {
      long endNanos = controller.readNanos() + STEP_NANOS;
      List<Actor> due = actors.stream().filter(actor -> actor.hasTaskBefore(endNanos)).toList();
      (due.size() < MIN_PARALLEL_ACTORS ? due.stream() : due.parallelStream())
          .forEach(actor -> actor.runUntil(endNanos));
      due.forEach(Actor::deliverMessages);
      controller.runUntil(endNanos);
      controller.deliverMessages();
    }
  }

  /** Returns false if {@code timeout} elapses before {@code condition} holds. */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = controller.readNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (controller.readNanos() >= deadlineNanos) {
        return false;
      }
      runFor(POLL_INTERVAL);
    }
    return true;
  }
}
