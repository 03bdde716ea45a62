package io.cellfleet.core.cell.wakeup;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each command schedules a task, and sets an alarm that is due after 30 s. */
class TaskDispatcherTest {
  private static final TaskResult SUCCESS =
      TaskResult.newBuilder()
          .setOutcome(StoredOutcome.newBuilder().setResult(ByteString.EMPTY))
          .build();

  private final TestFleet fleet = new TestFleet();
  private final List<String> attemptedIds = new ArrayList<>();
  private final List<String> alarmIds = new ArrayList<>();
  private boolean hasPermits = true;

  /** How often a node has tried to start a task. */
  private int startCount;

  @BeforeEach
  void setApplication() {
    fleet.cellMethod = this::runMethod;
    fleet.taskExecutor = new FixedResultExecutor(SUCCESS);
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void wakesNoCellForPausedTasksAndStartsEachAfterResumption() {
    setTasksPaused(true);
    sendCommands(fleet.startNode("node"), 200);
    fleet.runSeconds(2);
    startCount = 0;
    fleet.runSeconds(20);
    assertThat(startCount).isZero();

    fleet.runSeconds(30);
    assertThat(alarmIds).hasSize(200).doesNotHaveDuplicates();
    assertThat(attemptedIds).isEmpty();

    setTasksPaused(false);
    fleet.runSeconds(8);
    assertThat(attemptedIds).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void startsPausedTasksOnLaterOwner() {
    setTasksPaused(true);
    TestNode first = fleet.startNode("first");
    sendCommands(first, 200);
    fleet.runSeconds(40);
    fleet.startNode("second");
    first.stop();
    fleet.runSeconds(5);

    setTasksPaused(false);
    fleet.runSeconds(8);

    assertThat(attemptedIds).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void limitsWakeupsOfCellsWhoseTasksWaitForPermits() {
    hasPermits = false;
    sendCommands(fleet.startNode("node"), 2_000);
    fleet.runSeconds(2);
    startCount = 0;
    fleet.runSeconds(4);
    assertThat(startCount).isLessThan(4 * 2_500);

    hasPermits = true;
    fleet.runSeconds(4);
    assertThat(attemptedIds).hasSize(2_000).doesNotHaveDuplicates();
  }

  @Test
  void closesRolloutGateForVersionWhoseTaskFails() {
    GateDecision decision = deployCanary(TaskResult.newBuilder().setError("broken").build());

    assertThat(decision.reasons()).anyMatch(reason -> reason.contains("type.charge fails"));
  }

  @Test
  void opensRolloutGateForVersionWhoseTaskSucceeds() {
    assertThat(deployCanary(SUCCESS).reasons()).isEmpty();
  }

  @Test
  void retriesTaskAfterStoreDateOfSingleNodeWasAhead() {
    fleet.taskExecutor = new FixedResultExecutor(TaskResult.newBuilder().setError("down").build());
    fleet.environment.store.dateOffsetSeconds += 7_200;
    sendCommands(fleet.startNode("node"), 1);
    fleet.runSeconds(1);
    checkState(!attemptedIds.isEmpty());

    fleet.environment.store.dateOffsetSeconds -= 7_200;
    fleet.runSeconds(300);
    attemptedIds.clear();
    // This exceeds the task's longest backoff.
    fleet.runSeconds(400);

    assertThat(attemptedIds).isNotEmpty();
  }

  private GateDecision deployCanary(TaskResult canaryResult) {
    TestNode baseline = fleet.startNode("baseline");
    fleet.appVersion = "v2";
    fleet.taskExecutor = new FixedResultExecutor(canaryResult);
    fleet.startNode("canary");
    fleet.runSeconds(30);
    sendCommands(baseline, 200);
    fleet.runSeconds(10);
    var query =
        new GateQuery(
            1, Optional.of("v2"), /* allowRegressions= */ false, /* allowDowntime= */ false);
    return fleet.environment.loop.awaitResult(baseline.node.checkRolloutGate(query));
  }

  private void setTasksPaused(boolean paused) {
    fleet.environment.loop.awaitResult(
        new SettingsStore(fleet.environment.scope, fleet.environment.createBucket())
            .updateSettings(settings -> settings.setTasksPaused(paused)));
  }

  private void sendCommands(TestNode entry, int cellCount) {
    List<CellResponse> responses =
        fleet.environment.loop.awaitResult(
            Futures.mapAll(
                IntStream.range(0, cellCount).boxed().toList(),
                index ->
                    entry.node.handleClientRequest(
                        TestFleet.buildCommand("cell" + index).build())));
    assertThat(responses).allMatch(CellResponse::hasReply);
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (request.hasAlarmName()) {
      alarmIds.add(request.getId());
    } else if (request.getCommand()) {
      Tasks.addTask(
          transaction,
          StoredTask.newBuilder()
              .setMethod("charge")
              .setIdempotencyKey(request.getId())
              .setMaxAttempts(20)
              .setTimeoutSeconds(20)
              .setMaxBackoffSeconds(300));
      Alarms.setAlarm(
          transaction,
          Alarm.newBuilder()
              .setName("alarm")
              .setMethod("expire")
              .setDateSeconds(request.getDateSeconds() + 30)
              .build());
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }

  private final class FixedResultExecutor implements TaskExecutor, TaskExecutor.Permit {
    private final TaskResult result;

    FixedResultExecutor(TaskResult result) {
      this.result = result;
    }

    @Override
    public boolean hasTask(String type, String method) {
      startCount++;
      return true;
    }

    @Override
    public Optional<Permit> tryAcquirePermit(String type, String method) {
      return hasPermits ? Optional.of(this) : Optional.empty();
    }

    @Override
    public CompletableFuture<TaskResult> runAttempt(
        String cellId, StoredTask task, Duration timeout) {
      attemptedIds.add(cellId);
      return fleet.environment.loop.compute(() -> result);
    }

    @Override
    public void release() {}
  }
}
