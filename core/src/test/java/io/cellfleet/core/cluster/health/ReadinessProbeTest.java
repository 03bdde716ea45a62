package io.cellfleet.core.cluster.health;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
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
    awaitRenewal();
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void isNotReadyOnceFencedWhileItReachesOnlyPeerThatIsCutOffToo(int neighborIndex) {
    List<TestNode> majority = new ArrayList<>(peers);
    majority.addAll(List.of(fleet.startNode("third"), fleet.startNode("fourth")));
    TestNode neighbor = majority.remove(neighborIndex);
    fleet.runSeconds(120);
    String id = fleet.findCellOwnedBy("victim", victim);
    List<TestNode> minority = List.of(victim, neighbor);
    awaitRenewal();
    minority.forEach(node -> node.store = (_, _, _) -> new CompletableFuture<>());
    limitCallsToGroup(minority);
    limitCallsToGroup(majority);
    assertThat(majority.getFirst().sendRequest(buildCommand(id)).hasReply()).isTrue();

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

  /** The takeover and the check take 2 s, and must end within the 3 s of the victim's lease. */
  private void awaitRenewal() {
    String version = victim.node.getLeaseVersion();
    fleet.environment.loop.awaitResult(
        fleet.environment.scope.waitUntil(() -> !victim.node.getLeaseVersion().equals(version)));
  }

  private boolean confirmReadiness() {
    return fleet.environment.loop.awaitResult(victim.node.confirmReadiness());
  }

  private void limitCallsToGroup(List<TestNode> group) {
    List<String> incarnations = group.stream().map(TestNode::getIncarnation).toList();
    group.forEach(node ->
        node.transport =
            (address, request) ->
                incarnations.contains(address.incarnation())
                    ? fleet.deliverCall(address, request)
                    : new CompletableFuture<>());
  }
}
