package io.cellfleet.core;

import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A drain whose target refuses every shard for 12 s, under writes, in virtual time. */
class LongDrainTest {
  private static final long MEMORY_LIMIT_BYTES = 96 << 20;

  private final TestFleet fleet = new TestFleet();

  @Test
  void refusesNoCommandWhileDrainLogsMoreThanBacklogBudget() {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode source = fleet.createNode("source", MEMORY_LIMIT_BYTES).start();
    TestNode target = fleet.startNode("target");
    fleet.runSeconds(60);
    List<CompletableFuture<CellResponse>> responses = new ArrayList<>();
    while (responses.size() < 2_000) {
      sendWrite(target, responses);
    }

    source.transport =
        (address, request) ->
            request.hasHandoffOffer()
                ? CompletableFuture.completedFuture(new PeerResult.Answered(ByteString.EMPTY))
                : fleet.deliverCall(address, request);
    CompletableFuture<Void> drained = source.node.drain();
    while (responses.size() < 8_000) {
      sendWrite(target, responses);
    }
    assertThat(drained).isNotDone();
    source.transport = fleet::deliverCall;
    fleet.runSeconds(10);

    assertThat(drained).isDone();
    assertThat(fleet.environment.loop.awaitResult(Futures.mapAll(responses, response -> response)))
        .filteredOn(CellResponse::hasError)
        .extracting(response -> response.getError().getDetail())
        .isEmpty();
  }

  /** Each call takes 2 ms, so the fleet gets 10 MB/s. */
  private void sendWrite(TestNode entry, List<CompletableFuture<CellResponse>> responses) {
    responses.add(
        entry.node.handleClientRequest(
            buildWrite("cell" + responses.size() % 400, 20_000).build()));
    fleet.environment.loop.runFor(Duration.ofMillis(2));
  }
}
