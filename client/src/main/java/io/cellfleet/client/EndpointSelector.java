package io.cellfleet.client;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Chooses the entry node of each attempt. Called on the client's threads; must not block. */
@FunctionalInterface
public interface EndpointSelector {
  /**
   * Returns the cell API address for the attempt with this 0-based index, or null if none is up.
   */
  @Nullable InetSocketAddress selectEndpoint(int attemptIndex);

  /** Receives each attempt, before the endpoint of the next is selected. */
  default void recordAttempt(Attempt attempt) {}

  /** Returns whether another attempt should follow, if the retry timeout permits one. */
  default boolean shouldRetry(Attempt attempt) {
    return attempt.outcome().isRetryable();
  }
}
