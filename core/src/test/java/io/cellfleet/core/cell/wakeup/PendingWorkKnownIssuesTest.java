package io.cellfleet.core.cell.wakeup;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.FailingWorkList;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The entries of docs/known-issues.md about tasks, alarms and the handlers of outcomes. A failed
 * precondition is an {@link IllegalStateException}.
 */
class PendingWorkKnownIssuesTest {
  private static final TaskResult SUCCESS =
      TaskResult.newBuilder()
          .setOutcome(StoredOutcome.newBuilder().setResult(ByteString.EMPTY))
          .build();
  private static final TaskResult ERROR = TaskResult.newBuilder().setError("unavailable").build();
  private static final ByteString VALUE = ByteString.copyFrom(new byte[20_000]);
  private static final long SMALL_MEMORY_BYTES = 1 << 20;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final StubTaskExecutor tasks = new StubTaskExecutor();
  private final Set<String> succeededHandlers = new HashSet<>();

  /** The writes of a client's command. */
  private Consumer<Transaction> commandBody = _ -> {};

  /** Returns the failure of an alarm's or outcome's handler, or nothing if it succeeds. */
  private Function<CellRequest, Optional<ExecutionResult>> handlerBody = _ -> Optional.empty();

  private long quarantineEndNanos;
  private int quarantineCount;

  @BeforeEach
  void setApplication() {
    fleet.taskExecutor = tasks;
    fleet.cellMethod =
        (request, state) -> {
          var transaction = new Transaction(state);
          transaction.allowWrites();
          if (request.hasAlarmName() || request.hasContinuation()) {
            Optional<ExecutionResult> failure = handlerBody.apply(request);
            if (failure.isPresent()) {
              return failure.get();
            }
            succeededHandlers.add(getHandlerName(request));
          } else {
            commandBody.accept(transaction);
          }
          return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
        };
  }

  @Test
  @ExpectedToFail(
      value = "KI-60: Each wakeup examines all due tasks, although no permit is free",
      withExceptions = AssertionError.class)
  void examinesBacklogAtMostOnceWhileNoPermitIsFree() {
    int taskCount = 2_000;
    tasks.blockedMethod = "mail";
    commandBody = transaction -> addTasks(transaction, "mail", taskCount);
    sendCommands(fleet.startNode("node"), 0, 1);
    fleet.runSeconds(2);

    tasks.examinedCount = 0;
    fleet.runSeconds(4);

    assertThat(tasks.examinedCount).isLessThanOrEqualTo(taskCount);
  }

