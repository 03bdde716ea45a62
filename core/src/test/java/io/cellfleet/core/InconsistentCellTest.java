package io.cellfleet.core;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command of the cell "broken" stores one invalid key of the runtime, and sets a due alarm. */
class InconsistentCellTest {
  private final TestFleet fleet = new TestFleet();
  private TestNode node;

  @BeforeEach
  void startNode() {
    node = fleet.startNode("node");
    fleet.runSeconds(15);
  }

  /**
   * The {@code accept-loss} of release 0.4.0 can leave a ready key or a task's index key behind.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0b0000000000000005", "0900000000000000020000000000000005"})
  void repairsOrphanedKeyAndRunsOtherWorkOfCell(String key) {
    assertOtherCellIsServedBeside(key, "");

    long alarmCount = node.getCounter("alarms_fired");
    long failureCount = node.getCounter("wakeups_failed");
    fleet.runSeconds(30);
    assertThat(alarmCount).isPositive();
    assertThat(node.getCounter("wakeups_failed")).isEqualTo(failureCount);
  }

  @ParameterizedTest
  @CsvSource({
    "0200000000000000010000000000000001, ff",
    "02, ff",
    "04, ff",
    "08, ff",
    "09, ff",
    "0b, ff",
    "1161, ff",
    "12000000000000000162, ff",
    "127000000000000000, ff"
  })
  void confinesMalformedEntryToItsCell(String key, String value) {
    assertOtherCellIsServedBeside(key, value);
  }

  private void assertOtherCellIsServedBeside(String key, String value) {
    String incarnation = node.getIncarnation();
    fleet.cellMethod =
        (request, state) -> {
          var transaction = new Transaction(state);
          transaction.allowWrites();
          if (request.getCommand() && !request.hasAlarmName()) {
            Alarms.setAlarm(transaction, Alarm.newBuilder().setName("alarm").build());
            transaction.writeKey(parseHex(key), parseHex(value));
          }
          return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
        };
    node.sendRequest(buildCommand("broken"));
    fleet.runSeconds(20);
    fleet.cellMethod = (request, _) -> TestEnvironment.storeArgument(request);
    node.sendRequest(buildQuery("broken"));
    node.sendRequest(buildCommand("broken"));

    assertThat(node.sendRequest(buildCommand("other")).hasReply()).isTrue();
    assertThat(node.getIncarnation()).isEqualTo(incarnation);
  }

  private static ByteString parseHex(String hex) {
    return ByteString.copyFrom(HexFormat.of().parseHex(hex));
  }
}
