package io.cellfleet.client;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Chooses the entry node of each attempt. Called on the client's threads; must not block. */
@FunctionalInterface
public interface EndpointSelector {
  /**
   * Returns the cell API address for the attempt with this 0-based index, or null if none is up.
   */
  @Nullable InetSocketAddress selectEndpoint(int attemptIndex);

  /** Returns further headers for the attempt whose endpoint was selected last. */
  default Map<String, String> getHeaders() {
    return Map.of();
  }

  /** Returns whether the endpoint that was selected last comes from a route table. */
  default boolean isEndpointDiscovered() {
    return false;
  }

  /** Completes when a first attempt or a retry may start, or with the failure that replaces it. */
  default CompletableFuture<Optional<Outcome>> prepareAttempt(CellRequest request) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns a store date that has passed, without which a command has no deadline. */
  default OptionalLong estimateDateSeconds() {
    return OptionalLong.empty();
  }

  /** Receives each attempt that is still unanswered when a hedge is due. */
  default void recordSlowAttempt(InetSocketAddress endpoint, long startNanos) {}

  /** Returns whether another attempt should join the slow ones, if the budget permits one. */
  default boolean permitsHedging() {
    return false;
  }

  /** Receives each attempt when it ends, which may be after its request has completed. */
  default void recordAttempt(Attempt attempt) {}

  /** Returns whether another attempt should follow, if the retry timeout permits one. */
  default boolean shouldRetry(Attempt attempt) {
    return attempt.outcome().isRetryable();
  }
}
