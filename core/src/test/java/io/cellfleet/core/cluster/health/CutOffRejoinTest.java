package io.cellfleet.core.cluster.health;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CutOffRejoinTest {
  private final TestFleet fleet = new TestFleet();
  private final TestNode victim = fleet.startNode("victim");
  private final List<TestNode> peers =
      Stream.of("first", "second", "third").map(fleet::startNode).toList();

  @Test
  void staysUnreadyAndWithoutShardsUntilItReachesItsPeers() {
    disconnectUntilFenced();

    for (int second = 0; second < 20; second++) {
      fleet.runSeconds(1);
      assertThat(victim.node.isReady()).isFalse();
      assertThat(victim.node.getReport().ownedShards()).isEmpty();
    }

    victim.transport = fleet::deliverCall;
    peers.forEach(peer -> peer.transport = fleet::deliverCall);
    fleet.runSeconds(10);
    assertThat(victim.node.isReady()).isTrue();
  }

  @Test
  void servesOnceThePeersThatItCannotReachHaveFailed() {
    disconnectUntilFenced();
    fleet.runSeconds(10);

    peers.forEach(TestNode::kill);
    fleet.runSeconds(10);

    assertThat(victim.sendRequest(buildCommand("id")).hasReply()).isTrue();
  }

  private void disconnectUntilFenced() {
    fleet.runSeconds(60);
    // The peers claim slowly, so that shards are left when the node has rejoined.
    peers.forEach(peer ->
        peer.delayStoreRequests(
            Duration.ofSeconds(4),
            request ->
                request instanceof StoreRequest.Replace replace
                    && replace.key().startsWith("shards/")));
    Optional<PeerAddress> address = victim.node.getPeerAddress();
    victim.transport =
        (_, _) -> fleet.environment.loop.compute(() -> new PeerResult.NotSent("disconnected"));
    peers.forEach(peer ->
        peer.transport =
            (target, request) ->
                victim.node.getPeerAddress().equals(Optional.of(target))
                        || address.equals(Optional.of(target))
                    ? new CompletableFuture<>()
                    : fleet.deliverCall(target, request));
    fleet.environment.loop.awaitResult(
        fleet.environment.scope.waitUntil(() -> !victim.node.getPeerAddress().equals(address)));
  }
}
