package io.cellfleet.core.cluster.health;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.Heartbeat;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadinessProbeTest {
  private final TestFleet fleet = new TestFleet();
  private final TestNode victim = fleet.startNode("victim");
  private final List<TestNode> peers = List.of(fleet.startNode("first"), fleet.startNode("second"));

  @ParameterizedTest
  @CsvSource({"false,0", "false,900", "true,0", "true,900"})
  void isNotReadyOnceFencedWhileCutOffFromPeersAndStore(boolean canCallPeers, int leaseAgeMillis) {
    fleet.runSeconds(60);
    String id = fleet.findCellOwnedBy("victim", victim);
    String incarnation = victim.getIncarnation();
    assertThat(confirmReadiness()).isTrue();
    awaitLeaseAge(leaseAgeMillis);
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

    assertUnreadyWithLiveLease(leaseAgeMillis);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,0", "2,0", "3,0", "0,900", "3,600"})
  void isNotReadyOnceFencedWhileItReachesOnlyPeerThatIsCutOffToo(
      int neighborIndex, int leaseAgeMillis) {
    List<TestNode> majority = new ArrayList<>(peers);
    majority.addAll(List.of(fleet.startNode("third"), fleet.startNode("fourth")));
    TestNode neighbor = majority.remove(neighborIndex);
    fleet.runSeconds(120);
    String id = fleet.findCellOwnedBy("victim", victim);
    List<TestNode> minority = List.of(victim, neighbor);
    awaitLeaseAge(leaseAgeMillis);
    minority.forEach(node -> node.store = (_, _, _) -> new CompletableFuture<>());
    limitCallsToGroup(minority);
    limitCallsToGroup(majority);
    assertThat(majority.getFirst().sendRequest(buildCommand(id)).hasReply()).isTrue();

    assertUnreadyWithLiveLease(leaseAgeMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksItsOnlyPeerWhileStoreStalls(boolean reportsFence) {
    peers.getLast().stop();
    fleet.runSeconds(60);
    victim.store = (_, _, _) -> new CompletableFuture<>();
    victim.transport =
        (_, _) ->
            CompletableFuture.completedFuture(
                new PeerResult.Answered(
                    PeerResponse.newBuilder()
                        .setHeartbeat(Heartbeat.newBuilder().setCallerFenced(reportsFence))
                        .build()
                        .toByteString()));

    assertThat(confirmReadiness()).isEqualTo(!reportsFence);
    assertThat(victim.node.hasLiveLease()).isTrue();
  }

  @Test
  void staysReadyWithoutPeersWhileStoreIsSlow() {
    peers.forEach(TestNode::stop);
    fleet.runSeconds(60);
    victim.delayStoreRequests(
        Duration.ofMillis(1_500), request -> request instanceof StoreRequest.Get);

    assertThat(confirmReadiness()).isTrue();
  }

  /**
   * A node whose clock was suspended cannot tell this from a fence by a node that has joined since.
   */
  @Test
  void isNotReadyWithoutPeersIfStoreAnswersNothing() {
    peers.forEach(TestNode::stop);
    fleet.runSeconds(60);
    victim.store = (_, _, _) -> new CompletableFuture<>();

    assertThat(confirmReadiness()).isFalse();
  }

  /** The node's clock may have been suspended between the two checks. */
  @Test
  void reusesNoEarlierConfirmation() {
    fleet.runSeconds(60);
    assertThat(confirmReadiness()).isTrue();
    victim.store = (_, _, _) -> new CompletableFuture<>();
    victim.transport = (_, _) -> new CompletableFuture<>();

    assertThat(confirmReadiness()).isFalse();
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

  /**
   * The takeover must end within the victim's lease, whatever {@code leaseAgeMillis} was at the
   * cut. After a cut at a renewal the check must too, so the lease's expiry cannot explain its
   * result.
   */
  private void assertUnreadyWithLiveLease(int leaseAgeMillis) {
    assertThat(victim.node.hasLiveLease()).as("the lease before the check").isTrue();
    long startNanos = fleet.environment.scope.readNanos();

    assertThat(confirmReadiness()).isFalse();

    assertThat(fleet.environment.scope.hasElapsed(startNanos, Duration.ofMillis(800))).isFalse();
    if (leaseAgeMillis == 0) {
      assertThat(victim.node.hasLiveLease()).as("the lease after the check").isTrue();
    }
  }

  /** Returns {@code ageMillis} after the victim's next renewal. */
  private void awaitLeaseAge(int ageMillis) {
    String version = victim.node.getLeaseVersion();
    fleet.environment.loop.awaitResult(
        fleet.environment.scope.waitUntil(() -> !victim.node.getLeaseVersion().equals(version)));
    fleet.environment.loop.runFor(Duration.ofMillis(ageMillis));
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
