package io.cellfleet.core.cell.wakeup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellResponse;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class TaskDispatcher {
  private static final Logger logger = LoggerFactory.getLogger(TaskDispatcher.class);

  /** From the start of a drain. A stopping node must exit within 40 s. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(25);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MIN_REPORT_BACKOFF = Duration.ofMillis(250);

  /** After these, the result is dropped, and the task runs again once its claim has expired. */
  private static final int MAX_REPORT_COUNT = 8;

  /** Bounds the work of one wakeup for a cell whose due tasks cannot start. */
  private static final int MAX_EXAMINED_TASKS = 2_048;

  private static final TaskResult METHOD_UNAVAILABLE =
      TaskResult.newBuilder()
          .setError("method_unavailable: This application version does not have the task")
          .build();

  private final TaskScope scope;
  private final Lifecycle lifecycle;
  private final TaskExecutor executor;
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
  private int attemptCount;

  private long lastServingNanos;
  private long logNanos;

  public TaskDispatcher(
      IncarnationContext context,
      Router router,
      TaskGate gate,
      FailingWorkTable failures,
      MethodStatistics statistics) {
    this.scope = context.scope();
    this.lifecycle = context.lifecycle();
    this.executor = context.environment().executor().getTaskExecutor();
    this.counters = context.counters();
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
    return attemptCount;
  }

  private void checkLifecycle() {
    if (!lifecycle.isDraining()) {
      lastServingNanos = scope.readNanos();

    } else if (lifecycle.isRetiring() && scope.hasElapsed(lastServingNanos, STOP_TIMEOUT)) {
      executor.interruptAttempts();
    }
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
    TaskExecutor.Permit permit = tryAcquirePermit(workId, task).orElse(null);
    if (permit == null) {
      return completedFuture(false);
    }
    var claim = new CompletableFuture<Boolean>();
    claims.put(workId, claim);
    attemptCount++;
    TaskStep step = SystemCommands.buildClaim(task, scope.getRandom().nextLong(1, Long.MAX_VALUE));
    long claimNanos = scope.readNanos();
    scope.spawn(
        routeStep(cell, step)
            .thenCompose(response -> {
              claims.remove(workId);
              claim.complete(response.hasReply());
              return runAttempt(workId, step, response.getReply().getBody(), permit, claimNanos);
            })
            .thenRun(() -> attemptCount--));
    return claim;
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

  /**
   * {@code grant} is the body of the reply to {@code claim}, which was sent at {@code claimNanos}.
   */
  private CompletableFuture<Void> runAttempt(
      WorkId workId,
      TaskStep claim,
      ByteString grant,
      TaskExecutor.Permit permit,
      long claimNanos) {
    if (grant.isEmpty()) {
      permit.release();
      return completedFuture(null);
    }
    StoredTask task = Tasks.parseTask(grant);
    // A slow claim shortens the attempt, so that it still ends a second before the claim expires.
    Duration fullTimeout = Duration.ofSeconds(task.getTimeoutSeconds());
    Duration timeout =
        Comparators.min(
            fullTimeout,
            fullTimeout
                .plusSeconds(Tasks.EXPIRY_MARGIN_SECONDS - 1)
                .minusNanos(scope.readNanos() - claimNanos));
    if (!timeout.isPositive()) {
      permit.release();
      return completedFuture(null);
    }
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
          return reportResult(workId.cell(), claim.toBuilder().setResult(result).build(), 1);
        });
  }

  private CompletableFuture<Void> reportResult(CellId cell, TaskStep report, int reportCount) {
    return routeStep(cell, report)
        .thenCompose(response ->
            response.hasReply() || reportCount == MAX_REPORT_COUNT || lifecycle.isRetiring()
                ? completedFuture(null)
                : scope
                    .sleep(
                        scope.addJitter(MIN_REPORT_BACKOFF.multipliedBy(1L << (reportCount - 1))))
                    .thenCompose(_ -> reportResult(cell, report, reportCount + 1)));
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
