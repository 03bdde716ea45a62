package io.cellfleet.core.cluster.membership;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fleet that is large enough to have a directory. */
class FleetDiscoveryTest {
  private static final int NODE_COUNT = 12;

  private final TestFleet fleet = new TestFleet();
  private final List<TestNode> nodes = new ArrayList<>();

  @BeforeEach
  void startFleet() {
    for (int index = 0; index < NODE_COUNT; index++) {
      nodes.add(fleet.createNode("node" + index, 1L << 30).startFor(Duration.ofSeconds(1)));
    }
    fleet.runSeconds(10);
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void reachesOtherPeersWhileTheDirectoryCannotReadOtherLeases() {
    TestNode directory = findDirectory();
    String ownIncarnation = directory.getIncarnation();
    directory.delayStoreRequests(
        Duration.ofHours(1),
        request ->
            request instanceof StoreRequest.Get get
                && get.key().startsWith("leases/")
                && !get.key().endsWith(ownIncarnation));

    TestNode joining = fleet.createNode("joining", 1L << 30);
    Set<String> provingPeers = new HashSet<>();
    joining.transport =
        (target, request) -> {
          if (request.hasStatus()) {
            provingPeers.add(target.incarnation());
          }
          return fleet.deliverCall(target, request);
        };

    joining.startFor(Duration.ofSeconds(5));

    // The directory itself cannot check the new node.
    assertThat(provingPeers).hasSizeGreaterThanOrEqualTo(NODE_COUNT - 1);
    fleet.runSeconds(30);
    assertThat(joining.node.isReady()).isTrue();
  }

  @Test
  void joinsIfTheDirectoryCrashesAtItsFirstQuery() {
    TestNode directory = findDirectory();
    TestNode joining = fleet.createNode("joining", 1L << 30);
    joining.transport =
        (target, request) -> {
          if (request.getLeaseQuery().getReadUnknown()) {
            directory.kill();
          }
          return fleet.deliverCall(target, request);
        };

    joining.start();

    assertThat(joining.node.isReady()).isTrue();
    assertAllCellsAreServed(joining);
  }

  @Test
  void servesAllCellsAfterCrashesIfRouteChangesAreLostOrReordered() {
    for (TestNode node : nodes) {
      node.transport =
          (target, request) -> {
            if (!request.hasClaimedRoutes()) {
              return fleet.deliverCall(target, request);
            }
            Duration delay = Duration.ofMillis(fleet.environment.random.nextInt(20_000));
            fleet.environment.scope.schedule(
                delay, () -> fleet.environment.scope.spawn(fleet.deliverCall(target, request)));
            return CompletableFuture.completedFuture(new PeerResult.Indeterminate("lost"));
          };
    }

    for (int round = 0; round < 3; round++) {
      nodes.removeLast().kill();
      nodes.forEach(this::assertAllCellsAreServed);
    }

    assertThat(nodes).allMatch(node -> node.getCounter("incarnations_started") == 1);
  }

  private TestNode findDirectory() {
    return Collections.min(nodes, Comparator.comparing(TestNode::getIncarnation));
  }

  private void assertAllCellsAreServed(TestNode entry) {
    assertThat(
            IntStream.range(0, 30).mapToObj(index -> entry.sendRequest(buildCommand("c" + index))))
        .allMatch(response -> response.hasReply());
  }
}
