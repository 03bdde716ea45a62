package io.cellfleet.core.lease;

import com.google.protobuf.ByteString;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.CasResult;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.bucket.Versioned;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes leases, and the index of the incarnations that still matter.
 *
 * <p>A lease is never deleted, because a delayed create would revive it. Each incarnation therefore
 * also has an empty marker under {@code members/}, which is deleted after it has retired, so that
 * listing the fleet does not get slower with its age.
 */
public final class LeaseStore {
  private static final String LEASE_PREFIX = "leases/";
  private static final String MARKER_PREFIX = "members/";

  private final TaskScope scope;
  private final Bucket bucket;

  public LeaseStore(TaskScope scope, Bucket bucket) {
    this.scope = scope;
    this.bucket = bucket;
  }

  public static String getKey(String incarnation) {
    return LEASE_PREFIX + incarnation;
  }

  public static String getMarkerKey(String incarnation) {
    return MARKER_PREFIX + incarnation;
  }

  public static boolean isLeaseKey(String key) {
    return key.startsWith(LEASE_PREFIX);
  }

  /** Returns whether the incarnation needs no log any more, and its shards can be claimed. */
  public static boolean hasFinalRecords(Lease lease) {
    return lease.getState() == LeaseState.RECOVERED || lease.getState() == LeaseState.RETIRED;
  }

  public CompletableFuture<Versioned<Lease>> readLease(String incarnation, Priority priority) {
    return bucket.read(getKey(incarnation), Lease.parser(), priority);
  }

  /** Replaces the lease that has {@code expectedEtag}, or creates it when that is null. */
  public CompletableFuture<CasResult<Lease>> writeLease(
      Lease.Builder lease, @Nullable String expectedEtag, Priority priority) {
    return bucket.compareAndSet(
        getKey(lease.getIncarnation()),
        expectedEtag,
        lease.setWriteId(scope.getRandom().nextLong()).build(),
        Lease.parser(),
        priority);
  }

  public CompletableFuture<Boolean> containsAnyLease() {
    return bucket.containsPrefix(LEASE_PREFIX, Priority.OWNERSHIP);
  }

  /** Also finds a corrupt lease. */
  public CompletableFuture<Boolean> containsLease(String incarnation) {
    return bucket.containsPrefix(getKey(incarnation), Priority.OWNERSHIP);
  }

  public CompletableFuture<Void> createMarker(String incarnation) {
    return bucket.createUnique(getMarkerKey(incarnation), ByteString.EMPTY, Priority.OWNERSHIP);
  }

  public CompletableFuture<Void> deleteMarker(String incarnation) {
    return bucket.deleteKeys(List.of(getMarkerKey(incarnation)));
  }

  /** Returns the incarnations that have a marker. */
  public CompletableFuture<List<String>> listIncarnations(Priority priority) {
    return bucket
        .listKeys(MARKER_PREFIX, "", priority)
        .thenApply(
            keys -> keys.stream().map(key -> key.substring(MARKER_PREFIX.length())).toList());
  }
}
