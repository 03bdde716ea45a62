package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node joins two others while its JVM still warms up. */
final class WarmUpJoinTest {
  private final TestFleet fleet = new TestFleet();
  private final TestNode peer = fleet.startNode("peer");
  private final TestNode joining = fleet.createNode("joining", 64 << 20);
  private boolean isWarmedUp;

  @BeforeEach
  void startNodes() {
    fleet.startNode("other");
    joining.node.setWarmUpCondition(() -> isWarmedUp);
    joining.startFor(Duration.ofSeconds(30));
  }

  @Test
  void takesNoShardUntilWarmUpEndsAndThenNeedsNoStoreRequest() {
    assertThat(joining.node.isReady()).isFalse();
    assertThat(joining.node.getReport().ownedShards()).isEmpty();

    joining.delayStoreRequests(Duration.ofSeconds(1), _ -> true);
    isWarmedUp = true;
    fleet.environment.loop.runFor(Duration.ofMillis(100));

    assertThat(joining.node.isReady()).isTrue();
  }

  @Test
  void stopsDuringWarmUp() {
    CompletableFuture<Void> stopped = joining.node.stop();
    fleet.runSeconds(3);

    assertThat(stopped).isCompleted();
  }

  @Test
  void closesGateUnlessStartingNodesAreAllowed() {
    assertThat(listGateReasons(/* allowStarting= */ false))
        .containsExactly("Node joining is in state starting");
    assertThat(listGateReasons(/* allowStarting= */ true)).isEmpty();
  }

  private List<String> listGateReasons(boolean allowStarting) {
    var query =
        new GateQuery(
            1,
            Optional.empty(),
            /* allowRegressions= */ true,
            /* allowDowntime= */ false,
            allowStarting);
    return fleet.environment.loop.awaitResult(peer.node.checkRolloutGate(query)).reasons();
  }
}
