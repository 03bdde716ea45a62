package io.cellfleet.core.cluster.membership;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The direct path between two nodes fails, while both reach the others. */
class BrokenLinkTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final List<TestNode> nodes =
      Stream.of("entry", "owner", "first", "second", "third").map(fleet::startNode).toList();
  private final TestNode entry = nodes.get(0);
  private final TestNode owner = nodes.get(1);
  private final List<TestNode> relays = new ArrayList<>();
  private String id = "";

  @BeforeEach
  void balanceShards() {
    fleet.runSeconds(60);
    id = fleet.findCellOwnedBy("owner", entry);
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void answersEveryCommandWithinOneSecondWhileLinkDropsPackets() {
    breakLink(entry, owner, CompletableFuture::new);
    breakLink(owner, entry, CompletableFuture::new);

    for (int version = 1; version <= 30; version++) {
      assertCommandIsAppliedWithinOneSecond(version);
      fleet.runSeconds(1);
    }
    assertThat(nodes).allMatch(node -> node.getCounter("incarnations_started") == 1);
  }

  @Test
  void relaysAroundFirewallThatRefusesConnections() {
    breakLink(entry, owner, () -> environment.loop.compute(PeerResult.Gone::new));

    assertCommandIsAppliedWithinOneSecond(1);
  }

  @Test
  void appliesCommandOnceIfOnlyItsResponseIsLost() {
    String incarnation = owner.getIncarnation();
    entry.transport =
        (address, request) ->
            fleet
                .deliverCall(address, request)
                .thenCompose(result ->
                    address.incarnation().equals(incarnation)
                        ? new CompletableFuture<>()
                        : completedFuture(result));

    assertCommandIsAppliedWithinOneSecond(1);
    assertCommandIsAppliedWithinOneSecond(2);
  }

  /** The command has no key of the client, so its first attempt is marked as the only one. */
  @Test
  void ignoresDirectAttemptThatArrivesAfterRelayedOneAndLaterCommand() {
    PeerAddress ownerAddress = owner.node.getPeerAddress().orElseThrow();
    List<PeerRequest> heldRequests = new ArrayList<>();
    entry.transport =
        (address, request) -> {
          if (!address.equals(ownerAddress)) {
            return fleet.deliverCall(address, request);
          }
          heldRequests.add(request);
          return new CompletableFuture<>();
        };
    assertCommandIsAppliedWithinOneSecond(1);
    assertCommandIsAppliedWithinOneSecond(2);

    assertThat(heldRequests).anyMatch(request -> request.getForward().getSoleAttempt());
    for (PeerRequest request : List.copyOf(heldRequests)) {
      environment.loop.awaitResult(fleet.deliverCall(ownerAddress, request));
    }

    assertThat(owner.sendRequest(buildQuery(id)).getReply().getVersion()).isEqualTo(2);
  }

  @Test
  void replacesOwnerThatStopsAnsweringWhileItsRelayStillDoes() {
    breakLink(entry, owner, CompletableFuture::new);
    assertCommandIsAppliedWithinOneSecond(1);
    nodes.forEach(node -> breakLink(node, owner, CompletableFuture::new));
    owner.kill();
    long startNanos = environment.loop.readNanos();

    CellResponse response = entry.sendRequest(buildCommand(id));

    assertThat(response.getReply().getVersion()).as("%s", response).isEqualTo(2);
    assertThat(Duration.ofNanos(environment.loop.readNanos() - startNanos))
        .isLessThan(LeaseKeeper.TTL);
  }

  @Test
  void reportsUnknownOutcomeIfRelaysLoseEveryResponse() {
    breakLink(
        entry, owner, () -> environment.loop.compute(() -> new PeerResult.NotSent("no route")));
    for (TestNode relay : nodes.subList(2, nodes.size())) {
      relay.transport =
          (address, request) ->
              fleet
                  .deliverCall(address, request)
                  .thenApply(result ->
                      request.hasForward() ? new PeerResult.Indeterminate("reset") : result);
    }

    CellResponse response = entry.sendRequest(buildCommand(id));

    assertThat(response.getError().getKind()).isEqualTo(ErrorKind.OUTCOME_UNKNOWN);
    assertThat(owner.sendRequest(buildQuery(id)).getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void changesRelayWhenThatLosesItsOwnLink() {
    breakLink(entry, owner, CompletableFuture::new);
    assertCommandIsAppliedWithinOneSecond(1);

    breakLink(relays.getLast(), owner, CompletableFuture::new);

    assertCommandIsAppliedWithinOneSecond(2);
  }

  @Test
  void callsDirectlyAfterLinkHasHealed() {
    breakLink(entry, owner, CompletableFuture::new);
    assertCommandIsAppliedWithinOneSecond(1);
    assertThat(entry.node.getReport().gauges()).containsEntry("relayed_peers", 1L);

    entry.transport = fleet::deliverCall;
    fleet.runSeconds(3);

    assertThat(entry.node.getReport().gauges()).containsEntry("relayed_peers", 0L);
  }

  private void assertCommandIsAppliedWithinOneSecond(int expectedVersion) {
    long startNanos = environment.loop.readNanos();
    CellResponse response = entry.sendRequest(buildCommand(id));

    assertThat(response.getReply().getVersion()).as("%s", response).isEqualTo(expectedVersion);
    assertThat(response.getReply().getOwnerNodeId()).isEqualTo("owner");
    assertThat(Duration.ofNanos(environment.loop.readNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  private void breakLink(
      TestNode caller, TestNode target, Supplier<CompletableFuture<PeerResult>> failure) {
    String incarnation = target.getIncarnation();
    caller.transport =
        (address, request) -> {
          if (request.hasRelay()) {
            nodes.stream()
                .filter(node -> node.getIncarnation().equals(address.incarnation()))
                .forEach(relays::add);
          }
          return address.incarnation().equals(incarnation)
              ? failure.get()
              : fleet.deliverCall(address, request);
        };
  }
}
