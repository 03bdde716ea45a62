package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlarmsTest {
  @Test
  void listsDueAlarmsInPages() {
    var transaction = new Transaction(BTree.EMPTY);
    transaction.allowWrites();
    for (int date = 5; date > 0; date--) {
      Alarms.setAlarm(
          transaction, Alarm.newBuilder().setName("a" + date).setDateSeconds(date).build());
    }
    Table state =
        BTree.EMPTY.applyResult(
            new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations()));

    List<Alarm> firstPage = Alarms.listDueAlarms(state, 4, 3);
    assertThat(firstPage).extracting(Alarm::getName).containsExactly("a1", "a2", "a3");
    assertThat(Alarms.listDueAlarms(state, 4, firstPage.getLast(), 3))
        .extracting(Alarm::getName)
        .containsExactly("a3", "a4");
  }
}
