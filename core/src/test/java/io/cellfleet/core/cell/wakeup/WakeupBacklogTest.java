package io.cellfleet.core.cell.wakeup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.async.Futures;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node with more due work than its budgets admit at once. */
class WakeupBacklogTest {
  private static final long LARGE_MEMORY_BYTES = 1L << 30;
  private static final long EXPIRY_SECONDS = 900;

  private final TestEnvironment environment = new TestEnvironment(1);
  private final Multiset<String> succeededIds = HashMultiset.create();
  private final Multiset<String> failedIds = HashMultiset.create();
  private int runningCount;
  private int maxRunningCount;
  private FleetNode node;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void deliversFanOutOnceBesideSeveralPagesOfFailingReceivers() {
    startNode(LARGE_MEMORY_BYTES);
    sendCommands("sendFanOut", 0, 1);
    environment.loop.runFor(Duration.ofSeconds(20));

    assertThat(succeededIds).hasSize(2_500).doesNotHaveDuplicates();
  }

  @Test
  void limitsRetriesOfMoreFailingCellsThanBackoffTableHolds() {
    startNode(LARGE_MEMORY_BYTES);
    sendCommands("setFailingAlarm", 0, 6_000);
    sendCommands("setAlarm", 6_000, 1);
    maxRunningCount = 0;
    environment.loop.runFor(Duration.ofSeconds(25));

    // The scheduler's limits on first wakeups and on retries.
    assertThat(maxRunningCount).isLessThanOrEqualTo(1_024 + 256);
    assertThat(succeededIds).containsExactly("cell6000");
    assertThat(failedIds.entrySet()).hasSize(6_000).allMatch(entry -> entry.getCount() > 1);
  }

  @Test
  void firesAlarmWhileMoreCellsThanWakeupSlotsSendWithoutEnd() {
    startNode(LARGE_MEMORY_BYTES);
    sendCommands("setAlarm", 0, 1);
    environment.loop.runFor(Duration.ofSeconds(4));
    sendCommands("repeatMessage", 1, 6_000);
    environment.loop.runFor(Duration.ofSeconds(5));

    assertThat(succeededIds).containsExactly("cell0");
  }

  @Test
  void firesAllAlarmsWhenTheirIndexExceedsMemoryLimit() {
    long memoryLimitBytes = 128 << 10;
    startNode(memoryLimitBytes);
    sendCommands("setDistantAlarm", 0, 1_500);
    environment.loop.runFor(Duration.ofSeconds(80));
    assertThat(node.getReport().residentBytes()).isLessThan(memoryLimitBytes);
    assertThat(succeededIds).isEmpty();

    environment.loop.runFor(Duration.ofSeconds(80));
    assertThat(succeededIds).hasSize(1_500).doesNotHaveDuplicates();
  }

  @Test
  void keepsNoDistantAlarmOfEvictedCellsInMemoryAndFiresEachInTime() {
    int cellCount = 6_000;
    startNode(/* memoryLimitBytes= */ 4 << 20);
    for (int index = 0; index < cellCount; index += 100) {
      sendCommands("writeWithExpiry", index, 100);
      environment.loop.runFor(Duration.ofSeconds(2));
    }
    environment.loop.runFor(Duration.ofSeconds(60));
    assertThat(succeededIds).isEmpty();
    // An entry for every cell would take 1.2 MB.
    assertThat(node.getReport().gauges().get("wakeup_index_bytes")).isLessThan(600_000);

    environment.loop.runFor(Duration.ofSeconds(EXPIRY_SECONDS - 45));

    assertThat(succeededIds).hasSize(cellCount).doesNotHaveDuplicates();
  }

  private void startNode(long memoryLimitBytes) {
    node = environment.startNode(memoryLimitBytes, this::executeRequest);
  }

  private void sendCommands(String method, int firstIndex, int cellCount) {
    CellRequest.Builder command =
        CellRequest.newBuilder().setType("type").setMethod(method).setCommand(true);
    List<CellResponse> responses =
        environment.loop.awaitResult(
            Futures.mapAll(
                IntStream.range(firstIndex, firstIndex + cellCount).boxed().toList(),
                index -> node.handleClientRequest(command.setId("cell" + index).build())));
    assertThat(responses).allMatch(CellResponse::hasReply);
  }

  private CompletableFuture<ExecutionResult> executeRequest(
      CellRequest request, StateSnapshot state) {
    maxRunningCount = Math.max(maxRunningCount, ++runningCount);
    return environment
        .scope
        .sleep(Duration.ofMillis(100))
        .thenApply(_ -> {
          runningCount--;
          return runMethod(request, state);
        });
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    switch (request.getMethod()) {
      case "fail" -> {
        failedIds.add(request.getId());
        return new ExecutionResult.Failed(
            CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).build());
      }
      case "setFailingAlarm" -> setAlarm(transaction, "fail", 0);
      case "setAlarm" -> setAlarm(transaction, "succeed", request.getDateSeconds() + 5);
      case "setDistantAlarm" -> setAlarm(transaction, "succeed", request.getDateSeconds() + 100);
      case "writeWithExpiry" -> {
        transaction.writeKey(request.getMethodBytes(), ByteString.copyFrom(new byte[4_000]));
        setAlarm(transaction, "succeed", request.getDateSeconds() + EXPIRY_SECONDS);
      }
      case "repeatMessage" -> addMessage(transaction, request.getId(), "repeatMessage");
      case "sendFanOut" -> {
        for (int index = 0; index < 5_000; index++) {
          addMessage(transaction, "receiver" + index, index % 2 == 0 ? "succeed" : "fail");
        }
      }
      default -> succeededIds.add(request.getId());
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }

  private static void setAlarm(Transaction transaction, String method, long dateSeconds) {
    Alarms.setAlarm(
        transaction,
        Alarm.newBuilder().setName(method).setMethod(method).setDateSeconds(dateSeconds).build());
  }

  private static void addMessage(Transaction transaction, String receiverId, String method) {
    Outbox.addMessage(
        transaction, OutboxEntry.newBuilder().setType("type").setId(receiverId).setMethod(method));
  }
}
