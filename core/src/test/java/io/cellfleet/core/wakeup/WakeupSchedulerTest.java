package io.cellfleet.core.wakeup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.config.Tuning;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.state.Alarms;
import io.cellfleet.core.state.Outbox;
import io.cellfleet.core.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WakeupSchedulerTest {
  private final TestEnvironment environment = new TestEnvironment(1);

  @Test
  void firesAlarmBehindFullPageOfFailingAlarmsWhileMessagesFlow() {
    NodeEnvironment services = environment.services;
    var node =
        new FleetNode(
            new NodeConfig(
                "node",
                "localhost",
                1,
                "",
                "",
                "v1",
                List.of(),
                "",
                1L << 30,
                Duration.ofMillis(2),
                false,
                Tuning.DEFAULT),
            new NodeEnvironment(
                services.clock(),
                services.scheduler(),
                services.random(),
                (request, pool, timeout) ->
                    services
                        .store()
                        .send(request, pool, timeout)
                        .thenApply(response ->
                            new StoreResponse(
                                response.result(), 1_800_000_000L + response.dateSeconds())),
                services.transport(),
                (request, state) -> environment.loop.compute(() -> runMethod(request, state)),
                services.invariantViolationHandler()));
    var _ =
        node.start()
            .thenCompose(_ ->
                node.handleClientRequest(
                    CellRequest.newBuilder()
                        .setType("type")
                        .setId("id")
                        .setMethod("setAlarms")
                        .setCommand(true)
                        .build()));
    environment.loop.runFor(Duration.ofSeconds(20));

    assertThat(node.getReport().counters()).containsEntry("alarms_fired", 1L);
    assertThat(node.getReport().counters().get("messages_delivered")).isGreaterThan(1);
    assertThat(environment.invariantViolations).isEmpty();
  }

  /** Every method that succeeds sends the cell a further message. */
  private static ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    if (request.getMethod().equals("fail")) {
      return new ExecutionResult.Failed(
          CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).build());
    }
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (request.getMethod().equals("setAlarms")) {
      for (int index = 0; index < 1_100; index++) {
        Alarms.setAlarm(
            transaction, Alarm.newBuilder().setName("a" + index).setMethod("fail").build());
      }
      Alarms.setAlarm(transaction, Alarm.newBuilder().setName("last").setMethod("succeed").build());
    }
    Outbox.addMessage(
        transaction, OutboxEntry.newBuilder().setType("type").setId("id").setMethod("succeed"));
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }
}
