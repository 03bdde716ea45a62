package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.Node;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Asks the rollout gate of a simulated fleet about a canary. */
class RolloutGateTest {
  private static final CellError EXCEPTION =
      CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).setCode("cell_exception").build();

  private final VersionedFleet fleet = new VersionedFleet();

  @ParameterizedTest
  @ValueSource(strings = {"method_unavailable", "method_blocked"})
  void reportsMethodThatCanaryCannotRun(String code) {
    NodeProcess canary =
        fleet.addNode(
            "v2", CellError.newBuilder().setKind(ErrorKind.UNAVAILABLE).setCode(code).build());
    fleet.runSeconds(20);

    assertThat(checkGate(canary, "v2").regressions()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"getOther, true", "getValue, false", "unknown, false"})
  void reportsMethodThatCanaryRefusesOnlyIfOldVersionAloneServesIt(
      String method, boolean expected) {
    NodeProcess canary = fleet.addNode("v2", null);
    fleet.runSeconds(20);
    for (int index = 0; index < 200; index++) {
      CellRequest request =
          CellRequest.newBuilder().setType("probe").setId("c" + index).setMethod(method).build();
      if (!expected || isOwner(canary, request)) {
        refuseRequest(canary, request);
      } else {
        fleet.callNode(fleet.initialNodes.getFirst(), node -> node.handleClientRequest(request));
      }
    }

    assertThat(checkGate(canary, "v2").regressions()).hasSize(expected ? 1 : 0);
  }

  private boolean isOwner(NodeProcess process, CellRequest request) {
    CellRequest query = request.toBuilder().setMethod("getValue").build();
    String owner =
        fleet
            .callNode(process, node -> node.handleClientRequest(query))
            .getReply()
            .getOwnerNodeId();
    return owner.equals(process.getNode().getReport().nodeId());
  }

  private void refuseRequest(NodeProcess process, CellRequest request) {
    fleet.callNode(
        process,
        node -> {
          node.recordRefusedMethod(request);
          return CompletableFuture.completedFuture(true);
        });
  }

  @Test
  void reportsLateRenewalsInsteadOfSilentPeersDuringStoreOutage() {
    NodeProcess process = fleet.initialNodes.getFirst();
    var query = new GateQuery(1, Optional.empty(), false, false);
    fleet.run.world.faults().startFault(FaultKind.STORE_OUTAGE, 1);

    List<String> reasons = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      reasons.addAll(
          fleet.callNode(process, (Node node) -> node.checkRolloutGate(query)).reasons());
      fleet.run.queue.runFor(Nanos.SECOND / 10);
    }

    assertThat(reasons)
        .anyMatch(reason -> reason.contains("late in renewing its lease"))
        .noneMatch(reason -> reason.contains("does not answer"));
  }

  @Test
  void reportsMethodThatOverloadsCanary() {
    NodeProcess canary =
        fleet.addNode("v2", CellError.newBuilder().setKind(ErrorKind.OVERLOADED).build());
    fleet.runSeconds(40);

    assertThat(checkGate(canary, "v2").regressions()).anyMatch(reason -> reason.contains("429"));
  }

  @Test
  void staysClosedAfterAllOldNodesHaveRejoinedButPassesRollback() {
    NodeProcess canary = fleet.addNode("v2", EXCEPTION);
    fleet.initialNodes.forEach(fleet::pauseAndRejoin);
    fleet.runSeconds(10);

    assertThat(checkGate(canary, "v2").regressions()).isNotEmpty();
    assertThat(checkGate(canary, null).regressions()).isNotEmpty();
    assertThat(checkGate(canary, "v1").reasons()).isEmpty();
  }

  @Test
  void staysClosedAfterAllOldNodesWereRestartedButPassesRollback() {
    NodeProcess canary = fleet.addNode("v2", EXCEPTION);
    fleet.runSeconds(5);
    fleet.initialNodes.forEach(process -> fleet.restartNode(process, "v1"));
    fleet.runSeconds(10);

    assertThat(checkGate(canary, "v2").reasons()).anyMatch(reason -> reason.contains("fails"));
    assertThat(checkGate(canary, "v1").reasons()).isEmpty();
  }

  @Test
  void staysClosedAfterCanaryHasCrashedUntilItsNodeIsBack() {
    NodeProcess observer = fleet.initialNodes.getFirst();
    NodeProcess canary = fleet.addNode("v2", null);
    fleet.runSeconds(2);

    fleet.run.fleet.endProcess(canary, /* silent= */ true);
    for (int second = 0; second < 15; second++) {
      assertThat(checkGate(observer, "v2").reasons()).isNotEmpty();
      assertThat(checkGate(observer, null).reasons()).isNotEmpty();
      fleet.runSeconds(1);
    }
    assertThat(checkGate(observer, null).reasons()).singleElement().asString().contains("canary");
    assertThat(checkGate(observer, "v1").reasons()).isEmpty();
    assertThat(checkGate(observer, "v3").reasons()).isEmpty();

    fleet.restartNode(canary, "v1");
    fleet.runSeconds(5);
    assertThat(checkGate(observer, "v2").reasons()).isEmpty();
    assertThat(checkGate(observer, null).reasons()).isEmpty();
  }

  @Test
  void opensAfterCrashOfLastOldNodeThatHadRejoinedDuringDeploy() {
    NodeProcess observer = fleet.addNode("v2", null);
    fleet.addNode("v2", null);
    NodeProcess oldNode = fleet.initialNodes.getFirst();
    fleet.initialNodes.stream().skip(1).forEach(process -> fleet.restartNode(process, "v2"));
    fleet.runSeconds(5);
    fleet.pauseAndRejoin(oldNode);
    fleet.runSeconds(2);

    fleet.run.fleet.endProcess(oldNode, /* silent= */ true);
    fleet.runSeconds(20);

    assertThat(checkGate(observer, null).reasons()).isEmpty();
  }

  @Test
  void opensAfterCrashOfNodeThatIsNoCanary() {
    fleet.addNode("v1", null);
    fleet.run.fleet.endProcess(fleet.initialNodes.getLast(), /* silent= */ true);
    fleet.runSeconds(20);

    assertThat(checkGate(fleet.initialNodes.getFirst(), null).reasons()).isEmpty();
  }

  @Test
  void comparesWithRunningVersionIfOldestOneIsDrained() {
    NodeProcess observer = fleet.addNode("v2", null);
    for (NodeProcess process : fleet.initialNodes) {
      fleet.callNode(process, node -> node.drain().thenApply(_ -> true));
    }
    fleet.addNode("v2", null);
    fleet.runSeconds(10);
    fleet.addNode("v3", EXCEPTION);
    fleet.runSeconds(20);

    assertThat(checkGate(observer, "v3").regressions())
        .isNotEmpty()
        .allMatch(regression -> regression.endsWith("in version v2"));
  }

  /** Permits three unavailable nodes, so that the state of one node does not close the gate. */
  private GateDecision checkGate(NodeProcess process, @Nullable String toVersion) {
    var query = new GateQuery(3, Optional.ofNullable(toVersion), false, false);
    return fleet.callNode(process, (Node node) -> node.checkRolloutGate(query));
  }
}
