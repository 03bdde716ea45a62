package io.cellfleet.core.storage.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.VersionMark;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.VersionMarks;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.List;
import java.util.Optional;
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
  public static final String BACKUP_NODE_ID = "backup";

  private static final String LEASE_PREFIX = "leases/";
  private static final String MARKER_PREFIX = "members/";

  private final TaskScope scope;
  private final Bucket bucket;
  private final VersionMarks<Lease> marks;

  public LeaseStore(TaskScope scope, Bucket bucket) {
    this.scope = scope;
    this.bucket = bucket;
    this.marks = new VersionMarks<>(scope, bucket, Lease.parser(), LeaseStore::getVersion);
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

  /**
   * Returns the sequence up to which no recovery from this or a later version of {@code lease}
   * needs a log.
   */
  public static long getReleasedSequence(Lease lease) {
    if (hasFinalRecords(lease)) {
      return Long.MAX_VALUE;
    }
    return lease.getRollUpsCount() == 0
        ? lease.getBaseSequence()
        : lease.getRollUpsList().getLast().getLastSequence();
  }

  public CompletableFuture<Versioned<Lease>> readLease(String incarnation, Priority priority) {
    return bucket.read(getKey(incarnation), Lease.parser(), priority);
  }

  /** Reads the leases of {@code incarnations}, and omits those that are damaged or have ended. */
  public CompletableFuture<List<Lease>> readLiveLeases(List<String> incarnations) {
    return Futures.flatMapAll(
            incarnations,
            incarnation ->
                CorruptObjectException.recoverWith(
                    readLease(incarnation, Priority.OWNERSHIP)
                        .thenApply(lease -> List.of(lease.value())),
                    _ -> completedFuture(List.of())))
        .thenApply(readable ->
            readable.stream().filter(lease -> lease.getState() == LeaseState.LIVE).toList());
  }

  /**
   * Returns those of {@code liveLeases} that are renewed within a TTL, and so have a running node.
   * The leases of a fleet that has crashed are live too, until a new node fences them.
   */
  public CompletableFuture<List<Lease>> findRenewedLeases(List<Lease> liveLeases) {
    int extensionMillis = liveLeases.stream().mapToInt(Lease::getExtensionMillis).max().orElse(0);
    return scope
        .sleep(LeaseKeeper.TTL.plusMillis(extensionMillis))
        .thenCompose(_ -> readLiveLeases(Lists.transform(liveLeases, Lease::getIncarnation)))
        .thenApply(
            current -> current.stream().filter(lease -> !liveLeases.contains(lease)).toList());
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

  /**
   * Discards the records of an incarnation that has ended. No shard may need them any more.
   *
   * <p>The lease becomes {@code RETIRED}, because a successor serves a prepared claim from the
   * records of a {@code RECOVERED} one without reading its ownership record again.
   */
  public CompletableFuture<CasResult<Lease>> retireLease(
      Versioned<Lease> lease, Priority priority) {
    return writeLease(
        lease.value().toBuilder()
            .setState(LeaseState.RETIRED)
            .clearRollUps()
            .clearLogs()
            .clearRecoveredRecords(),
        lease.etag(),
        priority);
  }

  /** Completes once {@code lease} has its mark. No shard needs the records of a retired lease. */
  public CompletableFuture<Void> raiseMark(Lease lease, Priority priority) {
    return lease.getState() == LeaseState.RETIRED
        ? completedFuture(null)
        : marks.raiseMark(getKey(lease.getIncarnation()), completedFuture(lease), priority);
  }

  /** Reads a lease for a caller that discards the records which it has released. */
  public CompletableFuture<Lease> readMarkedLease(String incarnation, Priority priority) {
    return verifyVersion(incarnation, readLease(incarnation, priority), priority)
        .thenCompose(lease -> raiseMark(lease.value(), priority).thenApply(_ -> lease.value()));
  }

  /**
   * Returns the result of {@code read}, unless an earlier version of the lease has been put back.
   */
  public CompletableFuture<Versioned<Lease>> verifyVersion(
      String incarnation, CompletableFuture<Versioned<Lease>> read, Priority priority) {
    return marks.verifyVersion(getKey(incarnation), read, priority);
  }

  /**
   * Returns the fields by which versions of {@code lease} are ordered. {@code FENCED} does not
   * count as a new version, because a lease that is reverted to {@code LIVE} is simply fenced
   * again.
   */
  static VersionMark getVersion(Lease lease) {
    return VersionMark.newBuilder()
        .setGeneration(lease.getLogChangeCount())
        .setSequence(getReleasedSequence(lease))
        .build();
  }

  public CompletableFuture<Boolean> containsAnyLease() {
    return bucket.containsPrefix(LEASE_PREFIX, Priority.OWNERSHIP);
  }

  /** Returns whether the bucket is a backup on which no node has started. */
  public CompletableFuture<Boolean> hasOnlyBackupLease() {
    return bucket
        .listFirstKeys(getKey(""), 2, Priority.OWNERSHIP)
        .thenCompose(keys ->
            keys.size() != 1
                ? completedFuture(false)
                : CorruptObjectException.recoverWith(
                    bucket
                        .read(keys.getFirst(), Lease.parser(), Priority.OWNERSHIP)
                        .thenApply(lease -> lease.value().getNodeId().equals(BACKUP_NODE_ID)),
                    _ -> completedFuture(false)));
  }

  public CompletableFuture<Optional<Versioned<Lease>>> findLease(String incarnation) {
    return bucket.find(getKey(incarnation), Lease.parser(), Priority.OWNERSHIP);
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

  long getDateSeconds() {
    return bucket.getDateSeconds();
  }
}
