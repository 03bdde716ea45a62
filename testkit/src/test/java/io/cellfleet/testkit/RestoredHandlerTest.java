package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.proto.RestoredWork;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.RestoreSteps;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.SchemaGuard;
import io.cellfleet.executor.TransactionRunner;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A cell is restored to a time at which a handler was pending, which has since scheduled a task.
 */
class RestoredHandlerTest {
  record Order(String id) {}

  @Cell("shop")
  record Shop(CellContext context) {
    @Command
    public void placeOrder() {
      context.setHandler(context.<Order>gatherOutcomes(List.of()), Shop::payOrder, new Order("1"));
    }

    @Handler
    public void payOrder(Order order, List<Outcome<Order>> reservations) {
      context.scheduleTask(Shop::chargeCard, order);
    }

    @Task
    public static Order chargeCard(Order order, TaskContext task) {
      return order;
    }
  }

  private static final CellId CELL = CellStates.getCellId("shop", "id");

  private final CellStates cells = new CellStates();
  private final TransactionRunner runner =
      new TransactionRunner(
          Application.fromClasses(List.of(Shop.class)), new SchemaGuard(), (_, _) -> {});
  private final CellExecutor executor =
      (request, data) -> completedFuture(runner.runTransaction(request, data));

  @Test
  @ExpectedToFail(
      value = "KI-32: Each run of a handler gives its task a random key",
      withExceptions = AssertionError.class)
  void schedulesTaskUnderItsFirstKeyAfterRestore() {
    cells.executeRequest(
        buildCommand().setMethod("placeOrder").setArgument(ByteString.copyFromUtf8("{}")).build(),
        _ -> executor);
    CellState backup = cells.getState(CELL);
    String firstKey = runHandler();

    restoreCell(backup);

    assertThat(runHandler()).isEqualTo(firstKey);
  }

  /** Returns the idempotency key of the task that the pending handler schedules. */
  private String runHandler() {
    var continuation =
        Continuations.streamReady(cells.getState(CELL).data()).collect(onlyElement());
    cells.executeRequest(
        SystemCommands.buildContinuationRun(CELL, continuation).build(), _ -> executor);
    return Tasks.streamTasks(cells.getState(CELL).data())
        .collect(onlyElement())
        .getIdempotencyKey();
  }

  private void restoreCell(CellState backup) {
    RestoredWork.Builder work =
        RestoredWork.newBuilder()
            .addAllContinuations(Continuations.streamContinuations(backup.data()).toList());
    for (RestorePhase phase :
        List.of(
            RestorePhase.RESTORE_LOCKED,
            RestorePhase.RESTORE_REPLACED,
            RestorePhase.RESTORE_UNLOCKED)) {
      ExecutionResult result =
          RestoreSteps.executeStep(
              RestoreStep.newBuilder().setNumber(1).setPhase(phase).setWork(work).build(),
              ApplicationState.extractRun(backup),
              cells.getState(CELL));
      checkState(
          result instanceof ExecutionResult.Returned, "phase=%s has result=%s", phase, result);
      cells.executeRequest(buildCommand().build(), _ -> (_, _) -> completedFuture(result));
    }
  }

  private static CellRequest.Builder buildCommand() {
    return CellRequest.newBuilder().setType(CELL.type()).setId(CELL.id()).setCommand(true);
  }
}
