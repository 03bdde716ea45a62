package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.lease.LeaseVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether another fleet id belongs to an earlier run of this fleet: the bucket then has the
 * latest {@link LeaseVersion} that the client has seen, or else the lease of the id's creator.
 *
 * <p>Not thread-safe. The node's event loop owns the instance, which outlives incarnations.
 */
final class SuccessionCheck {
  /**
   * Limits {@code pendingLookups}, which would otherwise grow during a store outage, because each
   * lookup is retried until the store answers.
   */
  private static final int MAX_PENDING_LOOKUPS = 16;

  private static final long NO_LEASE = -1;

  private final FleetIdentity identity;
  private final LeaseStore leases;

  /** By incarnation, because all clients of a restarted fleet ask at once. */
  private final Map<String, CompletableFuture<Long>> pendingLookups = new HashMap<>();

  SuccessionCheck(FleetIdentity identity, LeaseStore leases) {
    this.identity = identity;
    this.leases = leases;
  }

  /** {@code leaseVersion} is empty if the client has seen none. */
  CompletableFuture<Boolean> isSuccessorOf(String fleetId, String leaseVersion) {
    Optional<String> creator = identity.findCreator(fleetId);
    if (creator.isEmpty()) {
      return completedFuture(false);
    }
    if (leaseVersion.isEmpty()) {
      return hasRenewal(creator.get(), 0);
    }
    return LeaseVersion.parseVersion(leaseVersion)
        .map(version -> hasRenewal(version.incarnation(), version.renewalCount()))
        .orElseGet(() -> completedFuture(false));
  }

  private CompletableFuture<Boolean> hasRenewal(String incarnation, long renewalCount) {
    pendingLookups.values().removeIf(CompletableFuture::isDone);
    CompletableFuture<Long> lookup =
        pendingLookups.size() < MAX_PENDING_LOOKUPS
            ? pendingLookups.computeIfAbsent(incarnation, this::readRenewalCount)
            : pendingLookups.getOrDefault(incarnation, completedFuture(NO_LEASE));
    return lookup.thenApply(storedCount -> storedCount >= renewalCount);
  }

  /**
   * Returns the {@code renewal_count} of the lease of {@code incarnation}, or {@code NO_LEASE}. A
   * corrupt lease yields {@link Long#MAX_VALUE}, so that the damage does not make clients reject
   * this fleet.
   */
  private CompletableFuture<Long> readRenewalCount(String incarnation) {
    return CorruptObjectException.recoverWith(
        leases
            .findLease(incarnation)
            .thenApply(
                found -> found.map(lease -> lease.value().getRenewalCount()).orElse(NO_LEASE)),
        _ -> completedFuture(Long.MAX_VALUE));
  }
}
