package io.cellfleet.faults;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.scenario.ScenarioRunner;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Faults of the shared log's writer and its standby. Only a paused node may lose its lease. */
final class LogWriterFaults {
  private final FleetScenario scenario;

  LogWriterFaults(FleetScenario scenario) {
    this.scenario = scenario;
  }

  /** Returns the writer of the busy log, and its standby. */
  List<NodeMonitor> findWriters() throws Exception {
    List<NodeMonitor> nodes = scenario.fleet.getNodes();
    scenario.fleet.waitUntilReady(nodes);
    scenario.runSteps("steady:3s");
    NodeMonitor writer = scenario.inspector.findLogWriter(nodes);
    return List.of(writer, scenario.findStandby(writer));
  }

  /** Pauses the writer, then the standby, and then both. */
  void pauseWriters(int pauseMs) throws Exception {
    List<NodeMonitor> writers = findWriters();
    for (List<NodeMonitor> paused :
        List.of(writers.subList(0, 1), writers.subList(1, 2), writers)) {
      pauseNodes(paused, Duration.ofMillis(pauseMs), () -> {});
    }
  }

  void killWriters() throws Exception {
    scenario.crashNodes(findWriters());
  }

  /** The standby dies with the only copy of the batches that it has confirmed. */
  void killStandbyDuringHedge() throws Exception {
    List<NodeMonitor> writers = findWriters();
    crashDuringPause(writers.subList(0, 1), 300, writers.subList(1, 2));
  }

  /** The writer resumes with batches of an owner whose recovery has begun. */
  void killOwnerDuringHedge() throws Exception {
    List<NodeMonitor> writers = findWriters();
    crashDuringPause(writers.subList(0, 1), 300, List.of(findOwner(writers)));
  }

  /** The owner dies with batches in three logs, the last of which is its own. */
  void killOwnerOfThreeLogs() throws Exception {
    List<NodeMonitor> writers = findWriters();
    crashDuringPause(writers, 1_100, List.of(findOwner(writers)));
  }

  /** Kills {@code killed} after {@code delayMs}, and resumes {@code paused} 100 ms later. */
  void killDuringPause(List<NodeMonitor> paused, int delayMs, List<NodeMonitor> killed)
      throws Exception {
    var kill =
        new FutureTask<>(() -> {
          TimeUnit.MILLISECONDS.sleep(delayMs);
          scenario.fleet.getProcesses().killNodes(killed);
          return null;
        });
    pauseNodes(paused, Duration.ofMillis(100), kill);
    kill.get();
  }

  private void crashDuringPause(List<NodeMonitor> paused, int delayMs, List<NodeMonitor> killed)
      throws Exception {
    killDuringPause(paused, delayMs, killed);
    scenario.expectService(
        "the end of a pause", scenario.history.getTimeUs(), scenario.listOtherNodes(killed));
    ScenarioRunner.restartNodes(scenario.fleet, killed);
  }

  private NodeMonitor findOwner(List<NodeMonitor> writers) {
    return scenario.findLargestOwner(scenario.listOtherNodes(writers));
  }

  private void pauseNodes(List<NodeMonitor> nodes, Duration duration, Runnable onPaused)
      throws Exception {
    scenario.permitFencing(nodes);
    scenario
        .fleet
        .getProcesses()
        .pauseNodes(nodes.stream().map(NodeMonitor::getNodeId).toList(), duration, onPaused);
  }
}
