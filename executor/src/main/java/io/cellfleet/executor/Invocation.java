package io.cellfleet.executor;

import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.memory.MemoryPool;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request on its way from the event loop to a worker and back.
 *
 * <p>Invariant: a cancellation reaches a worker only while it runs this invocation. The monitor
 * guards {@code worker} and {@code cancelled}, and is never held while cell code runs.
 */
final class Invocation {
  /** The identity of a cell. */
  record CellKey(String type, String id) {}

  /** The identity of a method. */
  record MethodKey(String type, String name) {}

  /** What the worker does. */
  @FunctionalInterface
  interface Work {
    ExecutionResult runMethod(CellRequest request, MemoryMeter meter);

    /** Runs after the method. Cancelling it does not change {@code result}. */
    default void runContinuation(ExecutionResult result) {}
  }

  private final CellKey cell;
  private final Work work;
  private final CellRequest request;
  private final MemoryMeter meter;
  private final Watchdog.Usage usage = new Watchdog.Usage();
  private final CompletableFuture<ExecutionResult> future;

  private volatile @Nullable ExecutionResult methodResult;
  private @Nullable WorkerThread worker;
  private boolean cancelled;

  /** Owned by the event loop. */
  private OptionalLong firstRefusalNanos = OptionalLong.empty();

  Invocation(Work work, CellRequest request, MemoryMeter meter) {
    this(work, request, meter, new CompletableFuture<>());
  }

  private Invocation(
      Work work,
      CellRequest request,
      MemoryMeter meter,
      CompletableFuture<ExecutionResult> future) {
    this.future = future;
    cell = new CellKey(request.getType(), request.getId());
    this.work = work;
    this.request = request;
    this.meter = meter;
  }

  /** Returns a further run of this request, which completes the same future. */
  Invocation createRetry(MemoryPool.Reservation reservation) {
    var retry = new Invocation(work, request, meter.createRetry(reservation), future);
    retry.firstRefusalNanos = firstRefusalNanos;
    return retry;
  }

  /** Notes that the {@link ResultBudget} has refused this run. */
  void recordRefusal(long nowNanos) {
    firstRefusalNanos = OptionalLong.of(firstRefusalNanos.orElse(nowNanos));
  }

  long getFirstRefusalNanos() {
    return firstRefusalNanos.orElseThrow();
  }

  CellKey getCell() {
    return cell;
  }

  int getTenantHash() {
    return Tenants.selectHash(request.getTenantHash(), cell.hashCode());
  }

  /** Returns what is quarantined if this invocation exceeds a limit. */
  Quarantine.Scope getQuarantineScope() {
    return new Quarantine.Scope(
        cell, SystemCommands.isSystemCommand(request) ? request.getMethod() : null);
  }

  MethodKey getMethod() {
    return new MethodKey(request.getType(), request.getMethod());
  }

  MemoryMeter getMeter() {
    return meter;
  }

  /** Only for the event loop. */
  Watchdog.Usage getUsage() {
    return usage;
  }

  boolean isCommand() {
    return request.getCommand();
  }

  String formatMethod() {
    return TransactionRunner.formatMethod(request);
  }

  /** Returns the future of the result, which only the event loop completes. */
  CompletableFuture<ExecutionResult> getFuture() {
    return future;
  }

  /** Returns the method's result, which is known before the continuation starts. */
  Optional<ExecutionResult> getMethodResult() {
    return Optional.ofNullable(methodResult);
  }

  /** Runs the cell code on the calling {@link WorkerThread}, unless it has been cancelled. */
  ExecutionResult runOnWorker() {
    try {
      attachWorker();
      ExecutionResult result = work.runMethod(request, meter);
      methodResult = result;
      work.runContinuation(result);
      return result;
    } catch (OutOfMemoryError _) {
      // The runner classifies the method's own errors, so this allocation was the runtime's.
      return getMethodResult().orElse(Failure.RESULTS_OVERLOADED);
    } catch (Throwable thrown) {
      // Describing an application's exception runs application code, which can throw again.
      return getMethodResult()
          .orElseGet(() ->
              Failure.CELL_EXCEPTION.createResult(
                  formatMethod() + " threw " + thrown.getClass().getName()));
    } finally {
      detachWorker();
    }
  }

  private synchronized void attachWorker() {
    if (cancelled) {
      throw new InvocationAbortedError();
    }
    worker = (WorkerThread) Thread.currentThread();
  }

  private synchronized void detachWorker() {
    if (worker != null) {
      worker.clearCancellation();
      worker = null;
    }
  }

  /** Returns the thread that is running the cell code, or null before and after. */
  synchronized @Nullable WorkerThread getWorker() {
    return worker;
  }

  synchronized boolean isCancelled() {
    return cancelled;
  }

  /** Prevents the cell code from starting, or interrupts it and aborts it at its next check. */
  synchronized void cancelExecution() {
    cancelled = true;
    if (worker != null) {
      worker.requestCancellation();
    }
  }
}
