package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.FleetNode;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.Operation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Failures of many links or many store requests, in which no node has failed. */
class PartialFailureTest {
  /** More than a node considers as its relays. */
  private static final int NODE_COUNT = 12;

  @Test
  void relaysBetweenTwoZonesThroughThird() {
    var run = new FleetRun(0, FleetNode::new, NODE_COUNT);
    List<NodeProcess> nodes = run.fleet.getProcesses();
    List<Optional<String>> incarnations = run.listIncarnations();

    run.cutNodes(nodes.subList(0, NODE_COUNT / 3), nodes.subList(2 * NODE_COUNT / 3, NODE_COUNT));

    assertThat(listUnservedCells(run, nodes, 1_000)).isEmpty();
    assertThat(run.listIncarnations()).isEqualTo(incarnations);
  }

  @Test
  void servesCellsOfNodeThatOnlyOnePeerReaches() {
    var run = new FleetRun(2, FleetNode::new, NODE_COUNT);
    List<NodeProcess> nodes = run.fleet.getProcesses();

    run.cutNodes(nodes.subList(0, 1), nodes.subList(2, NODE_COUNT));

    assertThat(listUnservedCells(run, nodes.subList(1, NODE_COUNT), 1_500)).isEmpty();
  }

  @Test
  void fencesNobodyWhileStoreLosesHalfOfAllRequests() {
    var run = new FleetRun(0);
    List<Optional<String>> incarnations = run.listIncarnations();

    run.world.faults().startFault(FaultKind.STORE_REQUEST_LOSS, 0.5);
    run.queue.runFor(Nanos.MINUTE);

    assertThat(run.listIncarnations()).isEqualTo(incarnations);
  }

  private static Set<CellName> listUnservedCells(
      FleetRun run, List<NodeProcess> entryNodes, long timeoutMillis) {
    Set<CellName> pending = run.clients.probeCells(Operation.Kind.WRITE, () -> entryNodes);
    run.queue.runFor(timeoutMillis * Nanos.MILLISECOND);
    return pending;
  }
}
