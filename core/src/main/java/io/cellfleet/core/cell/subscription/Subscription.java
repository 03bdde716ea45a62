package io.cellfleet.core.cell.subscription;

/** A subscription that has been started. */
@FunctionalInterface
public interface Subscription {
  /** The handle of a subscription that was refused. */
  Subscription ENDED = () -> {};

  /** Ends the subscription without a further event. Idempotent. Call it on the event loop. */
  void cancel();
}
