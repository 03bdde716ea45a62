package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkState;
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
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.proto.RestoredWork;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.RestoreSteps;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.SchemaGuard;
import io.cellfleet.executor.TransactionRunner;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cell is restored to a time at which it had work that has since scheduled tasks. */
class RestoredHandlerTest {
  /**
   * {@code route} names the triggers between the command and the tasks, by their first letters.
   * After "T", the tasks' argument has the time, and after "s" the cell's state.
   */
  record Order(String route, long timeSeconds) {}

  @Cell("shop")
  record Shop(CellContext context) {
    @Command
    public void advanceOrder(Order order) {
      var next = new Order(order.route().substring(1), context.getCurrentTime().getEpochSecond());
      switch (order.route().charAt(0)) {
        case 'a' -> context.setAlarm("next", context.getCurrentTime(), Shop::advanceOrder, next);
        case 'm' -> context.sendMessage(context.getCellId(), Shop::advanceOrder, next);
        case 'h' ->
            context.setHandler(context.<Order>gatherOutcomes(List.of()), Shop::payOrder, next);
        case 'T' -> context.scheduleTask(Shop::chargeCard, next);
        case 's' ->
            context.scheduleTask(
                Shop::chargeCard,
                new Order(context.openValue("customer", String.class, "").get(), 0));
        default -> {
          context.scheduleTask(Shop::chargeCard, new Order("", 0));
          context.scheduleTask(Shop::chargeCard, new Order("", 0));
        }
      }
    }

    @Command
    public void setCustomer(Order order) {
      context.openValue("customer", String.class, "").set(order.route());
    }

    @Handler
    public void payOrder(Order order, List<Outcome<Order>> reservations) {
      advanceOrder(order);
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
  private long dateSeconds = 1_000;

  @ParameterizedTest
  @ValueSource(strings = {"ht", "at", "mt", "aat", "mmt", "hht", "amhat"})
  void schedulesTasksUnderTheirFirstKeysAfterRestore(String route) {
    placeOrder(route);
    CellState backup = cells.getState(CELL);
    List<String> firstKeys = runHandlers();

    dateSeconds += 60;
    restoreCell(backup, ApplicationState.extractRun(backup));

    assertThat(runHandlers()).isEqualTo(firstKeys).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "ht", "at", "mt"})
  void givesTasksOfEqualOrdersDifferentKeys(String route) {
    placeOrder(route);
    runHandlers();
    placeOrder(route);

    assertThat(runHandlers())
        .hasSize(4)
        .doesNotHaveDuplicates()
        .allMatch(key -> key.matches("[0-9a-f]{32}"));
  }

  @Test
  void givesAnotherKeyToTaskThatPaysForSomethingElseAfterRestore() {
    placeOrder("as");
    CellState backup = cells.getState(CELL);
    List<String> firstKeys = runHandlers();
    restoreCell(backup, ApplicationState.extractRun(backup));
    runCommand(
        buildCommand()
            .setMethod("setCustomer")
            .setArgument(ByteString.copyFromUtf8("{\"route\":\"bob\",\"timeSeconds\":0}")));

    assertThat(runHandlers()).hasSize(1).doesNotContainAnyElementsOf(firstKeys);
  }

  @Test
  @ExpectedToFail(
      value = "KI-90: Another argument can mean another payment",
      withExceptions = AssertionError.class)
  void schedulesTaskWhoseArgumentHasTimeUnderItsFirstKeyAfterRestore() {
    placeOrder("aT");
    CellState backup = cells.getState(CELL);
    List<String> firstKeys = runHandlers();
    checkState(firstKeys.size() == 1);

    dateSeconds += 60;
    restoreCell(backup, ApplicationState.extractRun(backup));

    assertThat(runHandlers()).isEqualTo(firstKeys);
  }

  @Test
  void keepsSeedOfAlarmThatImportDoesNotChange() {
    placeOrder("at");
    CellState state = cells.getState(CELL);

    ExecutionResult result =
        ApplicationState.computeReplacement(state.data(), buildRunWithoutSeed(state));

    assertThat(result.mutations()).isEmpty();
  }

