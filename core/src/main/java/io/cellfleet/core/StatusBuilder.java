package io.cellfleet.core;

import com.google.common.collect.Iterables;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.IsolationDetector;
import io.cellfleet.core.log.LogSelector;
import io.cellfleet.core.operations.rollout.BacklogCheck;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.shard.activity.StartDates;
import io.cellfleet.core.shard.memory.CellEvictor;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.recovery.ColdStart;
import io.cellfleet.core.shard.recovery.FailureDetector;
import io.cellfleet.core.shard.recovery.RecoveryFailures;
import io.cellfleet.core.storage.lease.LeaseKeeper;

/** Builds the status that an incarnation exchanges with its peers. */
final class StatusBuilder {
  private static final int MAX_REPORTED_SUSPECTS = 16;

  private final NodeConfig config;
  private final FleetIdentity identity;
  private final IncarnationState state;
  private final LeaseKeeper lease;
  private final IsolationDetector isolation;
  private final OwnedShards shards;
  private final LogSelector logSelector;
  private final MemoryBudget memory;
  private final CellEvictor evictor;
  private final RecoveryFailures recoveryFailures;
  private final FailureDetector detector;
  private final ColdStart coldStart;
  private final BacklogCheck backlogCheck;
  private final StartDates startDates;
  private final StoreClock clock;

  StatusBuilder(
      NodeConfig config,
      FleetIdentity identity,
      IncarnationState state,
      LeaseKeeper lease,
      IsolationDetector isolation,
      OwnedShards shards,
      LogSelector logSelector,
      MemoryBudget memory,
      CellEvictor evictor,
      RecoveryFailures recoveryFailures,
      FailureDetector detector,
      ColdStart coldStart,
      BacklogCheck backlogCheck,
      StartDates startDates,
      StoreClock clock) {
    this.config = config;
    this.identity = identity;
    this.state = state;
    this.lease = lease;
    this.isolation = isolation;
    this.shards = shards;
    this.logSelector = logSelector;
    this.memory = memory;
    this.evictor = evictor;
    this.recoveryFailures = recoveryFailures;
    this.detector = detector;
    this.coldStart = coldStart;
    this.backlogCheck = backlogCheck;
    this.startDates = startDates;
    this.clock = clock;
  }

  NodeStatus.Builder buildStatus() {
    NodeState current = state.getState();
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setAcceptingShards(current == NodeState.READY)
            .setDraining(state.isDraining())
            .setFleetId(identity.getId())
            .setCellDateSeconds(clock.getEarliestSeconds())
            .setRestoring(coldStart.isRestoring())
            .addAllSuspects(Iterables.limit(detector.listSuspects(), MAX_REPORTED_SUSPECTS))
            .setIsolationDateSeconds(isolation.getIsolationDateSeconds())
            .setLogBytesPerSecond(logSelector.getBytesPerSecond())
            .addAllRecoveryFailures(recoveryFailures.listOwnFailures())
            .setLeaseWriteId(lease.getPublishedLease().getWriteId())
            .setReachablePeerCount(lease.getPublishedLease().getReachablePeerCount())
            .addAllShards(shards.listAnnouncedRoutes())
            .setRequestsPerSecond(
                shards.sumOverShards(shard -> shard.getRequestRate().getLatestRate()))
            .setResidentBytes(memory.getResidentBytes())
            .setMemoryLimitBytes(config.memoryLimitBytes())
            .setProcessStartDateSeconds(startDates.getProcessDateSeconds())
            .setVersionStartDateSeconds(startDates.getVersionDateSeconds())
            .setWorkingSetBytes(evictor.getWorkingSetBytes());
    return switch (current) {
      case READY -> status.addAllGateViolations(backlogCheck.listViolations());
      case STARTING, LEASE_LAPSED, ISOLATED, DRAINING ->
          status.addGateViolations("is in state " + current);
      case DRAINED, STOPPED -> status;
    };
  }
}
