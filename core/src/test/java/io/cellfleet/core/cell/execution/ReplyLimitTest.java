package io.cellfleet.core.cell.execution;

import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five replies of 4 MB have exceeded a cell's limit of 16 MiB of idempotency records. */
class ReplyLimitTest {
  private static final int LARGE_REPLY_BYTES = 4_000_000;
  private static final int LARGE_REPLY_COUNT = 5;

  private final TestFleet fleet = new TestFleet();
  private final TestFleet.TestNode node = fleet.createNode("a", 128 << 20).start();

  @BeforeEach
  void storeLargeReplies() {
    fleet.cellMethod =
        (request, _) ->
            new ExecutionResult.Returned(
                ByteString.copyFrom(
                    new byte[Integer.parseInt(request.getArgument().toStringUtf8())]),
                TestEnvironment.storeArgument(request).mutations());
    for (int index = 0; index < LARGE_REPLY_COUNT; index++) {
      assertThat(sendCommand("large-" + index, LARGE_REPLY_BYTES).hasReply()).isTrue();
      fleet.runSeconds(2);
    }
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void refusesOnlyCommandWithLargeReplyAndDoesNotApplyIt() {
    assertThat(sendCommand("refused", LARGE_REPLY_BYTES).getError().getDetail())
        .contains("idempotency records");

    assertThat(sendCommand("small", 10).getReply().getVersion()).isEqualTo(LARGE_REPLY_COUNT + 1);
    fleet.runSeconds(400);
    assertThat(sendCommand("refused", LARGE_REPLY_BYTES).getReply().getVersion())
        .isEqualTo(LARGE_REPLY_COUNT + 2);
  }

  @Test
  void boundsNumberOfSmallReplies() {
    List<CompletableFuture<CellResponse>> responses =
        IntStream.range(0, 2_100)
            .mapToObj(index ->
                node.node.handleClientRequest(
                    buildWrite("id", 10).setIdempotencyKey("small-" + index).build()))
            .toList();
    fleet.runSeconds(5);

    assertThat(responses)
        .filteredOn(response -> response.resultNow().hasReply())
        .hasSize(2_000 - LARGE_REPLY_COUNT);
  }

  private CellResponse sendCommand(String key, int replyBytes) {
    return node.sendRequest(buildWrite("id", replyBytes).setIdempotencyKey(key));
  }
}
