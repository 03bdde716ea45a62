package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.Node;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.NodeFailure;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.NodeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks what a simulated fleet tells {@code status} and the dashboard. */
class FleetDescriptionTest {
  private final VersionedFleet fleet = new VersionedFleet();
  private final NodeProcess first = fleet.initialNodes.getFirst();
  private final NodeProcess last = fleet.initialNodes.getLast();

  @Test
  void nodeThatIsCutOffFromStoreDescribesNoFleet() {
    first.getFaults().startFault(FaultKind.STORE_OUTAGE, 1);
    fleet.runSeconds(10);

    assertThat(describeFleet(first)).isEmpty();
  }

  @Test
  void showsAllNodesAndWaitingRequestsDuringStoreOutage() {
    fleet.run.world.faults().startFault(FaultKind.STORE_OUTAGE, 1);
    fleet.runSeconds(4);

    for (int second = 0; second < 16; second++) {
      assertThat(describeFleet(first))
          .hasSize(FleetRun.FLEET_SIZE)
          .allSatisfy(node -> {
            assertThat(node.getState()).isEqualTo("lease_lapsed");
            assertThat(node.getResumedFromPause()).isFalse();
            assertThat(node.getGaugesOrThrow("pending_request_age_milliseconds"))
                .isGreaterThan(1_000);
          });
      fleet.runSeconds(1);
    }
  }

  @Test
  void attributesLapsedLeaseToPause() {
    fleet
        .initialNodes
        .subList(1, FleetRun.FLEET_SIZE)
        .forEach(process -> fleet.run.fleet.endProcess(process, /* silent= */ false));
    fleet.runSeconds(20);
    Runnable resume = first.getLoop().pause();
    fleet.runSeconds(10);
    resume.run();

    NodeDescription node = describeFleet(first).getFirst();

    assertThat(node.getState()).isEqualTo("lease_lapsed");
    assertThat(node.getResumedFromPause()).isTrue();
  }

  @Test
  void remembersThatFailedNodeHadRejoinedBeforeItStopped() {
    fleet.pauseAndRejoin(last);
    assertThat(listFailures(first)).map(NodeFailure::getRejoined).containsExactly(false);

    fleet.callNode(last, node -> node.stop().thenApply(_ -> true));
    fleet.runSeconds(1);

    assertThat(listFailures(first)).map(NodeFailure::getRejoined).containsExactly(true);
  }

  @Test
  void keepsFailureAfterEveryNodeThatSawItHasRejoinedOrRestarted() {
    fleet.run.fleet.endProcess(last, /* silent= */ false);
    fleet.runSeconds(5);
    fleet.initialNodes.subList(1, FleetRun.FLEET_SIZE - 1).forEach(fleet::pauseAndRejoin);
    NodeProcess restarted = fleet.restartNode(first, "v1");
    fleet.runSeconds(1);

    assertThat(listFailures(restarted))
        .map(NodeFailure::getNodeId)
        .contains(last.getConfig().nodeId());
  }

  @Test
  void reportsEveryMoveOfDrainAfterItsSourceHasStopped() {
    int shardCount = describeFleet(last).getFirst().getOwnedShardCount();

    fleet.callNode(last, node -> node.stop().thenApply(_ -> true));
    fleet.runSeconds(1);

    assertThat(describeFleet(first))
        .filteredOn(node -> !node.getNodeId().equals(last.getConfig().nodeId()))
        .flatMap(NodeDescription::getRecentMovesList)
        .filteredOn(move -> move.getReason().equals("drain"))
        .isNotEmpty()
        .hasSize(shardCount);
  }

  @Test
  void reportsNoLatencyOfRequestThatItsEntryNodeHasAbandoned() {
    Runnable endOutage = fleet.run.world.faults().startFault(FaultKind.STORE_OUTAGE, 1);
    fleet.runSeconds(20);
    endOutage.run();

    long maxMicros = 0;
    for (int second = 0; second < 15; second++) {
      fleet.runSeconds(1);
      for (NodeDescription node : describeFleet(first)) {
        maxMicros =
            Math.max(maxMicros, node.getGaugesOrDefault("owner_command_p99_microseconds", 0));
      }
    }

    assertThat(maxMicros).isBetween(1L, 7_600_000L);
  }

  private List<NodeFailure> listFailures(NodeProcess process) {
    return describeFleet(process).getFirst().getRecentFailuresList();
  }

  private List<NodeDescription> describeFleet(NodeProcess process) {
    return fleet.callNode(process, Node::describeFleet);
  }
}
