package io.cellfleet.cli.inspection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class CellDetailsTest {
  /** Jackson's hash of a name only adds its groups of 4 bytes after the first three. */
  @Test
  void decodesValueWhoseKeysHaveEqualHashes() {
    List<String> keys = List.of("addon-bundle");
    for (int count = 0; count < 14; count++) {
      keys = keys.stream().flatMap(key -> Stream.of(key + "/yes", key + "/off")).toList();
    }
    String json = "{\"" + String.join("\":1,\"", keys) + "\":1}";
    var transaction = new Transaction(CellState.EMPTY.data());
    transaction.allowWrites();
    transaction.writeKey(ByteString.copyFromUtf8("prices\0stea"), ByteString.copyFromUtf8(json));
    var result = new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
    var summary = new CellSummary("cart", "alice", "s0", null, null, 2, 1, 100, true);

    CellDetails details =
        CellDetails.decodeState(summary, CellState.EMPTY.data().applyResult(result), 10);

    assertThat(JsonMapper.shared().writeValueAsString(details).contains(json)).isTrue();
  }

  @Test
  void keepsTextOfNumbers() {
    String json = "[-0.0,1.0E10,1E+3]";
    var transaction = new Transaction(CellState.EMPTY.data());
    transaction.allowWrites();
    transaction.writeKey(ByteString.copyFromUtf8("prices\0stea"), ByteString.copyFromUtf8(json));
    var result = new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
    var summary = new CellSummary("cart", "alice", "s0", null, null, 2, 1, 100, true);

    CellDetails details =
        CellDetails.decodeState(summary, CellState.EMPTY.data().applyResult(result), 10);

    assertThat(JsonMapper.shared().writeValueAsString(details)).contains(json);
  }

  @Test
  void decodesAlarmsOutboxAndExactDecimals() {
    var transaction = new Transaction(CellState.EMPTY.data());
    transaction.allowWrites();
    ByteString argument = ByteString.copyFromUtf8("{\"quantity\":2}");
    transaction.writeKey(
        ByteString.copyFromUtf8("prices\0stea"),
        ByteString.copyFromUtf8("0.12345678901234567890123"));
    Alarms.setAlarm(
        transaction,
        Alarm.newBuilder().setName("expiry").setDateSeconds(86_400).setMethod("expire").build());
    Outbox.addMessage(
        transaction,
        OutboxEntry.newBuilder()
            .setType("inventory")
            .setId("tea")
            .setMethod("reserveStock")
            .setArgument(argument));
    var summary = new CellSummary("cart", "alice", "s0", null, null, 2, 1, 100, true);

    CellDetails details =
        CellDetails.decodeState(
            summary,
            CellState.EMPTY
                .data()
                .applyResult(
                    new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations())),
            10);

    assertThat(details.formatText())
        .contains(
            "tea = 0.12345678901234567890123",
            "expiry at 1970-01-02T00:00:00Z: expire",
            "#1 to inventory/tea: reserveStock {\"quantity\":2}");
    assertThat(JsonMapper.shared().writeValueAsString(details.alarms()))
        .contains("\"time\":\"1970-01-02T00:00:00Z\"", "\"argument\":null");
  }
}
