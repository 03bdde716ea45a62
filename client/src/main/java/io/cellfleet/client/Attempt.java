package io.cellfleet.client;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One transmission of a request.
 *
 * @param endpoint null when the selector had none
 * @param startNanos {@link System#nanoTime} just before the request was written to its connection
 * @param endNanos {@link System#nanoTime} once the outcome was known
 */
public record Attempt(
    @Nullable InetSocketAddress endpoint, long startNanos, long endNanos, Outcome outcome) {
  static Attempt createUnsent(@Nullable InetSocketAddress endpoint, Outcome outcome) {
    long nowNanos = System.nanoTime();
    return new Attempt(endpoint, nowNanos, nowNanos, outcome);
  }

  /** Returns this attempt as a lost connection, because no node has sent its {@code response}. */
  Attempt discardResponse(Outcome.Response response) {
    var failure =
        new Outcome.Failure(
            Outcome.FailureKind.CONNECTION_LOST,
            "a response with status=%d has no Cell-Version, so no node sent it"
                .formatted(response.status()));
    return new Attempt(endpoint, startNanos, endNanos, failure);
  }
}
