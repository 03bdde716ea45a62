package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.lease.LeaseStore;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether another fleet id belongs to an earlier run of this fleet: the bucket then has the
 * lease of the incarnation that created it. Leases are never deleted, and a backup copies none.
 *
 * <p>Not thread-safe. The node's event loop owns the instance, which outlives incarnations.
 */
final class SuccessionCheck {
  /** A lookup is retried for as long as the store is unavailable. */
  private static final int MAX_PENDING_LOOKUPS = 16;

  private final FleetIdentity identity;
  private final LeaseStore leases;

  /** By incarnation. All clients of a restarted fleet ask for the same one. */
  private final Map<String, CompletableFuture<Boolean>> pendingLookups = new HashMap<>();

  SuccessionCheck(FleetIdentity identity, LeaseStore leases) {
    this.identity = identity;
    this.leases = leases;
  }

  CompletableFuture<Boolean> isSuccessorOf(String fleetId) {
    return identity.findCreator(fleetId).map(this::lookUpLease).orElse(completedFuture(false));
  }

  private CompletableFuture<Boolean> lookUpLease(String incarnation) {
    pendingLookups.values().removeIf(CompletableFuture::isDone);
    return pendingLookups.size() < MAX_PENDING_LOOKUPS
        ? pendingLookups.computeIfAbsent(incarnation, leases::containsLease)
        : pendingLookups.getOrDefault(incarnation, completedFuture(false));
  }
}
