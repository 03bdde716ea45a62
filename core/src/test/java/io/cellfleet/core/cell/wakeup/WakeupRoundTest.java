package io.cellfleet.core.cell.wakeup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.MessageLimits;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WakeupRoundTest {
  private final CommandBudget budget = new CommandBudget(MessageLimits.DEFAULT.wakeupBytes());

  @ParameterizedTest
  @CsvSource({"5000,0,1024", "100,262144,16"})
  void selectsOnePageOfBacklog(int backlogCount, int argumentBytes, int expectedCount) {
    ByteString argument = ByteString.copyFrom(new byte[argumentBytes]);
    CellState state =
        createState(
            backlogCount,
            (transaction, name) -> {
              Outbox.addMessage(
                  transaction, OutboxEntry.newBuilder().setId(name).setArgument(argument));
              Alarms.setAlarm(
                  transaction, Alarm.newBuilder().setName(name).setArgument(argument).build());
            });
    WakeupRound round = createRound();

    assertThat(round.selectQueues(state)).hasSize(expectedCount);
    assertThat(round.selectAlarms(state, 1)).hasSize(expectedCount);
    assertThat(round.isTruncated()).isTrue();
  }

  @Test
  void reachesEveryReceiverWhileAllFail() {
    CellState state = createOutbox(5_000);
    Set<String> selectedIds = new HashSet<>();
    WakeupRound round = createRound();
    for (int roundCount = 0; roundCount < 10; roundCount++) {
      for (List<OutboxEntry> queue : round.selectQueues(state)) {
        selectedIds.add(queue.getFirst().getId());
        round.recordFailedReceiver(Outbox.getReceiverHash(queue.getFirst()));
      }
      assertThat(round.selectQueues(state)).isEmpty();
      round = round.createNextRound();
    }

    assertThat(selectedIds).hasSize(5_000);
  }

  @Test
  void limitsUnansweredCommandsOfAllCells() {
    CellState state = createOutbox(2_000);
    var response = new CompletableFuture<CellResponse>();
    int commandCount = 0;
    for (int cellIndex = 0; cellIndex < 256; cellIndex++) {
      WakeupRound round = createRound();
      for (List<OutboxEntry> queue : round.selectQueues(state)) {
        var _ =
            round
                .getBudget(CellRequest.getDefaultInstance())
                .submitCommand(
                    Outbox.getReceiverHash(queue.getFirst()),
                    queue.getFirst().getArgument(),
                    () -> response);
        commandCount++;
      }
    }
    assertThat(commandCount).isEqualTo(8_192);

    response.complete(CellResponse.getDefaultInstance());
    assertThat(createRound().selectQueues(state)).hasSize(1_024);
  }

  @Test
  void skipsBarrierOnlyUnderGenerationAndDeadlineOfRecentAcknowledgement() {
    WakeupRound first = createRound();
    assertThat(first.findConfirmedDeadline(7, 100)).isEmpty();

    first.recordOwnershipProof(new WakeupRound.OwnershipProof(7, 100));
    WakeupRound second = first.createNextRound();

    assertThat(second.findConfirmedDeadline(7, 101)).contains(100L);
    assertThat(second.findConfirmedDeadline(6, 101)).isEmpty();
    assertThat(second.findConfirmedDeadline(7, 103)).isEmpty();
    assertThat(second.findConfirmedDeadline(7, 99)).isEmpty();
  }

  private WakeupRound createRound() {
    return new WakeupRound(budget.createShare(), budget.createShare(), 1L << 61);
  }

  private static CellState createOutbox(int receiverCount) {
    return createState(
        receiverCount,
        (transaction, id) -> Outbox.addMessage(transaction, OutboxEntry.newBuilder().setId(id)));
  }

  private static CellState createState(int count, BiConsumer<Transaction, String> addItem) {
    var transaction = new Transaction(CellState.EMPTY.data());
    transaction.allowWrites();
    for (int index = 0; index < count; index++) {
      addItem.accept(transaction, "item" + index);
    }
    var result = new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
    return new CellState(
        1, CellState.EMPTY.data().applyResult(result), CellState.EMPTY.replies(), 1);
  }
}
