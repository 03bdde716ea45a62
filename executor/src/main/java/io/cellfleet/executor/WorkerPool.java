package io.cellfleet.executor;

import io.cellfleet.core.base.tenant.FairQueue;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns invocations to worker threads. Owned by the event loop.
 *
 * <p>Invariant: one cell's queries occupy at most {@link #MAX_QUERIES_PER_CELL} workers, so a cell
 * that hangs under heavy traffic cannot exhaust the pool. The core already serializes commands. A
 * {@link Bulkhead} does the same for many cells of one type. Waiting invocations start in a
 * rotation of their tenants.
 *
 * <p>A thread wakeup costs more than a typical method, so the invocations of one event loop
 * iteration share one. Those behind a slow invocation get another worker at the next wakeup or
 * {@link #resizePool} call.
 */
final class WorkerPool {
  /** Typical methods take microseconds, so more threads would only add wakeups. */
  private static final int BASE_WORKER_COUNT = 2;

  static final int MAX_WORKER_COUNT = 512;
  private static final int MAX_QUERIES_PER_CELL = 8;

  private static final class CellQueries {
    final Queue<Invocation> waiting = new ArrayDeque<>(0);
    int dispatchedCount;
  }

  /**
   * Shared with the workers, so that a busy cell's next query does not wait for an iteration of the
   * event loop. A value is accessed only within an atomic update of its entry.
   */
  private final Map<Invocation.CellKey, CellQueries> queriesByCell = new ConcurrentHashMap<>();

  private final Map<String, Bulkhead> bulkheadsByType = new ConcurrentHashMap<>();
  private final Supplier<Bulkhead> bulkheadFactory;
  private final Executor eventLoop;
  private final BiConsumer<Invocation, ExecutionResult> resultHandler;

  /**
   * {@link ApplicationExecutor} bounds the number of invocations, and so this queue. Its monitor
   * guards it.
   */
  private final FairQueue<Invocation> runQueue = new FairQueue<>(/* quantum= */ 1);

  /** Invocations that their bulkhead has admitted, and that have no worker yet. */
  private final Queue<Invocation> startedQueue = new ConcurrentLinkedQueue<>();

  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          BASE_WORKER_COUNT,
          BASE_WORKER_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_WORKER_COUNT),
          WorkerThread::new,
          new ThreadPoolExecutor.DiscardPolicy());

  private boolean wakeupScheduled;

  /** {@code resultHandler} is called on a worker, once per invocation that has not been dropped. */
  WorkerPool(
      Executor eventLoop,
      Supplier<Bulkhead> bulkheadFactory,
      BiConsumer<Invocation, ExecutionResult> resultHandler) {
    this.bulkheadFactory = bulkheadFactory;
    this.eventLoop = eventLoop;
    this.resultHandler = resultHandler;
  }

  void submitInvocation(Invocation invocation) {
    if (invocation.isCommand()) {
      enqueueInvocation(invocation);
    } else {
      queriesByCell.compute(invocation.getCell(), (_, queries) -> addQuery(queries, invocation));
    }
    if (!wakeupScheduled && !threads.isShutdown()) {
      wakeupScheduled = true;
      eventLoop.execute(this::wakeWorker);
    }
  }

  private CellQueries addQuery(@Nullable CellQueries existing, Invocation query) {
    CellQueries queries = existing == null ? new CellQueries() : existing;
    if (queries.dispatchedCount == MAX_QUERIES_PER_CELL) {
      queries.waiting.add(query);
    } else {
      queries.dispatchedCount++;
      enqueueInvocation(query);
    }
    return queries;
  }

  /** Replaces a finished query with the cell's next one. Returns null if the cell has none left. */
  private @Nullable CellQueries dispatchNextQuery(CellQueries queries) {
    if (queries.waiting.isEmpty()) {
      queries.dispatchedCount--;
    } else {
      enqueueInvocation(queries.waiting.remove());
    }
    return queries.dispatchedCount == 0 ? null : queries;
  }

  private void enqueueInvocation(Invocation invocation) {
    synchronized (runQueue) {
      runQueue.add(invocation.getTenantHash(), invocation);
    }
  }

  private void wakeWorker() {
    wakeupScheduled = false;
    threads.execute(this::drainRunQueue);
  }

  private void drainRunQueue() {
    while (!threads.isShutdown()) {
      Invocation invocation = startedQueue.poll();
      if (invocation == null) {
        synchronized (runQueue) {
          invocation = runQueue.poll();
        }
        if (invocation == null) {
          return;
        }
        if (!getBulkhead(invocation).startOrQueue(invocation)) {
          continue;
        }
      }
      runInvocations(invocation);
    }
  }

  /** Runs {@code first}, and then those that wait for its slot in the bulkhead. */
  private void runInvocations(Invocation first) {
    Bulkhead bulkhead = getBulkhead(first);
    Invocation next = first;
    while (next != null && !threads.isShutdown()) {
      Invocation running = next;
      running.getMeter().setLargeValueListener(bytes -> bulkhead.recordLargeValue(running, bytes));
      running.getMeter().setHasConcurrentCalls(bulkhead.hasManyCalls(running));
      resultHandler.accept(next, next.runOnWorker());
      releaseQuerySlot(next);
      next = bulkhead.finishInvocation(next);
      if (WorkerThread.isTainted()) {
        if (next != null) {
          startedQueue.add(next);
        }
        threads.execute(this::drainRunQueue);
        throw new WorkerThread.RetirementError();
      }
    }
  }

  private Bulkhead getBulkhead(Invocation invocation) {
    return bulkheadsByType.computeIfAbsent(invocation.getCell().type(), _ -> bulkheadFactory.get());
  }

  private void releaseQuerySlot(Invocation invocation) {
    if (!invocation.isCommand()) {
      queriesByCell.computeIfPresent(
          invocation.getCell(), (_, queries) -> dispatchNextQuery(queries));
    }
  }

  /** Drops cancelled invocations that wait for a worker, which may be stuck for good. */
  void removeCancelledInvocations() {
    for (Invocation.CellKey cell : queriesByCell.keySet()) {
      queriesByCell.computeIfPresent(
          cell,
          (_, queries) -> {
            queries.waiting.removeIf(Invocation::isCancelled);
            return queries;
          });
    }
    for (Bulkhead bulkhead : bulkheadsByType.values()) {
      bulkhead.removeCancelledInvocations().forEach(this::releaseQuerySlot);
    }
  }

  /**
   * Sizes the pool for {@code slowCount} workers that are blocked or busy for long. Each is
   * replaced twice, so the pool outgrows a burst of hanging invocations in a logarithmic number of
   * ticks.
   */
  void resizePool(int slowCount) {
    int size = Math.min(BASE_WORKER_COUNT + 3 * slowCount, MAX_WORKER_COUNT);
    if (size > threads.getCorePoolSize()) {
      threads.setMaximumPoolSize(size);
      threads.setCorePoolSize(size);
    } else if (size < threads.getCorePoolSize()) {
      threads.setCorePoolSize(size);
      threads.setMaximumPoolSize(size);
    }
    // A call that is no longer new, or has become slow, frees a slot without finishing.
    for (Bulkhead bulkhead : bulkheadsByType.values()) {
      Stream.generate(bulkhead::pollStartable)
          .takeWhile(Objects::nonNull)
          .forEach(startedQueue::add);
    }
    int waitingCount = startedQueue.size();
    synchronized (runQueue) {
      waitingCount += runQueue.getSize();
    }
    for (int index = 0; index < Math.min(size, waitingCount); index++) {
      threads.execute(this::drainRunQueue);
    }
  }

  /** Interrupts the workers and discards queued and later invocations. Any thread may call it. */
  void stopWorkers() {
    threads.shutdownNow();
  }
}
