package io.cellfleet.core;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An attempt reaches the node after the record of its retry has expired. */
class DelayedRequestTest {
  private static final ClientRequest COMMAND =
      ClientRequest.of(
          CellRequest.newBuilder()
              .setType("type")
              .setId("a")
              .setMethod("write")
              .setCommand(true)
              .setIdempotencyKey("key")
              .build());

  private final TestEnvironment environment = new TestEnvironment(1);
  private final FleetNode node = environment.startNode(1L << 30, environment.services.executor());

  @Test
  void refusesDelayedAttemptWithDeadline() {
    CellResponse response =
        sendAgainAfterExpiry(COMMAND.withMaxDeadline(node.getDateSeconds() + 105));

    assertThat(response.getError().getCode()).isEqualTo("request_expired");
  }

  @Test
  void appliesDelayedAttemptWithoutDeadlineOnce() {
    CellError error = sendAgainAfterExpiry(COMMAND).getError();

    assertThat(error.getCode()).isEqualTo("outcome_expired");
    assertThat(error.getApplied()).isTrue();
  }

  private CellResponse sendAgainAfterExpiry(ClientRequest command) {
    CellResponse first = sendCommand(command);
    checkState(first.getReply().getVersion() == 1, "Expected version=1, got %s", first);
    environment.loop.runFor(Duration.ofMinutes(5));
    return sendCommand(command);
  }

  private CellResponse sendCommand(ClientRequest command) {
    return environment.loop.awaitResult(node.handleClientRequest(command, 0)).toCellResponse();
  }
}
