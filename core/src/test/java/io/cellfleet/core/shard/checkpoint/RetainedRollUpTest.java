package io.cellfleet.core.shard.checkpoint;

import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetainedRollUpTest {
  private final TestFleet fleet = new TestFleet();

  /**
   * While the store delays a roll-up and one shard's checkpoint, a hot cell's records fill the
   * budget, and the next roll-up holds them all. It also holds one recent record of an otherwise
   * idle shard.
   */
  @Test
  void acceptsCommandsSoonAfterOneRollUpHasFilledBacklogBudget() {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode node = fleet.createNode("node", 64 << 20).start();
    fleet.runSeconds(60);
    var rollUpsAllowed = new CompletableFuture<Void>();
    var smallLayersAllowed = new CompletableFuture<Void>();
    node.store =
        (request, pool, timeout) -> {
          CompletableFuture<Void> allowed = CompletableFuture.completedFuture(null);
          if (request instanceof StoreRequest.Create(String key, ByteString body)) {
            if (key.startsWith("records/")) {
              allowed = rollUpsAllowed;
            } else if (key.startsWith("layers/") && body.size() < 10_000) {
              allowed = smallLayersAllowed;
            }
          }
          return allowed.thenCompose(_ -> fleet.environment.store.send(request, pool, timeout));
        };
    CellResponse response = node.sendRequest(buildWrite("delayed", 10));
    for (int index = 0; response.hasReply(); index++) {
      response = node.sendRequest(buildWrite(index == 410 ? "idle" : "hot", 30_000));
    }
    assertThat(response.getError().getDetail()).contains("limit of");
    rollUpsAllowed.complete(null);
    fleet.runSeconds(4);
    smallLayersAllowed.complete(null);

    fleet.runSeconds(8);

    for (int index = 0; index < 60; index++) {
      assertThat(node.sendRequest(buildWrite("hot", 30_000)).getError().getDetail()).isEmpty();
    }
  }
}
