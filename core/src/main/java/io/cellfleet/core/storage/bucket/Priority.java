package io.cellfleet.core.storage.bucket;

/** The classes of store requests, most urgent first. */
public enum Priority {
  /** Renewals, which have their own connections and retry without backoff. */
  LEASE(false, 8),
  /** Log segments and marks, and the GETs with which a node checks its own lease. */
  COMMIT(true, 128),
  /**
   * Fencing, sealing and ownership changes. Requests wait for them and their callers pace them, so
   * they back off one by one instead of waiting for the node's rate limit.
   */
  OWNERSHIP(false, 64),

  /**
   * Sealing and reading a shared log. One node does that, and all of its clients' recoveries wait.
   */
  SHARED_LOG_RECOVERY(false, 192),
  /** The bulk of a recovery. */
  RECOVERY(true, 192),
  /** The leases of peers that are not yet known. */
  DISCOVERY(true, 128),
  /** Loads of cells and of key filters. After a crash, each cell in use needs about three GETs. */
  RESTORE(true, 128),
  /** The GETs of a log's read barriers, which its segments also confirm. */
  BARRIER(true, 128),
  CHECKPOINT(true, 16),
  PREFETCH(true, 4),
  GARBAGE_COLLECTION(true, 4),

  /** Listings among deleted keys, which are slow in a versioned bucket. */
  SWEEP(true, 4),

  /** Batch deletes. Their callers pace them, so they take no token that a commit could use. */
  DELETION(false, 12);

  final boolean rateLimited;
  final int maxInFlight;

  Priority(boolean rateLimited, int maxInFlight) {
    this.rateLimited = rateLimited;
    this.maxInFlight = maxInFlight;
  }

  /**
   * Returns whether latency grows with the keys that a request visits, and so shows no congestion.
   */
  boolean hasPerKeyLatency() {
    return this == SWEEP || this == DELETION;
  }
}
