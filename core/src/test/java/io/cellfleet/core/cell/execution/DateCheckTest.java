package io.cellfleet.core.cell.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateCheckTest {
  private static final int MESSAGE_COUNT = 100;

  private final TestEnvironment environment = new TestEnvironment(1);
  private final List<String> finishedMethods = new ArrayList<>();
  private final List<String> receivedArguments = new ArrayList<>();
  private final FleetNode node =
      environment.startNode(
          1L << 30, (request, state) -> environment.loop.compute(() -> runMethod(request, state)));

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "4, true", "2, false", "4, false"})
  void timeIsNotBehindAfterSuspensionOfBothClocks(int suspensionSeconds, boolean command) {
    environment.store.dateOffsetSeconds += suspensionSeconds;
    long arrivalSeconds = environment.store.getDateSeconds();

    CompletableFuture<CellResponse> response = sendRequest("readTime", command);
    environment.loop.runFor(Duration.ofSeconds(1));

    assertThat(Long.parseLong(response.resultNow().getReply().getBody().toStringUtf8()))
        .isGreaterThan(arrivalSeconds);
  }

  @Test
  void refusesTimeAfterLongSuspensionOfBothClocks() {
    environment.store.dateOffsetSeconds += 10;

    CompletableFuture<CellResponse> response = sendRequest("readTime", true);
    environment.loop.runFor(Duration.ofSeconds(1));

    assertThat(response.resultNow().getError().getCode()).isEqualTo("time_unavailable");
  }

  @Test
  void commandThatNeedsNoTimeDoesNotWaitBehindOneThatDoes() {
    var _ = sendRequest("readTime", true);
    var _ = sendRequest("doNothing", true);

    environment.loop.runFor(Duration.ofMillis(10));
    assertThat(finishedMethods).containsExactly("doNothing");

    environment.loop.runFor(Duration.ofSeconds(1));
    assertThat(finishedMethods).containsExactly("doNothing", "readTime");
  }

  @Test
  void messagesThatReadTheTimeShareOneCheckAndKeepTheirOrder() {
    var _ = sendRequest("sendMessages", true);
    environment.loop.runFor(Duration.ofSeconds(2));

    assertThat(receivedArguments)
        .isEqualTo(IntStream.range(0, MESSAGE_COUNT).mapToObj(Integer::toString).toList());
    assertThat(node.getReport().counters()).containsEntry("wakeups_failed", 0L);
  }

  private CompletableFuture<CellResponse> sendRequest(String method, boolean command) {
    return node.handleClientRequest(
        CellRequest.newBuilder()
            .setType("type")
            .setId("id")
            .setMethod(method)
            .setCommand(command)
            .build());
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    String method = request.getMethod();
    if (method.equals("readTime") && request.getDateUnconfirmed()) {
      return TestEnvironment.TIME_UNAVAILABLE;
    }
    finishedMethods.add(method);
    var transaction = new Transaction(state);
    if (request.hasDelivery()) {
      receivedArguments.add(request.getArgument().toStringUtf8());
    } else if (method.equals("sendMessages")) {
      transaction.allowWrites();
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        Outbox.addMessage(
            transaction,
            OutboxEntry.newBuilder()
                .setType("type")
                .setId("receiver")
                .setMethod(index % 3 == 0 ? "readTime" : "doNothing")
                .setArgument(ByteString.copyFromUtf8(Integer.toString(index))));
      }
    }
    return new ExecutionResult.Returned(
        ByteString.copyFromUtf8(Long.toString(request.getDateSeconds())),
        transaction.takeMutations());
  }
}
