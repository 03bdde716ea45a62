package io.cellfleet.core.cell.wakeup;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WakeupSchedulerTest {
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(4);
  private static final ByteString STOP_KEY = ByteString.copyFromUtf8("stop");
  private static final ByteString BALANCE_KEY = ByteString.copyFromUtf8("balance");
  private static final ByteString LARGE_ARGUMENT = ByteString.copyFrom(new byte[4 << 20]);

  private final TestEnvironment environment = new TestEnvironment(1);
  private final Multiset<String> calledMethods = HashMultiset.create();
  private final List<CellResponse> responses = new ArrayList<>();
  private final CompletableFuture<Void> receiverUnblocked = new CompletableFuture<>();
  private FleetNode node;

  @BeforeEach
  void startNode() {
    node = environment.startNode(1L << 30, this::executeRequest);
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void consumesRejectedAlarmAndMessageAndCountsThemAsRejections() {
    sendCommand("triggerRejections", Duration.ofSeconds(20));

    assertThat(calledMethods.count("reject")).isEqualTo(2);
    assertThat(node.getReport().methods())
        .filteredOn(totals -> totals.method().equals("reject"))
        .extracting(totals -> List.of(totals.successCount(), totals.rejectionCount()))
        .containsExactly(List.of(0L, 2L));
  }

  @Test
  void firesAlarmBehindFullPageOfFailingAlarmsWhileMessagesFlow() {
    sendCommand("repeatMessage", Duration.ZERO);
    sendCommand("setManyAlarms", Duration.ofSeconds(20));

    assertThat(node.getReport().counters()).containsEntry("alarms_fired", 1L);
    assertThat(node.getReport().counters().get("messages_delivered")).isGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({
    "setFailingAlarm,sendMessage,1000",
    "setFailingAlarm,setPastAlarm,1000",
    "setFailingAlarm,setAlarmInTwoSeconds,3500",
    "sendFailingMessages,sendMessage,1000",
    "sendFailingMessages,setAlarmInTwoSeconds,3500"
  })
  void backsOffOnlyFromFailingWork(String failingCommand, String command, long maxDelayMillis) {
    sendCommand(failingCommand, MAX_BACKOFF.multipliedBy(3));
    calledMethods.clear();

    int commandCount = 20;
    for (int count = 1; count <= commandCount; count++) {
      sendCommand(command, Duration.ofMillis(maxDelayMillis));
      assertThat(calledMethods.count("succeed")).isEqualTo(count);
    }

    long expectedRetryCount = commandCount * maxDelayMillis / MAX_BACKOFF.toMillis();
    assertThat((long) calledMethods.count("fail"))
        .isCloseTo(expectedRetryCount, withinPercentage(40));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sendMessage", "setPastAlarm"})
  void runsOtherWorkWhileReceiverDoesNotAnswer(String command) {
    sendCommand("sendBlockingMessages", Duration.ofMillis(100));

    for (int count = 1; count <= 20; count++) {
      sendCommand(command, Duration.ofMillis(1_500));
      assertThat(calledMethods.count("succeed")).isEqualTo(count);
    }
    assertThat(node.getReport().counters().get("wakeups_failed")).isBetween(2L, 4L);

    receiverUnblocked.complete(null);
    environment.loop.runFor(MAX_BACKOFF.multipliedBy(5));
    assertThat(calledMethods.count("succeed")).isEqualTo(21);
  }

  @Test
  void deliversToSlowReceiverWithoutRetryOrFailure() {
    sendCommand("sendSlowMessage", Duration.ofSeconds(1));
    sendCommand("sendSlowMessage", Duration.ofSeconds(5));

    assertThat(calledMethods.count("succeedSlowly")).isEqualTo(2);
    assertThat(node.getReport().counters()).containsEntry("messages_delivered", 2L);
    assertThat(node.getReport().counters().getOrDefault("wakeups_failed", 0L)).isZero();
  }

  @Test
  void admitsCommandsWhileBacklogOfTimedOutHandlerRuns() {
    sendCommand("setLoopingAlarm", Duration.ZERO);
    for (int count = 0; count < 100; count++) {
      sendCommand("runFor20Millis", Duration.ofMillis(50));
    }
    environment.loop.runFor(Duration.ofSeconds(1));

    assertThat(calledMethods).contains("loop");
    assertThat(responses).hasSize(101).allMatch(CellResponse::hasReply);
  }

  @Test
  void reportsCycleThatMultipliesMessagesAndDeliversThemAllOnceItStops() {
    sendCommand("doubleMessage", Duration.ofSeconds(30));
    Map<String, Long> blocked = node.getReport().counters();
    environment.loop.runFor(MAX_BACKOFF.multipliedBy(2));
    assertThat(node.getReport().counters().get("messages_delivered"))
        .isEqualTo(blocked.get("messages_delivered"));
    assertThat(node.getReport().counters().get("message_overflows"))
        .isGreaterThan(blocked.get("message_overflows"));

    sendCommand("stopDoubling", Duration.ofSeconds(30));
    sendCommand("countUndelivered", Duration.ofSeconds(1));
    assertThat(node.getReport().counters().get("messages_delivered"))
        .isGreaterThan(blocked.get("messages_delivered"));
    assertThat(responses.getLast().getReply().getBody().toStringUtf8()).isEqualTo("0");
  }

  @Test
  @ExpectedToFail(value = "KI-27: Each outbox has a limit", withExceptions = AssertionError.class)
  void keepsDeliveringInCycleThatMultipliesMessages() {
    sendCommand("doubleMessage", Duration.ofSeconds(30));
    long deliveredCount = node.getReport().counters().get("messages_delivered");
    checkState(deliveredCount > 0);

    environment.loop.runFor(Duration.ofMinutes(1));

    assertThat(node.getReport().counters().get("messages_delivered")).isGreaterThan(deliveredCount);
  }

  @Test
  @ExpectedToFail(
      value = "KI-26: A cell runs one command at a time",
      withExceptions = AssertionError.class)
  void answersCommandWhileHandlerOfItsCellLoops() {
    sendCommand("setLoopingAlarm", Duration.ofSeconds(1));
    checkState(responses.size() == 1 && responses.getFirst().hasReply());

    sendCommand("succeed", Duration.ofSeconds(1));

    assertThat(responses).hasSize(2);
  }

  private CompletableFuture<ExecutionResult> executeRequest(
      CellRequest request, StateSnapshot state) {
    CompletableFuture<Void> finished =
        switch (request.getMethod()) {
          case "block" -> receiverUnblocked;
          case "succeedSlowly" -> environment.scope.sleep(Duration.ofSeconds(2));
          case "runFor20Millis" -> environment.scope.sleep(Duration.ofMillis(20));
          // After its first timeout, the handler is quarantined and fails at once.
          case "loop" ->
              environment.scope.sleep(
                  Duration.ofMillis(calledMethods.contains("loop") ? 0 : 3_200));
          default -> CompletableFuture.completedFuture(null);
        };
    return finished.thenCompose(_ -> environment.loop.compute(() -> runMethod(request, state)));
  }

  private void sendCommand(String method, Duration simulatedDuration) {
    environment.scope.spawn(
        node.handleClientRequest(
                CellRequest.newBuilder()
                    .setType("type")
                    .setId("id")
                    .setMethod(method)
                    .setCommand(true)
                    .build())
            .thenAccept(responses::add));
    environment.loop.runFor(simulatedDuration);
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    calledMethods.add(request.getMethod());
    var transaction = new Transaction(state);
    transaction.allowWrites();
    switch (request.getMethod()) {
      case "fail", "loop" -> {
        return new ExecutionResult.Failed(
            CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).build());
      }
      case "reject" -> {
        return new ExecutionResult.Rejected(ByteString.EMPTY);
      }
      case "triggerRejections" -> {
        setAlarm(transaction, "rejected", "reject", 0);
        addMessage(transaction, "receiver", "reject");
      }
      case "setManyAlarms" -> {
        for (int index = 0; index < 1_100; index++) {
          setAlarm(transaction, "a" + index, "fail", 0);
        }
        setAlarm(transaction, "last", "succeed", 0);
      }
      case "setFailingAlarm" -> setAlarm(transaction, "failing", "fail", request.getDateSeconds());
      case "setPastAlarm" -> setAlarm(transaction, "past", "succeed", 0);
      case "setAlarmInTwoSeconds" ->
          setAlarm(transaction, "future", "succeed", request.getEarliestDateSeconds() + 2);
      case "doubleMessage" -> {
        int sentCount = state.get(STOP_KEY) == null ? 2 : 0;
        for (int index = 0; index < sentCount; index++) {
          Outbox.addMessage(
              transaction,
              OutboxEntry.newBuilder()
                  .setType("type")
                  .setId("id")
                  .setMethod("doubleMessage")
                  .setArgument(LARGE_ARGUMENT));
        }
        ByteString balance = state.get(BALANCE_KEY);
        int undeliveredCount =
            sentCount + (balance == null ? 0 : Integer.parseInt(balance.toStringUtf8()) - 1);
        transaction.writeKey(
            BALANCE_KEY, ByteString.copyFromUtf8(Integer.toString(undeliveredCount)));
      }
      case "stopDoubling" -> transaction.writeKey(STOP_KEY, STOP_KEY);
      case "countUndelivered" -> {
        return new ExecutionResult.Returned(state.get(BALANCE_KEY), Map.of());
      }
      case "repeatMessage" -> addMessage(transaction, "id", "repeatMessage");
      case "sendMessage" -> addMessage(transaction, "receiver", "succeed");
      case "setLoopingAlarm" -> setAlarm(transaction, "looping", "loop", 0);
      case "sendSlowMessage" -> addMessage(transaction, "slow", "succeedSlowly");
      case "sendBlockingMessages" -> {
        addMessage(transaction, "blocked", "block");
        addMessage(transaction, "blocked", "succeed");
      }
      case "sendFailingMessages" -> {
        addMessage(transaction, "blocked", "fail");
        addMessage(transaction, "blocked", "succeed");
      }
      default -> {}
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }

  private static void setAlarm(
      Transaction transaction, String name, String method, long dateSeconds) {
    Alarms.setAlarm(
        transaction,
        Alarm.newBuilder().setName(name).setMethod(method).setDateSeconds(dateSeconds).build());
  }

  private static void addMessage(Transaction transaction, String receiverId, String method) {
    Outbox.addMessage(
        transaction, OutboxEntry.newBuilder().setType("type").setId(receiverId).setMethod(method));
  }
}