  @Test
  @ExpectedToFail(
      value = "KI-60: A wakeup loads its cell before it asks for a permit",
      withExceptions = AssertionError.class)
  void loadsEvictedCellsAtMostOnceWhileNoPermitIsFree() {
    int cellCount = 200;
    tasks.blockedMethod = "mail";
    TestNode node = fleet.createNode("node", SMALL_MEMORY_BYTES).start();
    commandBody = transaction -> Tasks.addTask(transaction, buildTask("mail").setArgument(VALUE));
    fillCache(node, cellCount);
    var readCount = new AtomicInteger();
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.GetRange read && read.key().startsWith("layers/")) {
            readCount.incrementAndGet();
          }
          return environment.store.applyRequest(request);
        };

    fleet.runSeconds(10);

    assertThat(readCount).hasValueLessThanOrEqualTo(cellCount);
  }

  @Test
  @ExpectedToFail(
      value = "KI-61: A wakeup examines only the first 2,048 due tasks",
      withExceptions = AssertionError.class)
  void retriesTaskBehindBacklogOfAnotherMethod() {
    tasks.blockedMethod = "mail";
    tasks.result = ERROR;
    commandBody =
        transaction -> {
          addTasks(transaction, "charge", 1);
          addTasks(transaction, "mail", 2_100);
        };
    sendCommands(fleet.startNode("node"), 0, 1);

    fleet.runSeconds(10);

    checkState(tasks.attemptedMethods.contains("charge"), "The first attempt has not started");
    assertThat(tasks.attemptedMethods.count("charge")).isGreaterThan(1);
  }

  @Test
  @ExpectedToFail(
      value = "KI-62: A cell that does not fit in the backoff table is retried after 125 ms",
      withExceptions = AssertionError.class)
  void backsOffAlarmsOfMoreCellsThanBackoffTableHolds() {
    int cellCount = 4_500;
    var callCount = new AtomicInteger();
    commandBody = transaction -> setAlarm(transaction, "alarm");
    handlerBody =
        _ -> {
          callCount.incrementAndGet();
          return createFailure("cell_exception");
        };
    sendCommands(fleet.startNode("node"), 0, cellCount);
    fleet.runSeconds(8);

    callCount.set(0);
    fleet.runSeconds(4);

    // The backoff has reached about 4 s, and this accepts a mean of 2 s.
    assertThat(callCount).hasValueLessThanOrEqualTo(2 * cellCount);
  }

  @Test
  @ExpectedToFail(
      value = "KI-53: The oldest ready handler runs first after each quarantine",
      withExceptions = AssertionError.class)
  void runsOutcomeHandlerBehindOneThatQuarantinesItsMethod() {
    commandBody =
        transaction -> {
          for (int index = 0; index < 2; index++) {
            Continuations.addContinuation(
                transaction,
                Continuation.newBuilder().setMethod("handle"),
                List.of(SUCCESS.getOutcome()));
          }
        };
    handlerBody = request -> applyQuarantine(request, "continuation1");
    sendCommands(fleet.startNode("node"), 0, 1);

    fleet.runSeconds(110);

    checkState(quarantineCount > 0, "The defective handler has not run");
    assertThat(succeededHandlers).containsExactly("continuation2");
  }

  @Test
  @ExpectedToFail(
      value = "KI-53: The defective alarm runs while the valid one waits for the store's date",
      withExceptions = AssertionError.class)
  void firesAlarmThatReadsTimeBehindOneThatQuarantinesItsMethod() {
    commandBody =
        transaction -> {
          setAlarm(transaction, "defective");
          setAlarm(transaction, "valid");
        };
    handlerBody =
        request ->
            applyQuarantine(request, "defective")
                .or(() ->
                    Optional.of(TestEnvironment.TIME_UNAVAILABLE)
                        .filter(_ -> request.getDateUnconfirmed()));
    sendCommands(fleet.startNode("node"), 0, 1);

    fleet.runSeconds(110);

    checkState(quarantineCount > 0, "The defective handler has not run");
    assertThat(succeededHandlers).containsExactly("valid");
  }

  @Test
  @ExpectedToFail(
      value = "KI-51: The change that removes a task schedules no purge",
      withExceptions = AssertionError.class)
  void erasesArgumentOfTaskThatEndsAfterPurgeOfItsCell() {
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(15);
    tasks.blockedMethod = "mail";
    commandBody = transaction -> transaction.writeKey(ByteString.copyFromUtf8("value"), VALUE);
    sendCommands(node, 0, 1);
    commandBody =
        transaction -> {
          Tasks.addTask(
              transaction, buildTask("mail").setArgument(ByteString.copyFromUtf8("secret")));
          transaction.deleteCell();
        };
    sendCommands(node, 0, 1);
    fleet.runSeconds(9 * 60);

    tasks.blockedMethod = "";
    fleet.runSeconds(12 * 60);

    checkState(tasks.attemptedMethods.size() == 1, tasks.attemptedMethods);
    assertThat(environment.store.objects.keySet())
        .noneMatch(key -> environment.store.objects.get(key).toStringUtf8().contains("secret"));
  }

  @Test
  @ExpectedToFail(
      value = "KI-68: A failure is removed only if its cell is resident during a listing",
      withExceptions = AssertionError.class)
  void listsNoExhaustedTaskOfEvictedCell() {
    TestNode node = fleet.createNode("node", SMALL_MEMORY_BYTES).start();
    tasks.result = ERROR;
    commandBody =
        transaction -> {
          transaction.writeKey(ByteString.copyFromUtf8("value"), VALUE);
          Tasks.addTask(transaction, buildTask("mail").setMaxAttempts(1));
        };
    fillCache(node, 200);

    FailingWorkList listed =
        environment.loop.awaitResult(node.node.listFailingWork()).orElseThrow();

    checkState(tasks.attemptedMethods.size() == 200, tasks.attemptedMethods);
    assertThat(listed.getEntriesList()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "KI-64: The stop timeout counts from the start of the drain",
      withExceptions = AssertionError.class)
  void interruptsNoAttemptSoonAfterStopOfDrainedNode() {
    tasks.attemptDuration = Duration.ofSeconds(50);
    commandBody = transaction -> addTasks(transaction, "mail", 1);
    TestNode node = fleet.startNode("node");
    sendCommands(node, 0, 1);
    fleet.startNode("peer");
    environment.loop.awaitResult(node.node.drain());
    fleet.runSeconds(27);
    checkState(tasks.attemptedMethods.size() == 1 && !tasks.interrupted);

    var _ = node.node.stop();
    fleet.runSeconds(5);

    assertThat(tasks.interrupted).isFalse();
  }

  /** Returns once {@code node} has evicted some of {@code cellCount} new cells. */
  private void fillCache(TestNode node, int cellCount) {
    for (int index = 0; index < cellCount; index += 5) {
      sendCommands(node, index, 5);
      fleet.runSeconds(1);
    }
    fleet.runSeconds(5);
    checkState(node.getCounter("cells_evicted") > 0, "No cell has been evicted");
  }

  private void sendCommands(TestNode entry, int firstIndex, int cellCount) {
    List<CellResponse> responses =
        environment.loop.awaitResult(
            Futures.mapAll(
                IntStream.range(firstIndex, firstIndex + cellCount).boxed().toList(),
                index -> entry.node.handleClientRequest(buildCommand("cell" + index).build())));
    responses.forEach(response -> checkState(response.hasReply(), response));
  }

  /** Models the executor: the handler {@code defectiveName} quarantines its method for 30 s. */
  private Optional<ExecutionResult> applyQuarantine(CellRequest request, String defectiveName) {
    if (environment.loop.readNanos() < quarantineEndNanos) {
      return createFailure("cell_quarantined");
    }
    if (!getHandlerName(request).equals(defectiveName)) {
      return Optional.empty();
    }
    quarantineCount++;
    quarantineEndNanos = environment.loop.readNanos() + Duration.ofSeconds(30).toNanos();
    return createFailure("cell_stack_overflow");
  }

  private static String getHandlerName(CellRequest request) {
    return request.hasAlarmName()
        ? request.getAlarmName()
        : "continuation" + request.getContinuation().getSequence();
  }

  private static Optional<ExecutionResult> createFailure(String code) {
    return Optional.of(
        new ExecutionResult.Failed(
            CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).setCode(code).build()));
  }

  private void setAlarm(Transaction transaction, String name) {
    Alarms.setAlarm(
        transaction,
        Alarm.newBuilder()
            .setName(name)
            .setMethod("handle")
            .setDateSeconds(environment.store.getDateSeconds() - 5)
            .build());
  }

  private static void addTasks(Transaction transaction, String method, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      Tasks.addTask(transaction, buildTask(method).setIdempotencyKey(method + index));
    }
  }

  private static StoredTask.Builder buildTask(String method) {
    return StoredTask.newBuilder()
        .setMethod(method)
        .setIdempotencyKey(method)
        .setMaxAttempts(20)
        .setTimeoutSeconds(120)
        .setMaxBackoffSeconds(300);
  }

  private final class StubTaskExecutor implements TaskExecutor, TaskExecutor.Permit {
    final Multiset<String> attemptedMethods = HashMultiset.create();

    /** The method for which no permit is free. */
    String blockedMethod = "";

    TaskResult result = SUCCESS;
    Duration attemptDuration = Duration.ZERO;
    int examinedCount;
    boolean interrupted;

    @Override
    public boolean hasAnyTask() {
      return true;
    }

    @Override
    public boolean hasTask(String type, String method) {
      examinedCount++;
      return true;
    }

    @Override
    public Optional<Permit> tryAcquirePermit(String type, String method) {
      return method.equals(blockedMethod) ? Optional.empty() : Optional.of(this);
    }

    @Override
    public void interruptAttempts() {
      interrupted = true;
    }

    @Override
    public CompletableFuture<TaskResult> runAttempt(
        String cellId, StoredTask task, Duration timeout) {
      attemptedMethods.add(task.getMethod());
      return environment.scope.sleep(attemptDuration).thenApply(_ -> result);
    }

    @Override
    public void release() {}
  }
}
