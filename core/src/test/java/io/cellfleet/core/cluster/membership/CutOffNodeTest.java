package io.cellfleet.core.cluster.membership;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CutOffNodeTest {
  private final TestFleet fleet = new TestFleet();
  private final TestNode victim = fleet.startNode("victim");
  private final List<TestNode> peers =
      Stream.of("first", "second", "third").map(fleet::startNode).toList();

  @BeforeEach
  void balanceShards() {
    fleet.runSeconds(120);
  }

  /** Overloaded observers decide no vote. A busy machine needs the rest of the 10 s. */
  @Test
  void releasesShardsWithinSevenSecondsIfNoVoteSucceeds() {
    String id = fleet.findCellOwnedBy("victim", victim);
    PeerAddress address = victim.node.getPeerAddress().orElseThrow();
    victim.transport = (_, _) -> new CompletableFuture<>();
    peers.forEach(peer ->
        peer.transport =
            (target, request) ->
                target.equals(address) || request.hasObserveIncarnation()
                    ? new CompletableFuture<>()
                    : fleet.deliverCall(target, request));

    fleet.runSeconds(7);

    assertThat(victim.node.getPeerAddress()).contains(address);
    assertThat(victim.node.getReport().ownedShards()).isEmpty();
    assertThat(peers.getFirst().sendRequest(buildCommand(id)).hasReply()).isTrue();
  }

  @Test
  void keepsShardsIfAllPeersLosePower() {
    victim.transport = (_, _) -> new CompletableFuture<>();
    peers.forEach(TestNode::kill);

    for (int second = 0; second < 15; second++) {
      fleet.runSeconds(1);
      assertThat(victim.node.isReady()).isTrue();
    }
  }
}
