package io.cellfleet.core.cluster.membership;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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

  /** Overloaded observers decide no vote, and neither does one that exceeds the limit of fences. */
  @Test
  void isReplacedWithinTwoSecondsIfNoVoteSucceeds() {
    String id = fleet.findCellOwnedBy("victim", victim);
    PeerAddress address = cutOffVictim(PeerRequest::hasObserveIncarnation);
    long startNanos = fleet.environment.loop.readNanos();

    assertThat(peers.getFirst().sendRequest(buildCommand(id)).hasReply()).isTrue();

    assertThat(Duration.ofNanos(fleet.environment.loop.readNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(2));
    fleet.runSeconds(1);
    assertThat(victim.node.getPeerAddress()).isNotEqualTo(Optional.of(address));
  }

  /** A busy machine needs the rest of the 10 s. */
  @Test
  void releasesShardsWithinSevenSecondsIfPeersConfirmNoMajority() {
    String id = fleet.findCellOwnedBy("victim", victim);
    // Only the heartbeats of the ring have known_lease_etag.
    PeerAddress address =
        cutOffVictim(request ->
            request.hasObserveIncarnation()
                || (request.hasHeartbeat() && !request.getHeartbeat().hasKnownLeaseEtag()));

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

  /** Also drops the calls among the peers that {@code filter} accepts. */
  private PeerAddress cutOffVictim(Predicate<PeerRequest> filter) {
    PeerAddress address = victim.node.getPeerAddress().orElseThrow();
    victim.transport = (_, _) -> new CompletableFuture<>();
    peers.forEach(peer ->
        peer.transport =
            (target, request) ->
                target.equals(address) || filter.test(request)
                    ? new CompletableFuture<>()
                    : fleet.deliverCall(target, request));
    return address;
  }
}
