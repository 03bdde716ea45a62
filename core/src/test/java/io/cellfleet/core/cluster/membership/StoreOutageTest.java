package io.cellfleet.core.cluster.membership;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** During a store outage, peers answer heartbeats but none of the calls that wait for the store. */
class StoreOutageTest {
  private final TestFleet fleet = new TestFleet();
  private final List<TestNode> nodes =
      Stream.of("a", "b", "c", "d", "e").map(fleet::startNode).toList();

  /** Only one node gets requests, and its CPU is so busy that each heartbeat takes 100 ms. */
  @Test
  void staysConnectedWhileEveryForwardedRequestTimesOut() {
    fleet.runSeconds(120);
    TestNode entry = nodes.getFirst();
    entry.transport =
        (address, request) ->
            request.hasForward()
                ? fleet.environment.loop.compute(() -> new PeerResult.Indeterminate("timeout"))
                : fleet
                    .environment
                    .scope
                    .sleep(Duration.ofMillis(100))
                    .thenCompose(_ -> fleet.deliverCall(address, request));
    List<Object> ownership = listOwnership();

    for (int index = 0; index < 800; index++) {
      var _ = entry.node.handleClientRequest(buildCommand("cell" + index).build());
      fleet.environment.loop.runFor(Duration.ofMillis(50));
      assertThat(entry.node.getReport().state()).isEqualTo("ready");
    }

    assertThat(listOwnership()).isEqualTo(ownership);
  }

  private List<Object> listOwnership() {
    return nodes.stream()
        .<Object>map(node ->
            List.of(
                node.getIncarnation(),
                node.getCounter("shards_released"),
                node.getCounter("shards_handed_off")))
        .toList();
  }
}
