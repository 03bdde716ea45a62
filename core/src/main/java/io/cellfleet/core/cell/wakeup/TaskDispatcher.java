package io.cellfleet.core.cell.wakeup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.FailingWork;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.proto.TaskStep;
import io.cellfleet.core.shard.activity.MethodStatistics;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Tasks;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims the due tasks of this node's cells, runs their attempts, and routes the results.
 *
 * <p>Invariant: an attempt starts only after the commit of its claim, which follows that of the
 * command that scheduled the task. It is interrupted before the claim expires. Its result is routed
 * like any command, so an attempt outlasts a handoff of its cell.
 *
 * <p>A busy cell costs a task no attempt. The node that has claimed one reports it until the cell
 * has stored that, also if it could not start it, and while that node is live, no other claim takes
 * the attempt for lost.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class TaskDispatcher {
  private static final Logger logger = LoggerFactory.getLogger(TaskDispatcher.class);

  /** From the start of a drain. A stopping node must exit within 40 s. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(25);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MIN_REPORT_BACKOFF = Duration.ofMillis(250);

  private static final Duration MAX_REPORT_BACKOFF = Duration.ofSeconds(4);

  /**
   * A claim that is applied after its own report gets no further one, so the wait for a live
   * claimer has a limit.
   */
  private static final Duration MAX_CLAIMER_WAIT = Duration.ofMinutes(2);

  /** A second less than the shortest margin of an expiry, which is that of an owner of 0.4.0. */
  private static final Duration MAX_PROMPT_CLAIM_DURATION = Duration.ofSeconds(4);

  private static final TaskResult NOT_STARTED =
      TaskResult.newBuilder()
          .setError("not_started: The claim of the attempt took too long")
          .setUnreadableArgument(true)
          .build();

  /** Bounds the work of one wakeup for a cell whose due tasks cannot start. */
  private static final int MAX_EXAMINED_TASKS = 2_048;

  private static final TaskResult METHOD_UNAVAILABLE =
      TaskResult.newBuilder()
          .setError("method_unavailable: This application version does not have the task")
          .build();

  private final TaskScope scope;
  private final Lifecycle lifecycle;
  private final TaskExecutor executor;
  private final StoreClock clock;
  private final Membership membership;
  private final Router router;
  private final TaskGate gate;
  private final FailingWorkTable failures;
  private final MethodStatistics statistics;
  private final Counters counters;

  /**
   * The claims in progress. Each completes with whether its command has been answered with a reply.
   */
  private final Map<WorkId, CompletableFuture<Boolean>> claims = new HashMap<>();

  /** The attempts from their claim until their result has been routed. */
  private final Set<WorkId> attempts = new HashSet<>();

  private long lastServingNanos;
  private long logNanos;

  public TaskDispatcher(
      IncarnationContext context,
      Membership membership,
      Router router,
      TaskGate gate,
      FailingWorkTable failures,
      MethodStatistics statistics) {
    this.scope = context.scope();
    this.lifecycle = context.lifecycle();
    this.executor = context.environment().executor().getTaskExecutor();
    this.counters = context.counters();
    this.clock = context.clock();
    this.membership = membership;
    this.router = router;
    this.gate = gate;
    this.failures = failures;
    this.statistics = statistics;
  }

  public void startTimers() {
    if (executor.hasAnyTask()) {
      scope.repeat(CHECK_INTERVAL, this::checkLifecycle);
    }
  }

  public int getAttemptCount() {
    return attempts.size();
  }

  private void checkLifecycle() {
    if (!lifecycle.isDraining()) {
      lastServingNanos = scope.readNanos();

    } else if (isStopOverdue()) {
      executor.interruptAttempts();
    }
  }

  private boolean isStopOverdue() {
    return lifecycle.isRetiring() && scope.hasElapsed(lastServingNanos, STOP_TIMEOUT);
  }

  /** Starts the tasks that {@code change} has scheduled. A wakeup retries any that cannot start. */
  public void startNewTasks(CellId cell, CellChange change, CellState state) {
    Tasks.streamNewTasks(change)
        .limit(MAX_EXAMINED_TASKS)
        .forEach(sequence ->
            scope.spawn(startTask(cell, Tasks.findTask(state.data(), sequence).orElseThrow())));
  }

  /**
   * Completes after the claims, with false if a task that is due at {@code dateSeconds} remains.
   */
  CompletableFuture<Boolean> startDueTasks(CellId cell, CellState state, long dateSeconds) {
    List<StoredTask> dueTasks =
        Tasks.streamDueTasks(state.data(), dateSeconds).limit(MAX_EXAMINED_TASKS).toList();
    return Futures.mapAll(dueTasks, task -> startTask(cell, task))
        .thenApply(claimed -> !claimed.contains(false));
  }

  private CompletableFuture<Boolean> startTask(CellId cell, StoredTask task) {
    var workId = new WorkId(cell, task.getSequence());
    CompletableFuture<Boolean> earlierClaim = claims.get(workId);
    if (earlierClaim != null) {
      return earlierClaim;
    }
    if (awaitsReport(workId, task)) {
      return completedFuture(false);
    }
    TaskExecutor.Permit permit = tryAcquirePermit(workId, task).orElse(null);
    if (permit == null) {
      return completedFuture(false);
    }
    var claim = new CompletableFuture<Boolean>();
    claims.put(workId, claim);
    attempts.add(workId);
    TaskStep step =
        SystemCommands.buildClaim(task, scope.getRandom().nextLong(1, Long.MAX_VALUE)).toBuilder()
            .setClaimer(membership.getOwnIncarnation())
            .build();
    long claimNanos = scope.readNanos();
    scope.spawn(
        routeStep(cell, step)
            .thenCompose(response -> {
              claims.remove(workId);
              claim.complete(response.hasReply());
              return runAttempt(workId, step, response, permit, claimNanos);
            })
            .thenRun(() -> attempts.remove(workId)));
    return claim;
  }

  /**
   * Returns whether this node or a live peer has yet to report the latest attempt of {@code task}.
   */
  private boolean awaitsReport(WorkId workId, StoredTask task) {
    return attempts.contains(workId)
        || (task.getClaimId() != 0
            && membership.findMember(task.getClaimer()) != null
            && clock.getEarliestSeconds() < task.getDateSeconds() + MAX_CLAIMER_WAIT.toSeconds());
  }

  private Optional<TaskExecutor.Permit> tryAcquirePermit(WorkId workId, StoredTask task) {
    String type = workId.cell().type();
    if (lifecycle.isDraining()) {
      return Optional.empty();
    }
    if (!executor.hasTask(type, task.getMethod())) {
      recordFailure(workId, task, METHOD_UNAVAILABLE.getError());
      statistics.recordTaskResult(workId.cell(), task.getMethod(), METHOD_UNAVAILABLE, 0);
      return Optional.empty();
    }
    if (!gate.checkOpen()) {
      gate.findPauseReason()
          .ifPresent(reason -> recordFailure(workId, task, "tasks_paused: " + reason));
      return Optional.empty();
    }
    return executor.tryAcquirePermit(type, task.getMethod());
  }

  /** {@code response} answers {@code claim}, which was sent at {@code claimNanos}. */
  private CompletableFuture<Void> runAttempt(
      WorkId workId,
      TaskStep claim,
      CellResponse response,
      TaskExecutor.Permit permit,
      long claimNanos) {
    ByteString grant = response.getReply().getBody();
    StoredTask task = Tasks.parseTask(grant);
    if (grant.isEmpty() || !endsBeforeExpiry(task, claimNanos)) {
      permit.release();
      if (!grant.isEmpty()) {
        recordFailure(workId, task, NOT_STARTED.getError());
      }
      boolean mayHoldClaim =
          !grant.isEmpty()
              || (response.hasError()
                  && response.getError().getKind() == ErrorKind.OUTCOME_UNKNOWN);
      return mayHoldClaim
          ? reportResult(
              workId.cell(), claim.toBuilder().setResult(NOT_STARTED).build(), MIN_REPORT_BACKOFF)
          : completedFuture(null);
    }
    Duration timeout = clock.scaleToMonotonicClock(Duration.ofSeconds(task.getTimeoutSeconds()));
    counters.increment(Counters.Event.TASK_ATTEMPTS);
    long startNanos = scope.readNanos();
    return scope
        .bind(() -> permit.runAttempt(workId.cell().id(), task, timeout))
        .thenCompose(result -> {
          statistics.recordTaskResult(
              workId.cell(), task.getMethod(), result, scope.readNanos() - startNanos);
          if (result.hasError()) {
            counters.increment(Counters.Event.TASK_ERRORS);
            recordFailure(workId, task, result.getError());
          } else {
            failures.removeEntry(workId);
          }
          return reportResult(
              workId.cell(), claim.toBuilder().setResult(result).build(), MIN_REPORT_BACKOFF);
        });
  }

  /**
   * Returns whether an attempt that starts now ends a second before its claim expires. The expiry
   * counts from the claim's execution. The time since {@code claimNanos} also includes its wait in
   * the cell's queue, and the store's date does not.
   */
  private boolean endsBeforeExpiry(StoredTask task, long claimNanos) {
    return !scope.hasElapsed(claimNanos, clock.scaleToMonotonicClock(MAX_PROMPT_CLAIM_DURATION))
        || clock.getLatestSeconds() + 1 + task.getTimeoutSeconds() < task.getDateSeconds();
  }

  private CompletableFuture<Void> reportResult(CellId cell, TaskStep report, Duration backoff) {
    return routeStep(cell, report)
        .thenCompose(response -> {
          if (response.hasReply()
              || !CellErrors.isRetryable(response.getError())
              || abandonsReports()) {
            return completedFuture(null);
          }
          Duration nextBackoff = Comparators.min(backoff.multipliedBy(2), MAX_REPORT_BACKOFF);
          return scope
              .sleep(scope.addJitter(backoff))
              .thenCompose(_ ->
                  abandonsReports()
                      ? completedFuture(null)
                      : reportResult(cell, report, nextBackoff));
        });
  }

  /** Once the last node of a fleet has released its shards, it cannot store a result. */
  private boolean abandonsReports() {
    return isStopOverdue()
        || (lifecycle.isRetiring() && lifecycle.isDrained() && membership.getMembers().isEmpty());
  }

  private CompletableFuture<CellResponse> routeStep(CellId cell, TaskStep step) {
    return router.routeRequest(
        SystemCommands.buildCommand(cell.type(), cell.id()).setTaskStep(step).build());
  }

  private void recordFailure(WorkId workId, StoredTask task, String error) {
    String method = workId.cell().type() + "." + task.getMethod();
    failures.recordFailure(
        workId,
        FailingWork.newBuilder()
            .setKind(FailingWork.Kind.TASK)
            .setMethod(method)
            .setAttemptCount(task.getAttemptNumber()),
        error);
    if (scope.hasElapsed(logNanos, LOG_INTERVAL)) {
      logNanos = scope.readNanos();
      logger
          .atWarn()
          .addKeyValue("event", "task_failure")
          .addKeyValue("cell_id", workId.cell().id())
          .log("Task {} has not succeeded; see `cellfleet pending list`: {}", method, error);
    }
  }
}
