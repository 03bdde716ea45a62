package io.cellfleet.executor;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.TaskContext;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.proto.TaskStep;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Continuations;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of {@code task}, which the cell {@code cellId} has scheduled. Immutable. */
public record TaskAttempt(
    Application application, TaskMethod method, String cellId, StoredTask task) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskAttempt.class);
  private static final RateLimiter STACK_TRACE_LIMITER = RateLimiter.create(1);

  /** The code of a task: the application's method, or a test's stub. */
  public interface Implementation {
    Object invokeTask(Object argument, TaskContext context) throws Throwable;
  }

  private record Context(TaskAttempt attempt, String traceParent) implements TaskContext {
    @Override
    public String getIdempotencyKey() {
      return attempt.task.getIdempotencyKey();
    }

    @Override
    public int getAttemptNumber() {
      return attempt.task.getAttemptNumber();
    }

    @Override
    public String getCellId() {
      return attempt.cellId;
    }

    @Override
    public String getConfig(String name) {
      return attempt.application.getConfig().getValue(name);
    }

    @Override
    public Optional<String> findConfig(String name) {
      return attempt.application.getConfig().findValue(name);
    }

    @Override
    public Optional<String> findTraceParent() {
      return traceParent.isEmpty() ? Optional.empty() : Optional.of(traceParent);
    }
  }

  /** Runs the application's method on the calling thread. */
  public TaskResult runMethod() {
    return runImplementation(method::invokeMethod);
  }

  /** Runs {@code implementation} on the calling thread, in a span if the task is traced. */
  public TaskResult runImplementation(Implementation implementation) {
    CellRequest request =
        CellRequest.newBuilder()
            .setType(method.getTypeName())
            .setId(cellId)
            .setMethod(task.getMethod())
            .setTraceParent(task.getTraceParent())
            .setTaskStep(TaskStep.newBuilder().setClaimedAttemptNumber(task.getAttemptNumber()))
            .build();
    return convertResult(
        request.getTraceParent().isEmpty()
            ? invokeImplementation(implementation, request)
            : application
                .getTracer()
                .traceMethod(request, traced -> invokeImplementation(implementation, traced)));
  }

  private ExecutionResult invokeImplementation(Implementation implementation, CellRequest request) {
    try (var _ = new ContextClassLoaderScope(application.getClassLoader(method.getTypeName()))) {
      Object argument;
      try {
        argument = method.getArgument().decodeArgument(task.getArgument());
      } catch (InvalidArgumentException unreadable) {
        return Failure.INVALID_ARGUMENT.createResult(String.valueOf(unreadable.getMessage()));
      }
      return encodeResult(
          implementation.invokeTask(argument, new Context(this, request.getTraceParent())));
    } catch (RejectionException rejection) {
      return new ExecutionResult.Rejected(TransactionRunner.encodeProblem(rejection));
    } catch (Throwable thrown) {
      if (STACK_TRACE_LIMITER.tryAcquire()) {
        LOGGER.warn("Attempt {} of task {} threw", task.getAttemptNumber(), method, thrown);
      }
      return Failure.CELL_EXCEPTION.createResult(method + " threw " + thrown);
    }
  }

  private ExecutionResult encodeResult(Object result) {
    try {
      return new ExecutionResult.Returned(
          OutcomeType.encodeResult(method.getResultType(), result), Map.of());
    } catch (RejectionException tooLarge) {
      return new ExecutionResult.Failed(
          CellError.newBuilder()
              .setKind(ErrorKind.TOO_LARGE)
              .setCode(tooLarge.getCode())
              .setDetail(String.valueOf(tooLarge.getMessage()))
              .build());
    }
  }

  private static TaskResult convertResult(ExecutionResult result) {
    TaskResult.Builder converted = TaskResult.newBuilder();
    switch (result) {
      case ExecutionResult.Rejected(ByteString problem) ->
          converted.getOutcomeBuilder().setProblem(problem);
      case ExecutionResult.Answered answered ->
          converted.getOutcomeBuilder().setResult(answered.body());
      // The task has had its effect, so an oversized result is neither a rejection nor retried.
      case ExecutionResult.Failed(CellError error) when error.getKind() == ErrorKind.TOO_LARGE ->
          converted.setOutcome(Continuations.createFailure(error.getCode(), error.getDetail()));
      case ExecutionResult.Failed(CellError error) ->
          converted
              .setError(error.getDetail())
              .setUnreadableArgument(error.getKind() == ErrorKind.INVALID_ARGUMENT);
    }
    return converted.build();
  }
}
