package io.cellfleet.core.cluster.membership;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Peers that remain members although they can do no work. */
class UnavailablePeerTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void servesOwnCellsBesideDeadPeerWhoseLeaseIsDamaged() {
    TestNode survivor = fleet.startNode("survivor");
    TestNode peer = fleet.startNode("peer");
    fleet.runSeconds(30);
    String id = fleet.findCellOwnedBy("survivor", survivor);
    String key = LeaseStore.getKey(peer.getIncarnation());
    // The survivor reads this lease, with its count of one peer, when a call fails.
    peer.kill();
    fleet.runSeconds(1);
    environment.store.putObject(key, ByteString.copyFromUtf8("CLF"));

    fleet.runSeconds(60);

    assertThat(survivor.sendRequest(buildCommand(id)).getReply().getOwnerNodeId())
        .isEqualTo("survivor");
  }

  @Test
  void takesOverFromOnlyPeerBeforeItsLeaseExpiresIfItsProcessIsGone() {
    TestNode survivor = fleet.startNode("survivor");
    TestNode peer = fleet.startNode("peer");
    fleet.runSeconds(30);
    String id = fleet.findCellOwnedBy("peer", survivor);

    peer.kill();
    long startNanos = environment.loop.readNanos();

    assertThat(survivor.sendRequest(buildCommand(id)).hasReply()).isTrue();
    assertThat(Duration.ofNanos(environment.loop.readNanos() - startNanos))
        .isLessThan(LeaseKeeper.TTL);
  }

  @Test
  void cleansUpEndedIncarnationsBesidePeerThatNeverJoins() {
    fleet.startNode("ready");
    TestNode joining = fleet.createNode("joining", 1L << 30);
    // Its join waits for the listing of the fleet, while it answers calls and renews its lease.
    var listingCount = new AtomicInteger();
    joining.delayStoreRequests(
        Duration.ofHours(1),
        request ->
            request instanceof StoreRequest.ListKeys list
                && list.prefix().equals("members/")
                && listingCount.incrementAndGet() > 1);
    joining.start();
    for (int index = 0; index < 8; index++) {
      fleet.startNode("temporary").stop();
    }

    fleet.runSeconds(90);

    assertThat(joining.node.getReport().state()).isEqualTo("starting");
    assertThat(environment.store.objects.subMap("members/", "members0")).hasSize(2);
  }

  @Test
  void keepsShardsWhenCutOffFromDrainedPeers() {
    TestNode serving = fleet.startNode("serving");
    List<TestNode> drained = List.of(fleet.startNode("first"), fleet.startNode("second"));
    drained.forEach(peer -> environment.loop.awaitResult(peer.node.drain()));
    fleet.runSeconds(5);
    String incarnation = serving.getIncarnation();
    serving.transport = (_, _) -> new CompletableFuture<>();
    drained.forEach(peer ->
        peer.transport =
            (address, request) ->
                address.incarnation().equals(incarnation)
                    ? new CompletableFuture<>()
                    : fleet.deliverCall(address, request));

    fleet.runSeconds(60);

    assertThat(serving.sendRequest(buildCommand("id")).getReply().getOwnerNodeId())
        .isEqualTo("serving");
  }

  @Test
  void balancesShardsWhoseCellsNeverReachPeer() {
    TestNode source = fleet.startNode("source");
    for (int index = 0; index < 200; index++) {
      source.sendRequest(buildCommand("cell" + index));
    }
    source.transport =
        (address, request) ->
            request.hasHandoffChunk()
                ? completedFuture(new PeerResult.Answered(ByteString.EMPTY))
                : fleet.deliverCall(address, request);
    TestNode target = fleet.startNode("target");

    fleet.runSeconds(120);

    assertThat(source.getCounter("shards_handed_off")).isGreaterThan(8);
    assertThat(target.sendRequest(buildCommand("cell0")).getReply().getVersion()).isEqualTo(2);
  }
}
