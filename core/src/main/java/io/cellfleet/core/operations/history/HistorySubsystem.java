package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.HistoryKeys;
import io.cellfleet.core.storage.history.HistorySettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of the history that one node does for the fleet: the head, snapshots and expiry. */
public final class HistorySubsystem {
  private static final Logger logger = LoggerFactory.getLogger(HistorySubsystem.class);

  /** A round reads every lease, so the interval between rounds grows in a large fleet. */
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(250);

  private static final Duration MAX_ROUND_INTERVAL = Duration.ofMillis(700);
  private static final Duration COLLECTION_INTERVAL = Duration.ofMinutes(1);

  /** Applies while the settings have no retention, not even zero. */
  private static final Duration ORPHAN_COLLECTION_INTERVAL = Duration.ofMinutes(4);

  private static final long ELECTION_KEY = HistoryKeys.PREFIX.hashCode();

  private final TaskScope scope;
  private final StorageSubsystem storage;
  private final Membership membership;
  private final Lifecycle lifecycle;
  private final HeadWriter writer;
  private boolean started;

  private HistorySubsystem(
      IncarnationContext context, StorageSubsystem storage, ClusterSubsystem cluster) {
    this.scope = context.scope();
    this.lifecycle = context.lifecycle();
    this.storage = storage;
    this.writer = new HeadWriter(scope, storage, context.clock());
    this.membership = cluster.membership;
  }

  public static void register(
      IncarnationContext context, StorageSubsystem storage, ClusterSubsystem cluster) {
    var subsystem = new HistorySubsystem(context, storage, cluster);
    storage.settings.addListener(subsystem::startIfUsed);
    context.lifecycle().runAfterJoin(subsystem::scheduleOrphanCollection);
    context.registry().addGauge("history_lag_seconds", subsystem::getLagSeconds);
  }

  /** Returns 0 unless this node writes the head of a history that has begun. */
  private long getLagSeconds() {
    return writer.getWatermark() == 0 || findSettingsIfWriter().isEmpty()
        ? 0
        : Math.max(0, storage.bucket.getEarliestSeconds() - writer.getWatermark() - 1);
  }

  private Optional<FleetSettings> findSettingsIfWriter() {
    return storage
        .settings
        .findSettings()
        .filter(current -> HistorySettings.getHistoryId(current) != 0 && isElected());
  }

  /** Deleting the settings ends a history, and leaves no other sign that its objects exist. */
  private void scheduleOrphanCollection() {
    scope.schedule(
        ORPHAN_COLLECTION_INTERVAL,
        () -> {
          if (!started) {
            scope.spawn(deleteExpiredObjects().thenRun(this::scheduleOrphanCollection));
          }
        });
  }

  /** A fleet that has never had history gets neither of these timers. */
  private void startIfUsed(FleetSettings settings) {
    if (started || !settings.hasHistoryRetentionSeconds() || !lifecycle.isJoined()) {
      return;
    }
    started = true;
    scope.repeatSequentially(
        () -> Comparators.min(membership.scaleInterval(MIN_ROUND_INTERVAL), MAX_ROUND_INTERVAL),
        () -> findSettingsIfWriter().map(writer::runRound).orElseGet(() -> completedFuture(null)));
    scope.repeatSequentially(COLLECTION_INTERVAL, this::deleteExpiredObjects);
  }

  /** Peers do not count a draining node, so it steps aside unless no other node is left. */
  private boolean isElected() {
    return lifecycle.isDraining()
        ? membership.listMembers(Member::isAcceptingShards).isEmpty()
        : membership.computeRank(ELECTION_KEY, Member::isAcceptingShards, 1) == 0;
  }

  private CompletableFuture<Void> deleteExpiredObjects() {
    if (!isElected()) {
      return completedFuture(null);
    }
    int nodeCount = 1 + membership.listMembers(Member::isAcceptingShards).size();
    return CorruptObjectException.handleWith(
        new HistoryCollector(scope, storage.bucket, nodeCount).deleteExpiredObjects(),
        corruption -> logger.error("Cannot delete expired history: {}", corruption.getMessage()));
  }
}
