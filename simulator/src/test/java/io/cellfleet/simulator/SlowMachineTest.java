package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SlowMachineTest {
  private static final int FLEET_SIZE = 10;

  @Test
  void emptiesSlowNodeWithoutFencingItAndRefillsItAfterRecovery() {
    var run = new FleetRun(0);
    for (int index = FleetRun.FLEET_SIZE; index < FLEET_SIZE; index++) {
      run.fleet.addNode();
    }
    run.queue.runFor(60 * Nanos.SECOND);
    NodeProcess slow = run.fleet.getProcesses().getFirst();
    List<Optional<String>> incarnations = run.listIncarnations();
    assertThat(countShards(slow)).isPositive();

    for (int cycle = 0; cycle < 500; cycle++) {
      Runnable resume = slow.getLoop().pause();
      run.queue.runFor(40 * Nanos.MILLISECOND);
      resume.run();
      run.queue.runFor(20 * Nanos.MILLISECOND);
    }
    assertThat(countShards(slow)).isZero();
    assertThat(slow.isReady()).isTrue();

    run.clients.stopTraffic();
    run.queue.runFor(2 * Nanos.MINUTE);
    assertThat(countShards(slow)).isZero();
    run.queue.runFor(2 * Nanos.MINUTE);
    assertThat(countShards(slow)).isPositive();
    assertThat(run.listIncarnations()).isEqualTo(incarnations);
  }

  private static int countShards(NodeProcess process) {
    return process.getNode().getReport().ownedShards().size();
  }
}
