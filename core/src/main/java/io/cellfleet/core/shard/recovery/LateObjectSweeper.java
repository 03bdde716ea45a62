package io.cellfleet.core.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.base.time.DualClockTimer;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.segment.LogGarbage;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.segment.LogSealer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Deletes the segments, marks and roll-ups that a delayed write has created after the cleanup of
 * their incarnation, since they may hold a deleted cell's bytes. One node of the fleet does this.
 *
 * <p>An empty marker under {@code sweeps/} names each incarnation whose writes may still arrive. A
 * sweep lists only the ends of those incarnations' logs, so its cost does not grow with the
 * bucket's age. {@link GarbageScanner} finds the writes that arrive after the last such sweep, and
 * the segments of live logs that arrive again.
 */
public final class LateObjectSweeper {
  private static final String MARKER_PREFIX = "sweeps/";
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(1);
  private static final Duration SCAN_INTERVAL = Duration.ofMinutes(5);

  private final TaskScope scope;
  private final StoreClock clock;
  private final Bucket bucket;
  private final LeaseStore leases;

  /** The time since this node first listed each marker. */
  private final Map<String, DualClockTimer> markerAges = new HashMap<>();

  public LateObjectSweeper(TaskScope scope, StoreClock clock, Bucket bucket, LeaseStore leases) {
    this.scope = scope;
    this.clock = clock;
    this.bucket = bucket;
    this.leases = leases;
  }

  /**
   * Creates the marker under {@code sweeps/} for {@code incarnation}. It is then swept for {@link
   * Bucket#MAX_WRITE_DELAY}, after which none of its earlier writes is expected to arrive.
   */
  public static CompletableFuture<Void> requestSweeps(Bucket bucket, String incarnation) {
    return bucket.createUnique(
        MARKER_PREFIX + incarnation, ByteString.EMPTY, Priority.GARBAGE_COLLECTION);
  }

  public void startTimers(Membership membership) {
    repeatOnOneNode(membership, SWEEP_INTERVAL, this::sweepBucket);
    for (String prefix : List.of("logs/", "marks/", "records/")) {
      repeatOnOneNode(
          membership, SCAN_INTERVAL, new GarbageScanner(bucket, leases, prefix)::runRound);
    }
  }

  private void repeatOnOneNode(
      Membership membership, Duration interval, Supplier<CompletableFuture<Void>> task) {
    scope.repeatSequentially(
        interval,
        () ->
            membership.computeRank(0, Member::isAcceptingShards) > 0
                ? completedFuture(null)
                : task.get());
  }

  CompletableFuture<Void> sweepBucket() {
    var oneAtATime = new WeightedSemaphore(1);
    return bucket
        .listKeys(MARKER_PREFIX, "", Priority.SWEEP)
        .thenCompose(markers -> {
          markerAges.keySet().retainAll(new HashSet<>(markers));
          return Futures.runAll(
              markers, marker -> oneAtATime.submit(1, () -> sweepIncarnation(marker)));
        });
  }

  /** A lease that is damaged or not yet retired keeps its marker for a later sweep. */
  private CompletableFuture<Void> sweepIncarnation(String marker) {
    boolean lastSweep =
        markerAges
            .computeIfAbsent(marker, _ -> new DualClockTimer(scope, clock))
            .hasElapsed(Bucket.MAX_WRITE_DELAY);
    return CorruptObjectException.handleWith(
        leases
            .readLease(marker.substring(MARKER_PREFIX.length()), Priority.GARBAGE_COLLECTION)
            .thenCompose(lease ->
                lease.value().getState() == LeaseState.RETIRED
                    ? deleteObjects(lease.value())
                        .thenCompose(
                            _ -> bucket.deleteKeys(lastSweep ? List.of(marker) : List.of()))
                    : completedFuture(null)),
        _ -> {});
  }

  private CompletableFuture<Void> deleteObjects(Lease lease) {
    List<String> prefixes =
        List.of(
            LogKeys.getRecordPrefix(lease.getIncarnation()),
            LogKeys.getMarkPrefix(lease.getIncarnation()));
    return Futures.flatMapAll(
            lease.getWrittenLogsList(), log -> LogSealer.listUnerasedKeys(bucket, log))
        .thenCompose(keys -> deleteGarbage(keys, lease))
        .thenCompose(_ ->
            Futures.flatMapAll(prefixes, prefix -> bucket.listKeys(prefix, "", Priority.SWEEP)))
        .thenCompose(keys -> deleteGarbage(keys, lease));
  }

  private CompletableFuture<Void> deleteGarbage(List<String> keys, Lease lease) {
    return bucket.deleteKeys(
        keys.stream()
            .filter(key -> LogGarbage.isGarbage(key, lease, /* cleanupEnded= */ true))
            .toList());
  }
}
