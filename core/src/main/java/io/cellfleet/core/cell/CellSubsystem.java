package io.cellfleet.core.cell;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cell.execution.AdmissionControl;
import io.cellfleet.core.cell.execution.CellAccess;
import io.cellfleet.core.cell.execution.CellRunner;
import io.cellfleet.core.cell.execution.DateCheck;
import io.cellfleet.core.cell.execution.KeyCheck;
import io.cellfleet.core.cell.execution.MessageGate;
import io.cellfleet.core.cell.execution.ReplyWaiters;
import io.cellfleet.core.cell.execution.ResponseGate;
import io.cellfleet.core.cell.execution.WorkNotifier;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.cell.subscription.SubscriptionGroups;
import io.cellfleet.core.cell.subscription.SubscriptionSubsystem;
import io.cellfleet.core.cell.wakeup.ContinuationRunner;
import io.cellfleet.core.cell.wakeup.FailingWorkCollector;
import io.cellfleet.core.cell.wakeup.FailingWorkTable;
import io.cellfleet.core.cell.wakeup.TaskDispatcher;
import io.cellfleet.core.cell.wakeup.TaskGate;
import io.cellfleet.core.cell.wakeup.WakeupRunner;
import io.cellfleet.core.cell.wakeup.WakeupScanner;
import io.cellfleet.core.cell.wakeup.WakeupScheduler;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.shard.ShardStateSubsystem;
import io.cellfleet.core.shard.activity.ActivitySubsystem;
import io.cellfleet.core.shard.memory.CellEvictor;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.recovery.RecoverySubsystem;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.settings.OriginStore;
import io.cellfleet.core.storage.state.PendingWork;
import java.time.Duration;

/** The request path from the router to the response, and the delivery of alarms and messages. */
public final class CellSubsystem {
  private static final Duration EXECUTOR_CHECK_INTERVAL = Duration.ofMillis(250);

  public final MessageGate messageGate;
  public final Router router;
  public final TaskDispatcher tasks;
  public final FailingWorkCollector failingWork;

  public final SubscriptionGroups subscriptions;

  private final IncarnationContext context;
  private final Membership membership;

  public CellSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      ActivitySubsystem activity,
      LogSubsystem log,
      ShardStateSubsystem shardState,
      RecoverySubsystem recovery) {
    this.context = context;
    membership = cluster.membership;
    TaskScope scope = context.scope();
    NodeConfig config = context.config();
    Lifecycle lifecycle = context.lifecycle();
    StoreClock clock = context.clock();
    Counters counters = context.counters();
    OwnedShards shards = ownership.shards;
    ExpiryHorizon horizon = shardState.horizon;
    MemoryBudget memory = shardState.memory;
    var responseGate = new ResponseGate(scope, log.commitLog, log.barrier, ownership.shards);
    var access =
        new CellAccess(
            scope,
            clock,
            horizon,
            storage.lease,
            shards,
            shardState.loader,
            responseGate,
            recovery.orphans::findRedirect);
    // The owner's admission limit exceeds that of any entry node, because a request that the owner
    // refuses has already cost a forward.
    var admission =
        new AdmissionControl(context.scope(), config, shardState.backlog, memory, activity.monitor);
    messageGate = new MessageGate();
    var workNotifier = new WorkNotifier();
    var runner =
        new CellRunner(
            scope,
            config,
            context.environment().executor(),
            admission,
            access,
            responseGate,
            log.commitLog,
            log.rollUps,
            horizon,
            clock,
            messageGate,
            new DateCheck(scope, clock, cluster.barrier),
            new KeyCheck(scope, shardState.keyIndex, responseGate),
            membership,
            workNotifier,
            new ReplyWaiters(scope, config, shards, log.commitLog),
            new RestoreRecordStore(storage.bucket));
    var evictor =
        new CellEvictor(
            scope, shards, memory, horizon, runner::isBusy, config.tuning().blockBytes(), counters);
    router =
        new Router(
            scope,
            config.nodeId(),
            clock,
            ownership.routes,
            membership,
            cluster.peers,
            runner,
            context.environment().executor(),
            counters,
            recovery.orphans,
            this::isFleetDrained);
    subscriptions =
        new SubscriptionSubsystem(
                context, storage, cluster, ownership, log.barrier, responseGate, runner, router)
            .groups;
    var failures = new FailingWorkTable(shards);
    failingWork = new FailingWorkCollector(failures, membership, cluster.peers);

    var continuations = new ContinuationRunner(scope, router, failures);
    var taskGate = new TaskGate(scope, storage.settings, new OriginStore(scope, storage.bucket));
    tasks =
        new TaskDispatcher(
            context, membership, router, taskGate, failures, activity.monitor.getMethods());
    var wakeupRunner =
        new WakeupRunner(
            context,
            access,
            router,
            messageGate,
            continuations,
            tasks,
            failures,
            storage.lease::isFleetFinalized);
    var wakeups =
        new WakeupScheduler(
            scope,
            clock,
            shards,
            wakeupRunner,
            taskGate,
            config.tuning().messageLimits(),
            context.memoryPlan(),
            lifecycle::isReady,
            counters);
    workNotifier.addListener(continuations::runNewlyReady);
    workNotifier.addListener(tasks::startNewTasks);
    workNotifier.addListener((cell, change, state) -> {
      if (PendingWork.addsMessage(change, state)) {
        wakeups.requestWakeup(cell);
      }
    });
    var wakeupScanner =
        new WakeupScanner(scope, clock, shards, storage.layers, horizon, memory, config);

    lifecycle.runAfterJoin(evictor::startTimers);
    lifecycle.runAfterJoin(router::startTimers);
    lifecycle.runAfterJoin(wakeups::startTimers);
    lifecycle.runAfterJoin(wakeupScanner::startTimers);
    lifecycle.runAfterJoin(tasks::startTimers);
    lifecycle.runAfterJoin(
        () -> scope.repeat(EXECUTOR_CHECK_INTERVAL, this::endIfExecutorExhausted));
    lifecycle.addRetirementCondition(() -> router.getPendingRequestCount() == 0);
    lifecycle.addRetirementCondition(() -> admission.getInvocationCount() == 0);
    lifecycle.addRetirementCondition(() -> tasks.getAttemptCount() == 0);

    Registry registry = context.registry();
    registry.addAsyncPeerHandler(
        BodyCase.FORWARD,
        (request, response, waitedNanos) ->
            runner
                .handleAttempt(request.getForward(), waitedNanos)
                .thenApply(response::setForward));
    registry.addStatusFields(status -> status.setWorkingSetBytes(evictor.getWorkingSetBytes()));
    registry.addGauge("wakeup_index_bytes", wakeupScanner::sumIndexBytes);
    registry.addGauge("working_set_bytes", evictor::getWorkingSetBytes);

    registry.addPeerHandler(
        BodyCase.LIST_FAILING_WORK,
        (_, response) -> response.setFailingWork(failingWork.listLocalEntries()));
    registry.addGauge("running_tasks", tasks::getAttemptCount);
    registry.addGauge("pending_requests", router::getPendingRequestCount);
    registry.addGauge(
        "pending_request_age_milliseconds", () -> router.getOldestRequestAge().toMillis());
  }

  private boolean isFleetDrained() {
    return context.lifecycle().isDrained()
        && membership.getMembers().stream().allMatch(member -> member.getStatus().getDraining());
  }

  private void endIfExecutorExhausted() {
    if (context.environment().executor().isExhausted()) {
      context.lifecycle().endIncarnation("cell code has blocked all worker threads");
    }
  }
}
