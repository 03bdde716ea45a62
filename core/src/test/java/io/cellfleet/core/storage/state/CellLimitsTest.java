package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellLimitsTest {
  /** All sizes are in MiB. */
  @ParameterizedTest
  @CsvSource({
    "client, 0, 14, 15, accepted",
    "client, 0, 15, 17, outbox_full",
    "client, 0, 0, 17, messages_too_large",
    "client, 0, 31, 31, accepted",
    "alarm, 0, 0, 17, accepted",
    "alarm, 0, 15, 17, outbox_full",
    "message, 1, 14, 15, accepted",
    "message, 1, 15, 17, outbox_full",
    "message, 15, 15, 17, accepted",
    "message, 32, 32, 33, accepted",
    "message, 47, 47, 49, message_overflow",
    "acknowledgement, 0, 17, 18, accepted"
  })
  void limitsOutboxGrowth(
      String trigger, long senderSize, int oldSize, int newSize, String expected) {
    CellRequest.Builder command = CellRequest.newBuilder();
    switch (trigger) {
      case "alarm" -> command.setAlarmName("name");
      case "message" ->
          command.setDelivery(Delivery.newBuilder().setSenderOutboxBytes(senderSize << 20));
      case "acknowledgement" -> command.setAcknowledgement(Acknowledgement.getDefaultInstance());
      default -> {}
    }
    Table oldData = writeValue(BTree.EMPTY, SystemKeys.OUTBOX_PREFIX, oldSize);
    Table newData = writeValue(BTree.EMPTY, SystemKeys.OUTBOX_PREFIX, newSize);

    assertThat(checkWrite(command.build(), oldData, newData)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"31, 3, accepted", "33, 3, cell_too_large", "31, 5, inbox_full"})
  void limitsStateAndReceiptsApartFromOutbox(int stateSize, int receiptSize, String expected) {
    Table oldData = writeValue(BTree.EMPTY, SystemKeys.OUTBOX_PREFIX, 15);
    Table withState = writeValue(oldData, ByteString.copyFromUtf8("state"), stateSize);
    Table newData = writeValue(withState, SystemKeys.RECEIPT_PREFIX, receiptSize);

    assertThat(checkWrite(CellRequest.getDefaultInstance(), oldData, newData)).isEqualTo(expected);
  }

  private static String checkWrite(CellRequest command, Table oldData, Table newData) {
    return CellLimits.findViolation(Tuning.DEFAULT, command, oldData, newData)
        .map(CellError::getCode)
        .orElse("accepted");
  }

  private static Table writeValue(Table table, ByteString key, int mebibytes) {
    ByteString value = ByteString.copyFrom(new byte[mebibytes << 20]);
    return table.applyResult(
        new ExecutionResult.Returned(ByteString.EMPTY, Map.of(key, Optional.of(value))));
  }
}