  @Test
  void schedulesTasksOfAlarmWithoutSeedUnderTheirFirstKeysAfterRestore() {
    placeOrder("at");
    ByteString run = buildRunWithoutSeed(cells.getState(CELL));
    runHandlers();
    restoreCell(CellState.EMPTY, run);
    List<String> firstKeys = runHandlers();

    restoreCell(CellState.EMPTY, run);

    assertThat(runHandlers()).isEqualTo(firstKeys).hasSize(2);
  }

  /** Returns the alarm of {@code state} as release 0.4.0 or an import stores it. */
  private static ByteString buildRunWithoutSeed(CellState state) {
    var transaction = new Transaction(CellState.EMPTY.data());
    transaction.allowWrites();
    Alarms.setAlarm(
        transaction,
        Alarms.listDueAlarms(state.data(), Long.MAX_VALUE, 1).getFirst().toBuilder()
            .clearSeed()
            .build());
    var result = new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
    return CellState.EMPTY
        .createChange(CELL, CellRequest.getDefaultInstance(), result, 0)
        .getData();
  }

  private void placeOrder(String route) {
    String argument = "{\"route\":\"%s\",\"timeSeconds\":0}".formatted(route);
    runCommand(
        buildCommand().setMethod("advanceOrder").setArgument(ByteString.copyFromUtf8(argument)));
  }

  /** Runs all alarms, messages and continuations, and returns the keys of the cell's tasks. */
  private List<String> runHandlers() {
    CellState state;
    do {
      state = cells.getState(CELL);
      for (Alarm alarm : Alarms.listDueAlarms(state.data(), dateSeconds, 1)) {
        runCommand(
            buildCommand()
                .setAlarmName(alarm.getName())
                .setMethod(alarm.getMethod())
                .setArgument(alarm.getArgument()));
      }
      Outbox.streamEntries(state.data())
          .filter(entry -> !entry.getDelivered())
          .forEach(entry -> {
            runCommand(SystemCommands.buildDelivery(CELL, entry, Delivery.newBuilder()));
            runCommand(
                buildCommand()
                    .setAcknowledgement(
                        SystemCommands.buildAcknowledgement(entry, ByteString.EMPTY)));
          });
      Continuations.streamReady(state.data())
          .forEach(ready -> runCommand(SystemCommands.buildContinuationRun(CELL, ready)));
    } while (cells.getState(CELL).version() > state.version());
    return Tasks.streamTasks(state.data()).map(StoredTask::getIdempotencyKey).toList();
  }

  private void runCommand(CellRequest.Builder command) {
    cells.executeRequest(
        command.setDateSeconds(dateSeconds).setEarliestDateSeconds(dateSeconds).build(),
        _ -> executor);
  }

  private void restoreCell(CellState backup, ByteString run) {
    RestoreStep.Builder step =
        RestoreStep.newBuilder()
            .setNumber(cells.getState(CELL).version())
            .setWork(
                RestoredWork.newBuilder()
                    .addAllContinuations(
                        Continuations.streamContinuations(backup.data()).toList()));
    Outbox.streamEntries(backup.data())
        .forEach(entry -> step.addResentMessages(entry.toByteString()));
    for (RestorePhase phase :
        List.of(
            RestorePhase.RESTORE_LOCKED,
            RestorePhase.RESTORE_REPLACED,
            RestorePhase.RESTORE_UNLOCKED)) {
      ExecutionResult result =
          RestoreSteps.executeStep(step.setPhase(phase).build(), run, cells.getState(CELL));
      checkState(
          result instanceof ExecutionResult.Returned, "phase=%s has result=%s", phase, result);
      cells.executeRequest(buildCommand().build(), _ -> (_, _) -> completedFuture(result));
    }
  }

  private static CellRequest.Builder buildCommand() {
    return CellRequest.newBuilder().setType(CELL.type()).setId(CELL.id()).setCommand(true);
  }
}
