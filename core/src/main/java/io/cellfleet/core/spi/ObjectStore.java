package io.cellfleet.core.spi;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One S3 bucket and prefix. Keys are relative to the prefix. */
public interface ObjectStore {
  /** Connection pools. A request never waits behind one of another pool. */
  enum Pool {
    LEASE,
    GENERAL
  }

  /**
   * Makes exactly one attempt, without retries or rate limiting.
   *
   * @param timeout the time without progress after which the result is {@link
   *     StoreResult.Indeterminate}. A transfer that keeps advancing may take longer in total.
   */
  CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout);
}
