package io.cellfleet.executor;

import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.RejectionException;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.PageMisses;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.executor.codec.Json;
import io.cellfleet.executor.codec.NewerStateException;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Runs a method as a transaction on the calling thread, and converts its outcome to a result.
 *
 * <p>Invariant: mutations leave only if the method returned and its result was encoded.
 */
public final class TransactionRunner {
  private static final ResultBudget UNLIMITED_BUDGET = new ResultBudget(Long.MAX_VALUE);

  private final Application application;
  private final SchemaGuard guard;
  private final BiConsumer<CellRequest, Throwable> exceptionListener;
  private final Predicate<Throwable> recovery;
  private final long maxAllocatedBytes;

  /** Creates a runner that enforces no schema. */
  public TransactionRunner(
      Application application, BiConsumer<CellRequest, Throwable> exceptionListener) {
    this(application, new SchemaGuard(), exceptionListener);
  }

  /** {@code exceptionListener} receives everything that a method throws, rejections included. */
  public TransactionRunner(
      Application application,
      SchemaGuard guard,
      BiConsumer<CellRequest, Throwable> exceptionListener) {
    this(application, guard, exceptionListener, _ -> false, Long.MAX_VALUE);
  }

  /** {@code recovery} returns whether the node is removing the cause of what a method threw. */
  TransactionRunner(
      Application application,
      SchemaGuard guard,
      BiConsumer<CellRequest, Throwable> exceptionListener,
      Predicate<Throwable> recovery,
      long maxAllocatedBytes) {
    this.maxAllocatedBytes = maxAllocatedBytes;
    this.recovery = recovery;
    this.application = application;
    this.guard = guard;
    this.exceptionListener = exceptionListener;
  }

  Application getApplication() {
    return application;
  }

  /** Returns the result of {@code request} on {@code state}. Any thread may call it. */
  public ExecutionResult runTransaction(CellRequest request, StateSnapshot state) {
    return runMeteredTransaction(request, new MemoryMeter(state, UNLIMITED_BUDGET));
  }

  /** Returns whether {@code result} ends a run that the node has aborted in order to repeat it. */
  public static boolean isRepeatedRun(ExecutionResult result) {
    return TransactionContext.TIME_UNAVAILABLE.equals(result)
        || SchemaGuard.PENDING.equals(result)
        || PageMisses.findMissingKey(result).isPresent();
  }

  ExecutionResult runMeteredTransaction(CellRequest request, MemoryMeter meter) {
    return request.getTraceParent().isEmpty()
        ? runRequest(request, meter)
        : application.getTracer().traceMethod(request, traced -> runRequest(traced, meter));
  }

  private ExecutionResult runRequest(CellRequest request, MemoryMeter meter) {
    CellMethod method = application.findMethod(request).orElse(null);
    if (method == null) {
      // The entry node or the sender has checked the method, so it runs another version.
      return Failure.METHOD_UNAVAILABLE.createResult(
          "The application version of the cell's owner has no %s %s"
              .formatted(request.getCommand() ? "command" : "query", formatMethod(request)));
    }
    Optional<String> requiredKind = method.findRequiredKind(request);
    if (requiredKind.isPresent()) {
      return Failure.METHOD_UNAVAILABLE.createResult(
          "In the application version of the cell's owner, %s is no %s"
              .formatted(formatMethod(request), requiredKind.get()));
    }
    var misses = new PageMisses(meter);
    Transaction transaction = new Transaction(misses, meter::setWrittenBytes);
    meter.getAccessMeter().setAllocationLimit(maxAllocatedBytes);
    var context =
        new TransactionContext(application, guard, request, transaction, meter.getAccessMeter());
    ExecutionResult result = runMethod(method, request, context, transaction, meter, misses);
    context.flushLog(result);
    return result;
  }

