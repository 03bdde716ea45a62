package io.cellfleet.core.shard.recovery;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailedRecoveryTest {
  private final TestFleet fleet = new TestFleet();

  @Test
  void stopsAlthoughItsAttemptsToRecoverDamagedPeersOverlap() {
    TestNode survivor = fleet.startNode("survivor");
    List<TestNode> victims = Stream.of("first", "second").map(fleet::startNode).toList();
    fleet.runSeconds(120);
    for (String nodeId : List.of("first", "second")) {
      survivor.sendRequest(buildCommand(fleet.findCellOwnedBy(nodeId, survivor)));
    }
    fleet.runSeconds(4);
    fleet
        .environment
        .store
        .objects
        .subMap("records/", "records0")
        .replaceAll((_, _) -> ByteString.copyFromUtf8("damaged"));
    survivor.delayStoreRequests(
        Duration.ofSeconds(10),
        request ->
            request instanceof StoreRequest.GetRange range && range.key().startsWith("records/"));
    for (TestNode victim : victims) {
      victim.kill();
      fleet.runSeconds(6);
    }
    fleet.runSeconds(60);
    assertThat(survivor.node.getReport().gauges()).containsEntry("failed_recoveries", 2L);

    CompletableFuture<Void> stopped = survivor.node.stop();
    fleet.runSeconds(40);

    assertThat(stopped).isCompleted();
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }
}
