package io.cellfleet.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits hedges to a tenth of all requests, apart from a burst, so that they cannot multiply the
 * load of a fleet that is slow as a whole. Thread-safe.
 */
final class HedgeBudget {
  static final int REQUESTS_PER_HEDGE = 10;

  /**
   * Covers the requests that a busy client sends to a node before it notices the node's silence.
   */
  static final int MAX_BURST_HEDGES = 200;

  /** A large body is slow without any fault, and counts as a further hedge per this many bytes. */
  private static final int BYTES_PER_HEDGE = 32 << 10;

  private static final int MAX_TOKENS = MAX_BURST_HEDGES * REQUESTS_PER_HEDGE;

  private final AtomicInteger tokenCount = new AtomicInteger(MAX_TOKENS);

  void recordRequest() {
    // The usual case of a full budget writes nothing that threads share.
    if (tokenCount.get() < MAX_TOKENS) {
      tokenCount.incrementAndGet();
    }
  }

  boolean tryAcquireHedge(int bodyBytes) {
    int cost = REQUESTS_PER_HEDGE * (1 + bodyBytes / BYTES_PER_HEDGE);
    return tokenCount.getAndUpdate(count -> count >= cost ? count - cost : count) >= cost;
  }
}