  private ExecutionResult runMethod(
      CellMethod method,
      CellRequest request,
      TransactionContext context,
      Transaction transaction,
      MemoryMeter meter,
      PageMisses misses) {
    ExecutionResult result;
    try (var _ = new ContextClassLoaderScope(application.getClassLoader(request.getType()))) {
      meter.waitForHeap();
      ByteString body = method.invokeMethod(context, request, transaction, meter);
      // Cell code that has caught the guard's error has not computed its real result.
      Optional<Throwable> heapFailure = HeapGuard.takeFailure(/* thrown= */ null);
      if (heapFailure.isPresent()) {
        throw heapFailure.get();
      }
      context.finishMethod();
      result = new ExecutionResult.Returned(body, transaction.takeMutations());
    } catch (Throwable caught) {
      Throwable thrown = HeapGuard.takeFailure(caught).orElse(caught);
      if (thrown instanceof VirtualMachineError || thrown instanceof LinkageError) {
        WorkerThread.markTainted();
      }
      if (misses.findFailure().isPresent()) {
        return misses.findFailure().get();
      }
      if (context.getRefusal() != null) {
        return context.getRefusal();
      }
      if (thrown instanceof HeapGuard.SharedShortageError) {
        return Failure.RESULTS_OVERLOADED;
      }
      boolean sharedShortage = thrown instanceof OutOfMemoryError && !meter.isCauseOfShortage();
      exceptionListener.accept(request, thrown);
      if (sharedShortage) {
        return Failure.RESULTS_OVERLOADED;
      }
      if (recovery.test(thrown)) {
        return describeFailure(Failure.METHOD_BLOCKED, thrown, request);
      }
      result = convertThrowable(thrown, request);
    }
    // Cell code that has caught the error of a missing page may have taken its key for absent.
    if (misses.findFailure().isPresent()) {
      return misses.findFailure().get();
    }
    if (context.getRefusal() != null) {
      return context.getRefusal();
    }
    if (meter.isRefused()) {
      return Failure.RESULTS_OVERLOADED;
    }
    return transaction.isLimitExceeded()
        ? Failure.CELL_TOO_LARGE.createResult(
            "%s buffered more than %d bytes of writes"
                .formatted(formatMethod(request), Transaction.MAX_BUFFERED_BYTES))
        : result;
  }

  static String formatMethod(CellRequest request) {
    return request.getType() + "." + request.getMethod();
  }

  private static ExecutionResult convertThrowable(Throwable thrown, CellRequest request) {
    return switch (thrown) {
      case RejectionException rejection -> new ExecutionResult.Rejected(encodeProblem(rejection));
      case InvalidArgumentException _ ->
          Failure.INVALID_ARGUMENT.createResult(String.valueOf(thrown.getMessage()));
      case NewerStateException _ ->
          Failure.NEWER_STATE.createResult(String.valueOf(thrown.getMessage()));
      case StackOverflowError _ -> describeFailure(Failure.CELL_STACK_OVERFLOW, thrown, request);
      case OutOfMemoryError _ -> describeFailure(Failure.CELL_MEMORY_EXCEEDED, thrown, request);
      case Json.DocumentTooLargeException _ ->
          describeFailure(Failure.CELL_VALUE_TOO_LARGE, thrown, request);
      default -> describeFailure(Failure.CELL_EXCEPTION, thrown, request);
    };
  }

  private static ExecutionResult describeFailure(
      Failure failure, Throwable thrown, CellRequest request) {
    return failure.createResult(formatMethod(request) + " threw " + thrown);
  }

  /** Returns the RFC 9457 document of a rejection. */
  static ByteString encodeProblem(RejectionException rejection) {
    return Json.writeDocument(generator ->
        generator
            .writeStartObject()
            .writeStringProperty("type", "about:blank")
            .writeStringProperty("title", "Conflict")
            .writeNumberProperty("status", 409)
            .writeStringProperty(
                "detail", Failure.sanitizeDetail(String.valueOf(rejection.getMessage())))
            .writeStringProperty("code", rejection.getCode())
            .writeBooleanProperty("retryable", false)
            .writeEndObject());
  }
}
