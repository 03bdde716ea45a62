package io.cellfleet.client;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Limits the retries that fail during an overload, so that they cannot prolong it. Thread-safe.
 *
 * <p>Invariant: apart from a burst, the retries that are in flight or have failed number at most a
 * tenth of the requests, plus 10 per second. A retry that is answered returns its tokens, so a
 * backlog drains quickly after the overload.
 */
final class RetryBudget {
  static final int REQUESTS_PER_RETRY = 10;
  static final int MAX_BURST_RETRIES = 200;

  /** One retry per interval needs no tokens, so a client without new requests makes progress. */
  static final long FREE_RETRY_INTERVAL_NANOS = 100_000_000;

  private static final int MAX_TOKENS = MAX_BURST_RETRIES * REQUESTS_PER_RETRY;

  private final AtomicInteger tokenCount = new AtomicInteger(MAX_TOKENS);
  private final LongSupplier nanoClock;
  private final AtomicLong lastFreeRetryNanos;

  RetryBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastFreeRetryNanos = new AtomicLong(nanoClock.getAsLong());
  }

  void recordRequest() {
    addTokens(1);
  }

  void recordAnsweredRetry() {
    addTokens(REQUESTS_PER_RETRY);
  }

  boolean tryAcquireRetry() {
    int cost = REQUESTS_PER_RETRY;
    if (tokenCount.getAndUpdate(count -> count >= cost ? count - cost : count) >= cost) {
      return true;
    }
    long nowNanos = nanoClock.getAsLong();
    long lastNanos = lastFreeRetryNanos.get();
    return nowNanos - lastNanos >= FREE_RETRY_INTERVAL_NANOS
        && lastFreeRetryNanos.compareAndSet(lastNanos, nowNanos);
  }

  private void addTokens(int addedCount) {
    // The usual case of a full budget writes nothing that threads share.
    if (tokenCount.get() < MAX_TOKENS) {
      tokenCount.updateAndGet(count -> Math.min(count + addedCount, MAX_TOKENS));
    }
  }
}
