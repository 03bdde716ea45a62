package io.cellfleet.executor;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.RejectionException;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Inspection;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ClassRecorder;
import io.cellfleet.core.spi.CommandSequence;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.state.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Runs an application's cell code on worker threads, and quarantines code that exceeds a limit.
 *
 * <p>Invariant: every future completes on the event loop, in a later task than {@link #execute} and
 * within a bounded number of watchdog ticks, whatever the cell code does, for each run that the
 * {@link SchemaGuard} needs. No application code runs on the event loop.
 *
 * <p>Owned by the event loop, except that any thread may call {@link #close}.
 */
public final class ApplicationExecutor implements CellExecutor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationExecutor.class);
  private static final RateLimiter STACK_TRACE_LIMITER = RateLimiter.create(1);
  private static final ExecutionResult CLOSED =
      Failure.EXECUTOR_CLOSED.createResult("The node is shutting down");

  private final Application application;
  private final SchemaGuard schemaGuard = new SchemaGuard();
  private final ApplicationReloader reloader;
  private final ScheduledExecutorService eventLoop;
  private final ResultBudget budget;
  private final ExecutionLimits limits;
  private final Watchdog watchdog;
  private final WorkerPool workers;
  private final Quarantine quarantine;
  private final BudgetQueue budgetQueue;
  private final TaskExecutor tasks;
  private final Set<MemoryPool.Reservation> retainedResults = new HashSet<>();
  private StuckWorkers stuckWorkers = new StuckWorkers();
  private boolean tickScheduled;
  private volatile boolean closed;
  private volatile TransactionRunner runner;

  /**
   * Creates an executor that is called on, and completes on, the single-threaded {@code eventLoop}.
   */
  public ApplicationExecutor(
      Application application, ScheduledExecutorService eventLoop, ResultBudget budget) {
    this(application, eventLoop, budget, ExecutionLimits.DEFAULT);
  }

  ApplicationExecutor(
      Application application,
      ScheduledExecutorService eventLoop,
      ResultBudget budget,
      ExecutionLimits limits) {
    this.limits = limits;
    reloader = new ApplicationReloader(application, reloaded -> runner = createRunner(reloaded));
    runner = createRunner(application);
    this.application = application;
    this.eventLoop = eventLoop;
    this.budget = budget;
    tasks =
        new VirtualThreadTaskExecutor(() -> runner.getApplication(), eventLoop, this::submitTask);
    watchdog = new Watchdog(limits);
    budgetQueue = new BudgetQueue(budget, limits.queueTimeout());
    quarantine = new Quarantine(limits.quarantineDuration());
    workers =
        new WorkerPool(
            eventLoop,
            () -> new Bulkhead(Bulkhead.Limits.create(budget, limits)),
            (invocation, result) -> submitTask(() -> finishInvocation(invocation, result)));
  }

  private TransactionRunner createRunner(Application loaded) {
    return new TransactionRunner(
        loaded,
        schemaGuard,
        ApplicationExecutor::logException,
        reloader::tryRecover,
        limits.maxAllocatedBytes());
  }

  @Override
  public CompletableFuture<ExecutionResult> execute(CellRequest request, StateSnapshot state) {
    return schemaGuard.runCall(
        () -> submitInvocation(request, state, runner::runMeteredTransaction));
  }

  @Override
  public CompletableFuture<ExecutionResult> executeCommands(CommandSequence sequence) {
    return schemaGuard.runCall(() ->
        submitInvocation(
            sequence.getCommands().getFirst(),
            sequence.getState(),
            new CommandBatch(runner, sequence, budget)));
  }

  @Override
  public CompletableFuture<List<StoredClass>> describeClasses(List<StoredClass> recorded) {
    return CompletableFuture.supplyAsync(
            () -> application.describeClasses(recorded),
            Thread.ofPlatform().name("class-describer").daemon()::start)
        .whenCompleteAsync((_, _) -> {}, this::submitTask);
  }

  @Override
  public ExecutionResult inspectState(Inspection inspection, StateSnapshot state) {
    return new ExecutionResult.Returned(
        StateExcerpt.encodeState(state, inspection.getFromKey(), application.getTypeNames()),
        Map.of());
  }

  @Override
  public void enforceSchema(AcceptedSchema schema, ClassRecorder recorder) {
    schemaGuard.enforceSchema(schema, recorder);
  }

  /** While any type can run, moving the shards would only take the defect to the next node. */
  @Override
  public boolean isExhausted() {
    return application.getTypeNames().stream().allMatch(stuckWorkers::blocksType);
  }

  @Override
  public void retainResult(ExecutionResult result, CompletableFuture<?> response) {
    if (result instanceof ExecutionResult.Returned returned) {
      long bytes = returned.body().size();
      for (Optional<ByteString> value : returned.mutations().values()) {
        bytes += value.orElse(ByteString.EMPTY).size();
      }
      retainCopies(bytes, 1, response);
    }
  }

  @Override
  public void retainRecordedResult(ExecutionResult result, CompletableFuture<?> response) {
    if (result instanceof ExecutionResult.Answered answered) {
      retainCopies(answered.body().size(), MemoryMeter.RECORDED_RESULT_COPY_COUNT, response);
    }
  }

  private void retainCopies(long bytes, int copyCount, CompletableFuture<?> response) {
    if (budget.needsReservation(bytes)) {
      releaseAfter(response, budget.forceReserve(copyCount * bytes));
    }
  }

  @Override
  public boolean tryRetainReplay(int bodyBytes, CompletableFuture<?> response) {
    if (!budget.needsReservation(bodyBytes)) {
      return true;
    }
    MemoryPool.Reservation reservation = budget.tryReserve(bodyBytes);
    if (reservation != null) {
      releaseAfter(response, reservation);
    }
    return reservation != null;
  }

  @Override
  public TaskExecutor getTaskExecutor() {
    return tasks;
  }

  @Override
  public void releaseResults() {
    retainedResults.forEach(MemoryPool.Reservation::close);
    retainedResults.clear();
  }

  private void releaseAfter(CompletableFuture<?> response, MemoryPool.Reservation reservation) {
    retainedResults.add(reservation);
    // In a later task, when the connection that sends the response has reserved its bytes.
    var _ =
        response.thenRunAsync(
            () -> {
              retainedResults.remove(reservation);
              reservation.close();
            },
            this::submitTask);
  }

  private CompletableFuture<ExecutionResult> submitInvocation(
      CellRequest request, StateSnapshot state, Invocation.Work work) {
    Invocation invocation = new Invocation(work, request, new MemoryMeter(state, budget));
    ExecutionResult refusal = findRefusal(invocation);
    if (refusal != null) {
      return refuseRequest(refusal);
    }
    startInvocation(invocation);
    return invocation.getFuture();
  }

  private void startInvocation(Invocation invocation) {
    watchdog.addInvocation(invocation);
    workers.submitInvocation(invocation);
    scheduleTick();
  }

  private void startRetries() {
    for (Invocation retry : budgetQueue.takeRetries()) {
      ExecutionResult refusal = findRefusal(retry);
      if (refusal == null) {
        startInvocation(retry);
      } else {
        completeInvocation(retry, refusal);
      }
    }
  }

  private int getPendingCount() {
    return watchdog.getPendingCount() + budgetQueue.getSize();
  }

  private @Nullable ExecutionResult findRefusal(Invocation invocation) {
    if (closed) {
      return CLOSED;
    }
    if (getPendingCount() >= limits.maxPendingCount()) {
      return Failure.EXECUTOR_OVERLOADED.createResult(
          "The node has reached its limit of %d pending invocations"
              .formatted(limits.maxPendingCount()));
    }
    if (stuckWorkers.blocksMethod(invocation.getMethod())) {
      return Failure.METHOD_BLOCKED.createResult(
          "Calls that cannot be stopped occupy every worker that %s may use on the cell's owner"
              .formatted(invocation.formatMethod()));
    }
    return quarantine.findRefusal(invocation.getQuarantineScope());
  }

  private CompletableFuture<ExecutionResult> refuseRequest(ExecutionResult refusal) {
    CompletableFuture<ExecutionResult> future = new CompletableFuture<>();
    submitTask(() -> future.complete(refusal));
    return future;
  }

  private void finishInvocation(Invocation invocation, ExecutionResult result) {
    watchdog.removeInvocation(invocation);
    if (invocation.getMeter().isRefused() && !invocation.getFuture().isDone()) {
      budgetQueue.addInvocation(invocation, System.nanoTime());
    } else {
      completeInvocation(invocation, result);
    }
  }

  private void abortInvocation(Invocation invocation, ExecutionResult result) {
    // In this order, so that a batch cannot include a command that caught its cancellation.
    completeInvocation(invocation, result);
    invocation.cancelExecution();
    if (invocation.getWorker() == null) {
      watchdog.removeInvocation(invocation);
    }
  }

  /** The first result wins, so whatever an aborted invocation returns later is discarded. */
  private void completeInvocation(Invocation invocation, ExecutionResult result) {
    if (invocation.getFuture().isDone()) {
      return;
    }
    // The quarantine comes first, because completion may submit the cell's next command.
    if (result instanceof ExecutionResult.Failed(CellError error)
        && Failure.requiresQuarantine(error)) {
      startQuarantine(invocation, error);
    }
    invocation.getFuture().complete(result);
    invocation.getMeter().release();
  }

  private void startQuarantine(Invocation failed, CellError cause) {
    Quarantine.Scope scope = failed.getQuarantineScope();
    ExecutionResult refusal = quarantine.addScope(scope, cause);
    for (Invocation invocation : watchdog.listInvocations()) {
      if (!invocation.equals(failed) && scope.contains(invocation.getQuarantineScope())) {
        if (invocation.getWorker() == null) {
          abortInvocation(invocation, refusal);
        } else {
          completeInvocation(invocation, refusal);
        }
      }
    }
  }

  /** Each tick schedules the next, so ticks never accumulate during a pause or run while idle. */
  private void scheduleTick() {
    if (!tickScheduled && !closed && getPendingCount() > 0) {
      tickScheduled = true;
      var _ =
          eventLoop.schedule(this::runTick, Watchdog.TICK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void runTick() {
    tickScheduled = false;
    scheduleTick();
    Watchdog.Report report = watchdog.countTick(System.nanoTime());
    report
        .violations()
        .forEach((invocation, result) -> {
          if (invocation.getMethodResult().isPresent()) {
            completeInvocation(invocation, result);
          } else {
            abortInvocation(invocation, result);
          }
        });
    report.unresponsiveScopes().forEach(quarantine::extendScope);
    stuckWorkers = report.stuckWorkers();
    if (!report.unresponsiveScopes().isEmpty()) {
      workers.removeCancelledInvocations();
    }
    workers.resizePool(report.slowCount());
    // The connections release their reservations without notice, so the queue is polled.
    budgetQueue
        .takeExpired(System.nanoTime())
        .forEach(invocation -> completeInvocation(invocation, Failure.RESULTS_OVERLOADED));
    startRetries();
  }

  private static void logException(CellRequest request, Throwable thrown) {
    boolean expected =
        thrown instanceof RejectionException
            || thrown instanceof InvalidArgumentException
            || thrown instanceof InvocationAbortedError
            || thrown instanceof Transaction.LimitExceededError;
    if (!expected && STACK_TRACE_LIMITER.tryAcquire()) {
      LoggingEventBuilder event = LOGGER.atWarn().setCause(thrown);
      if (!request.getTraceId().isEmpty()) {
        event = event.addKeyValue("trace_id", request.getTraceId());
      }
      event.log("Cell method {} threw", TransactionRunner.formatMethod(request));
    }
  }

  private void submitTask(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Discarded a completion because the event loop has stopped", e);
    }
  }

  /** Stops the workers and fails the pending invocations. Call it before the event loop stops. */
  @Override
  public void close() {
    closed = true;
    submitTask(() -> {
      tasks.interruptAttempts();
      watchdog.listInvocations().forEach(invocation -> abortInvocation(invocation, CLOSED));
      budgetQueue.takeAll().forEach(invocation -> completeInvocation(invocation, CLOSED));
    });
    workers.stopWorkers();
  }
}
