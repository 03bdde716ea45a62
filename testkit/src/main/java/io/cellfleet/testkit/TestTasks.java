package io.cellfleet.testkit;

import com.google.protobuf.ByteString;
import io.cellfleet.api.TaskReference;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.proto.TaskStep;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.TaskAttempt;
import io.cellfleet.executor.TaskMethod;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;

/** Runs the attempts of a {@link TestFleet}'s tasks on the calling thread. Not thread-safe. */
final class TestTasks {
  private record TaskName(String type, String storedName) {}

  private final CellStates cells;

  /** Executes a system command at the fleet's time, and returns the body of its reply. */
  private final Function<CellRequest.Builder, ByteString> executor;

  private final Map<TaskName, TaskAttempt.Implementation> stubs = new HashMap<>();

  /**
   * What a stub has asserted in the current attempt. It fails the test, and not only the attempt.
   */
  private final Queue<AssertionError> failedAssertions = new ArrayDeque<>();

  private long claimCount;
  private String lastError = "none";

  TestTasks(CellStates cells, Function<CellRequest.Builder, ByteString> executor) {
    this.cells = cells;
    this.executor = executor;
  }

  @SuppressWarnings("unchecked") // A is the parameter type of the task.
  <A extends Record, R> void addStub(TaskMethod method, TaskReference<A, R> implementation) {
    stubs.put(
        new TaskName(method.getTypeName(), method.getStoredName()),
        (argument, context) -> {
          try {
            return implementation.invokeTask((A) argument, context);
          } catch (AssertionError failure) {
            failedAssertions.add(failure);
            throw failure;
          }
        });
  }

  /** Returns the error of the latest attempt that has failed. */
  String getLastError() {
    return lastError;
  }

  /** Returns the earliest date of a task after {@code dateSeconds}, or {@link Long#MAX_VALUE}. */
  long findNextDateSeconds(long dateSeconds) {
    return cells.listCells().stream()
        .mapToLong(cell -> Tasks.findNextDateSeconds(cells.getState(cell).data(), dateSeconds))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Runs one attempt of each due task that {@code application} has, and returns whether any ran.
   */
  boolean runDueTasks(Application application, long dateSeconds) {
    long earlierCount = claimCount;
    for (CellId cell : cells.listCells()) {
      for (StoredTask task :
          Tasks.streamDueTasks(cells.getState(cell).data(), dateSeconds).toList()) {
        application
            .findTask(cell.type(), task.getMethod())
            .ifPresent(method -> runAttempt(application, method, cell, task));
      }
    }
    return claimCount > earlierCount;
  }

  private void runAttempt(
      Application application, TaskMethod method, CellId cell, StoredTask task) {
    TaskStep claim = SystemCommands.buildClaim(task, ++claimCount);
    var attempt =
        new TaskAttempt(application, method, cell.id(), Tasks.parseTask(executeStep(cell, claim)));
    TaskAttempt.Implementation stub = stubs.get(new TaskName(cell.type(), task.getMethod()));
    TaskResult result = stub == null ? attempt.runMethod() : attempt.runImplementation(stub);
    if (result.hasError()) {
      lastError = result.getError();
    }
    executeStep(cell, claim.toBuilder().setResult(result).build());
    if (!failedAssertions.isEmpty()) {
      throw failedAssertions.remove();
    }
  }

  private ByteString executeStep(CellId cell, TaskStep step) {
    return executor.apply(SystemCommands.buildCommand(cell.type(), cell.id()).setTaskStep(step));
  }
}
