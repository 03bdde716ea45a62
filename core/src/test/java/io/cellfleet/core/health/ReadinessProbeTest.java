package io.cellfleet.core.health;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadinessProbeTest {
  private final TestFleet fleet = new TestFleet();
  private final TestNode victim = fleet.startNode("victim");
  private final List<TestNode> peers = List.of(fleet.startNode("first"), fleet.startNode("second"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotReadyOnceFencedWhileCutOffFromPeersAndStore(boolean canCallPeers) {
    fleet.runSeconds(60);
    String id = fleet.findCellOwnedBy("victim", victim);
    String incarnation = victim.getIncarnation();
    assertThat(confirmReadiness()).isTrue();
    victim.store = (_, _, _) -> new CompletableFuture<>();
    if (!canCallPeers) {
      victim.transport = (_, _) -> new CompletableFuture<>();
    }
    peers.forEach(peer ->
        peer.transport =
            (address, request) ->
                address.incarnation().equals(incarnation)
                    ? new CompletableFuture<>()
                    : fleet.deliverCall(address, request));
    assertThat(peers.getFirst().sendRequest(buildCommand(id)).hasReply()).isTrue();

    assertThat(confirmReadiness()).isFalse();
    assertThat(victim.node.hasLiveLease()).as("the lease by the node's own clock").isTrue();
  }

  @Test
  void staysReadyWhileStoreStallsForWholeFleet() {
    Stream.concat(peers.stream(), Stream.of(victim))
        .forEach(node -> node.delayStoreRequests(Duration.ofSeconds(1), _ -> true));

    assertThat(confirmReadiness()).isTrue();
  }

  @Test
  void staysReadyWhileOnlyPeersAreSilent() {
    victim.transport = (_, _) -> new CompletableFuture<>();

    assertThat(confirmReadiness()).isTrue();
  }

  private boolean confirmReadiness() {
    return fleet.environment.loop.awaitResult(victim.node.confirmReadiness());
  }
}
