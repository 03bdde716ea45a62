package io.cellfleet.core.operations.version;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.DualClockTimer;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.Releases;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the cluster version is finalized, and follows another node's decision. Any node may
 * finalize, and concurrent attempts agree.
 *
 * <p>The conditions only protect the operator's rollback. An older node that joins between their
 * check and the write is fenced. The node's event loop owns each instance.
 */
public final class Finalizer {
  /** The time without an older or postponing node after which a node finalizes by itself. */
  public static final Duration AUTOMATIC_DELAY = Duration.ofMinutes(10);

  private static final Logger logger = LoggerFactory.getLogger(Finalizer.class);

  /** The schema is polled because a node may fail between its write and its announcement. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  private static final Duration SHARD_CHECK_TIMEOUT = Duration.ofMillis(1_500);

  private final TaskScope scope;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final FinalizationStore store;
  private final FormatUpgrader upgrader;
  private final ShardFormatCheck shardFormats;
  private CompletableFuture<Void> leaseUpgrade = completedFuture(null);
  private DualClockTimer sinceLastBlocker;

  Finalizer(
      TaskScope scope,
      StoreClock clock,
      LeaseKeeper lease,
      Membership membership,
      FinalizationStore store,
      FormatUpgrader upgrader,
      ShardFormatCheck shardFormats) {
    this.scope = scope;
    this.lease = lease;
    this.membership = membership;
    this.store = store;
    this.upgrader = upgrader;
    this.shardFormats = shardFormats;
    this.sinceLastBlocker = new DualClockTimer(scope, clock);
    if (lease.getDraftFormatVersion() >= FormatVersion.FORMAT_2) {
      membership.observeFinalization();
    }
    membership.addFinalizationListener(this::followFinalization);
    membership.addDepartureListener(departed -> {
      if (blocksAutomaticFinalization(departed)) {
        sinceLastBlocker = new DualClockTimer(scope, clock);
      }
    });
  }

  void startTimers() {
    scope.repeatSequentially(POLL_INTERVAL, this::pollFinalization);
  }

  /**
   * Finalizes even if that is postponed, unless an older node is live. Completes once this node's
   * lease has format 2 or the request is refused, and fails with {@link CorruptObjectException} if
   * the schema is damaged.
   */
  public CompletableFuture<ClusterVersionStatus> forceFinalization() {
    CompletableFuture<Void> decided =
        membership.isFinalizationKnown()
            ? completedFuture(null)
            : finalizeUnlessBlocked(Releases::isOlder);
    return decided.thenCompose(_ -> leaseUpgrade).thenCompose(_ -> addShardUpgrade(buildStatus()));
  }

  private CompletableFuture<ClusterVersionStatus> addShardUpgrade(ClusterVersionStatus status) {
    return status.getFinalized()
        ? scope
            .limitWait(shardFormats.checkAllUpgraded(), SHARD_CHECK_TIMEOUT, false)
            .thenApply(upgraded -> status.toBuilder().setAwaitsShardUpgrade(!upgraded).build())
        : completedFuture(status);
  }

  ClusterVersionStatus buildStatus() {
    ClusterVersionStatus.Builder status = ClusterVersionStatus.newBuilder();
    if (membership.isFinalizationKnown()) {
      return status.setFinalized(true).build();
    }
    status
        .addAllPreviousReleaseNodeIds(listNodeIds(Releases::isOlder))
        .addAllPostponingNodeIds(listNodeIds(Lease::getPostponesFinalization));
    if (listNodeIds(Finalizer::blocksAutomaticFinalization).isEmpty()) {
      status.setRemainingSeconds(
          Math.max(
              0,
              AUTOMATIC_DELAY
                  .minusNanos(scope.readNanos() - sinceLastBlocker.getStartNanos())
                  .toSeconds()));
    }
    return status.build();
  }

  private CompletableFuture<Void> pollFinalization() {
    if (membership.isFinalizationKnown()) {
      return completedFuture(null);
    }
    CompletableFuture<Void> poll =
        store
            .isFinalized()
            .thenCompose(finalized -> {
              if (finalized) {
                membership.observeFinalization();
              } else if (isAutomaticFinalizationDue()) {
                return finalizeUnlessBlocked(Finalizer::blocksAutomaticFinalization);
              }
              return completedFuture(null);
            });
    return CorruptObjectException.handleWith(poll, Finalizer::logCorruption);
  }

  private boolean isAutomaticFinalizationDue() {
    return sinceLastBlocker.hasElapsed(AUTOMATIC_DELAY)
        && listNodeIds(Finalizer::blocksAutomaticFinalization).isEmpty();
  }

  /** The bucket is listed first, because this node may not yet know of a node that has joined. */
  private CompletableFuture<Void> finalizeUnlessBlocked(Predicate<Lease> isBlocker) {
    return membership
        .discoverListedIncarnations(Priority.OWNERSHIP)
        .thenCompose(_ ->
            listNodeIds(isBlocker).isEmpty()
                ? store.writeFinalization().thenRun(membership::observeFinalization)
                : completedFuture(null));
  }

  private void followFinalization() {
    leaseUpgrade = upgrader.upgradeLease();
    scope.spawn(leaseUpgrade);
    // This changes the schema only if it has been deleted or put back since the finalization.
    scope.spawn(
        CorruptObjectException.handleWith(store.writeFinalization(), Finalizer::logCorruption));
  }

  private List<String> listNodeIds(Predicate<Lease> filter) {
    return Stream.concat(
            Stream.of(lease.getPublishedLease()),
            membership.getMembers().stream().map(Member::getLease))
        .filter(filter)
        .map(Lease::getNodeId)
        .distinct()
        .sorted()
        .toList();
  }

  private static boolean blocksAutomaticFinalization(Lease lease) {
    return Releases.isOlder(lease) || lease.getPostponesFinalization();
  }

  private static void logCorruption(CorruptObjectException corruption) {
    logger.error("Cannot read or write the cluster version: {}", corruption.getMessage());
  }
}
