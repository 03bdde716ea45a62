package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.spi.ExecutionResult;
import org.junit.jupiter.api.Test;

class RestoreStepsTest {
  @Test
  void replacesCellWhoseMessagesExceedTransactionLimitOfCellCode() {
    int messageCount = 250_000;
    RestoreStep.Builder step =
        RestoreStep.newBuilder().setNumber(1).setPhase(RestorePhase.RESTORE_LOCKED);
    CellState locked = applyStep(step.build(), CellState.EMPTY);
    ByteString message =
        OutboxEntry.newBuilder().setType("a").setId("b").setMethod("c").build().toByteString();
    for (int index = 0; index < messageCount; index++) {
      step.addCancelledMessageKeys("key" + index).addResentMessages(message);
    }

    CellState replaced = applyStep(step.setPhase(RestorePhase.RESTORE_REPLACED).build(), locked);

    assertThat(Outbox.streamEntries(replaced.data()).count()).isEqualTo(messageCount);
    assertThat(Inbox.streamReceipts(replaced.data()).count()).isEqualTo(messageCount);
  }

  private static CellState applyStep(RestoreStep step, CellState state) {
    ExecutionResult result = RestoreSteps.executeStep(step, ByteString.EMPTY, state);
    assertThat(result).isInstanceOf(ExecutionResult.Returned.class);
    return state.withData(state.data().applyResult(result));
  }
}
