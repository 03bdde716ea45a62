package io.cellfleet.core.cell.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SuspendedEntryTest {
  /**
   * After a suspension that stopped its clocks, a node has the old date until the store answers.
   */
  @Test
  void appliesNoCommandThatEntryNodeReceivesWithOldStoreDate() {
    var fleet = new TestFleet();
    TestNode owner = fleet.startNode("owner");
    TestNode entry = fleet.startNode("entry");
    fleet.runSeconds(30);
    String id = fleet.findCellOwnedBy("owner", entry);

    entry.store = (_, _, _) -> new CompletableFuture<>();
    owner.dateOffsetSeconds = 200;
    owner.sendRequest(TestFleet.buildQuery(id));
    CellResponse response = entry.sendRequest(TestFleet.buildCommand(id).setIdempotencyKey("key"));

    assertThat(response.getError().getCode()).isEqualTo("request_expired");
    assertThat(owner.sendRequest(TestFleet.buildQuery(id)).getReply().getVersion()).isZero();
  }
}
