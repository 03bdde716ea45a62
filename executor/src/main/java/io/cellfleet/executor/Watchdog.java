package io.cellfleet.executor;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.cellfleet.core.base.async.PendingList;
import io.cellfleet.core.spi.ExecutionResult;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the pending invocations and finds those that exceed a limit. Owned by the event loop.
 *
 * <p>Invariant: a tick counts the time since the previous one, so a busy event loop does not extend
 * the timeouts. A pause of the process, however long, counts as one {@link #TICK_INTERVAL}.
 */
final class Watchdog {
  static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(Watchdog.class);

  /** A worker counts as stuck if its cancelled code is still running after this many ticks. */
  private static final int CANCELLATION_TICKS = 25;

  /** A longer time between two ticks is taken for a pause. */
  private static final Duration PAUSE_THRESHOLD = Duration.ofMillis(500);

  /** Bounds how long a finished command waits for a later one of its {@link CommandBatch}. */
  private static final int MAX_CONTINUATION_TICKS = 10;

  /**
   * The outcome of a tick.
   *
   * @param slowCount the number of invocations that have been running since the previous tick
   * @param violations the invocations to complete, each with its result
   * @param unresponsiveScopes the scopes whose code is still running although it was cancelled
   * @param stuckWorkers the workers of that code, once it has had the time to stop
   */
  record Report(
      int slowCount,
      Map<Invocation, ExecutionResult> violations,
      Set<Quarantine.Scope> unresponsiveScopes,
      StuckWorkers stuckWorkers) {}

  /** What the ticks have observed of one invocation. */
  static final class Usage {
    PendingList<Invocation>.@Nullable Entry entry;
    int queuedTicks;
    int runningTicks;
    long queuedNanos;
    long runningNanos;
    int continuationTicks;
    int cancelledTicks;
    long initialAllocatedBytes;
    long constructorCallId;
    long constructorInitialBytes;
    long requestedBytes;
    long lastProgressNanos;
  }

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final PendingList<Invocation> pending = new PendingList<>();
  private final ExecutionLimits limits;
  private long previousTickNanos;

  Watchdog(ExecutionLimits limits) {
    this.limits = limits;
  }

  void addInvocation(Invocation invocation) {
    invocation.getUsage().entry = pending.add(invocation);
  }

  /** Called when {@code invocation} has left its worker, which may be long after it timed out. */
  void removeInvocation(Invocation invocation) {
    requireNonNull(invocation.getUsage().entry).remove();
  }

  int getPendingCount() {
    return pending.getSize();
  }

  List<Invocation> listInvocations() {
    return pending.listElements();
  }

  /** An invocation's time in a state counts from the first tick that finds it in that state. */
  Report countTick(long nowNanos) {
    long elapsedNanos = nowNanos - previousTickNanos;
    long countedNanos =
        elapsedNanos > PAUSE_THRESHOLD.toNanos() ? TICK_INTERVAL.toNanos() : elapsedNanos;
    previousTickNanos = nowNanos;
    int slowCount = 0;
    var stuckWorkers = new StuckWorkers();
    Set<Quarantine.Scope> unresponsiveScopes = new HashSet<>();
    Map<Invocation, ExecutionResult> violations = new LinkedHashMap<>();
    for (Invocation invocation : pending.listElements()) {
      Usage usage = invocation.getUsage();
      WorkerThread worker = invocation.getWorker();
      if (worker == null) {
        usage.queuedNanos += ++usage.queuedTicks > 1 ? countedNanos : 0;
      } else if (++usage.runningTicks > 1) {
        usage.runningNanos += countedNanos;
        slowCount++;
      }
      if (!invocation.getFuture().isDone()) {
        checkLimits(invocation, usage, worker)
            .ifPresent(result -> violations.put(invocation, result));
      } else if (worker != null && !invocation.isCancelled()) {
        // A later command of an answered batch, or a call on a cell that is now quarantined. Its
        // result is discarded, but an error at an arbitrary instruction could corrupt a library's
        // state, so only a limit ends it.
        checkRunning(invocation, usage, worker).ifPresent(_ -> invocation.cancelExecution());
      } else if (worker != null) {
        // Cell code may have caught the previous interrupt and blocked again.
        invocation.cancelExecution();
        unresponsiveScopes.add(invocation.getQuarantineScope());
        if (++usage.cancelledTicks == CANCELLATION_TICKS) {
          LOGGER.warn(
              "{} ignores its cancellation and occupies a worker", invocation.formatMethod());
        }
        if (usage.cancelledTicks >= CANCELLATION_TICKS) {
          stuckWorkers.addWorker(invocation.getMethod());
        }
      }
    }
    return new Report(slowCount, violations, unresponsiveScopes, stuckWorkers);
  }

  private Optional<? extends ExecutionResult> checkLimits(
      Invocation invocation, Usage usage, @Nullable WorkerThread worker) {
    Optional<ExecutionResult.Failed> failure =
        worker == null ? checkQueued(invocation, usage) : checkRunning(invocation, usage, worker);
    Optional<ExecutionResult> methodResult = invocation.getMethodResult();
    if (methodResult.isEmpty()) {
      return failure;
    }
    if (failure.isEmpty() && ++usage.continuationTicks <= MAX_CONTINUATION_TICKS) {
      return Optional.empty();
    }
    // The command that still runs is not charged for its predecessors.
    usage.runningTicks = 0;
    usage.runningNanos = 0;
    return methodResult;
  }

  private Optional<ExecutionResult.Failed> checkQueued(Invocation invocation, Usage usage) {
    if (usage.queuedNanos <= limits.queueTimeout().toNanos()) {
      return Optional.empty();
    }
    return Optional.of(
        Failure.EXECUTOR_OVERLOADED.createResult(
            "%s waited more than %d ms for a worker"
                .formatted(invocation.formatMethod(), limits.queueTimeout().toMillis())));
  }

  private Optional<ExecutionResult.Failed> checkRunning(
      Invocation invocation, Usage usage, WorkerThread worker) {
    MemoryMeter meter = invocation.getMeter();
    if (meter.getRequestedBytes() > usage.requestedBytes) {
      usage.requestedBytes = meter.getRequestedBytes();
      usage.lastProgressNanos = usage.runningNanos;
    }
    if (usage.runningNanos > limits.runTimeout().toNanos()) {
      // A scan that still advances has shared the CPU with the other scans, and is not defective.
      // Neither need a call be that has waited for the collector.
      if ((usage.lastProgressNanos > usage.runningNanos / 2 && meter.isContended())
          || worker.getHeapGuard().isCallDelayed()) {
        return Optional.of(Failure.RESULTS_OVERLOADED);
      }
      return Optional.of(
          Failure.CELL_TIMEOUT.createResult(
              "%s ran for more than %d ms"
                  .formatted(invocation.formatMethod(), limits.runTimeout().toMillis())));
    }
    // Counting starts at the first tick, so invocations that no tick observes pay nothing.
    long allocatedBytes = threads.getThreadAllocatedBytes(worker.threadId());
    if (usage.runningTicks == 1) {
      usage.initialAllocatedBytes = allocatedBytes;
    }
    long countedBytes =
        meter.getAccessMeter().computeCountedBytes(allocatedBytes, usage.initialAllocatedBytes);
    long constructorBytes = measureConstructor(usage, worker, allocatedBytes);
    if (Math.max(countedBytes, constructorBytes) <= limits.maxAllocatedBytes()) {
      return Optional.empty();
    }
    return Optional.of(
        Failure.CELL_MEMORY_EXCEEDED.createResult(
            "%s allocated more than %d bytes"
                .formatted(invocation.formatMethod(), limits.maxAllocatedBytes())));
  }

  /**
   * Returns what the running constructor of a decoded record has allocated since a tick first found
   * it. Unlike the sum for a value, this was within the limit when a call created the record.
   *
   * @param allocatedBytes the worker's allocation, read before this call
   */
  private long measureConstructor(Usage usage, WorkerThread worker, long allocatedBytes) {
    long callId = worker.getConstructorCallId();
    if (callId == 0) {
      return 0;
    }
    if (callId != usage.constructorCallId) {
      usage.constructorCallId = callId;
      usage.constructorInitialBytes = threads.getThreadAllocatedBytes(worker.threadId());
      return 0;
    }
    return allocatedBytes - usage.constructorInitialBytes;
  }
}
