package io.cellfleet.bench.scenario;

import static io.cellfleet.bench.scenario.Step.NodeSelection.LARGEST_OWNERS;

import com.google.common.collect.Lists;
import io.cellfleet.bench.coordination.Follower;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.load.LoadGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs steps against a fleet under load and records their boundaries. Owned by one thread. */
public final class ScenarioRunner {
  /** A fault's step lasts this much longer, so that its after-effects are attributed to it. */
  private static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(3);

  private final Fleet fleet;
  private final LoadGenerator load;
  private final HistoryWriter history;
  private final Path markerDirectory;
  private final NodeReservations reservations;
  private final FaultInjector injector;
  private final List<String> failures = new ArrayList<>();
  private int appVersionNumber = 1;

  public ScenarioRunner(Fleet fleet, LoadGenerator load, HistoryWriter history) {
    this(fleet, load, history, Path.of(""));
  }

  /** A file {@code NAME.done} in {@code markerDirectory} ends the observing step of that name. */
  public ScenarioRunner(
      Fleet fleet, LoadGenerator load, HistoryWriter history, Path markerDirectory) {
    this.markerDirectory = markerDirectory;
    this.fleet = fleet;
    this.load = load;
    this.history = history;
    reservations = new NodeReservations(fleet);
    injector = new FaultInjector(fleet, load, history);
  }

  /**
   * Starts stopped nodes with the version that they last reported, and waits until they are ready.
   */
  public static void restartNodes(Fleet fleet, List<NodeMonitor> nodes)
      throws IOException, InterruptedException {
    for (NodeMonitor node : nodes) {
      fleet.getProcesses().startNode(node.getAddress(), node.getStatus().appVersion());
    }
    fleet.waitUntilReady(nodes);
  }

  /** Describes the observed steps that did not complete. The scenario continues after those. */
  public List<String> getFailures() {
    return List.copyOf(failures);
  }

  public void runStep(Step step) throws IOException, InterruptedException {
    switch (step.action()) {
      case Step.Observation observation -> observeFleet(step.text(), observation);
      case Step.FindPeak search -> findPeak(search);
      case Step.ControlledAction action -> {
        if (!(action instanceof Step.Load)) {
          // Otherwise the fault would delay the previous step's last requests and distort its tail.
          load.waitForEarlierRequests();
        }
        try (var _ = recordStep(step.text())) {
          runAction(action);
        }
      }
    }
  }

  /** Takes part in a step that partition 0 runs. */
  public void followStep(Step step, Follower follower) throws IOException, InterruptedException {
    copyBoundary(follower.waitForStepBoundary());
    if (step.action() instanceof Step.Load(double rateMultiplier, Duration _)) {
      load.setRateMultiplier(rateMultiplier);
    } else if (step.action() instanceof Step.ObserveRestart) {
      load.stopSchedule();
    }
    try {
      copyBoundary(follower.waitForStepBoundary());
    } catch (IllegalStateException e) {
      recordBoundary(EventType.STEP_ENDED, step.text());
      throw e;
    }
    load.setRateMultiplier(1);
  }

  private void observeFleet(String text, Step.Observation observation)
      throws IOException, InterruptedException {
    var observer = new FleetObserver(fleet, markerDirectory.resolve(observation.name() + ".done"));
    long startUs = history.getTimeUs();
    if (observation instanceof Step.ObserveDeploy deploy) {
      observer.waitForFirstDrain(deploy.timeout());
    } else if (observation instanceof Step.ObserveRestart) {
      load.close();
    }
    try (var _ = recordStep(text)) {
      boolean isComplete =
          switch (observation) {
            case Step.Observe observe -> {
              observer.waitForMarkerFile(observe.duration());
              yield true;
            }
            case Step.ObserveDeploy deploy ->
                observer.waitForDeploy(
                    deploy.timeout().minus(history.getElapsedTime(startUs)), deploy.nodeTimeout());
            case Step.ObserveRestart restart -> observer.waitForRestart(restart.timeout());
          };
      if (!isComplete) {
        failures.add(
            "Step %s timed out with unready nodes %s".formatted(text, observer.listUnreadyNodes()));
      }
    }
    observer.deleteMarkerFile();
  }

  /** Records each stage as a step. Between stages, a low rate lets the fleet clear its backlog. */
  private void findPeak(Step.FindPeak action) throws IOException, InterruptedException {
    var search = new PeakSearch(action.initialMultiplier());
    while (!search.isFinished()) {
      // An overload can end a process. The checker reports that, and the search continues.
      restartNodes(
          fleet, fleet.getNodes().stream().filter(fleet.getProcesses()::hasExited).toList());
      fleet.waitUntilReady(fleet.getNodes());
      load.waitForEarlierRequests();
      boolean hasBacklog;
      try (var _ = recordStep(String.format(Locale.ROOT, "peak:%.2f", search.getMultiplier()))) {
        load.setRateMultiplier(search.getMultiplier());
        hasBacklog = Polling.waitAtMost(action.stageDuration(), load::hasBacklog);
        load.setRateMultiplier(search.getMultiplier() / 20);
      }
      search.recordResult(load.waitForEarlierRequests().isSustained() && !hasBacklog);
    }
    load.setRateMultiplier(Math.min(1, search.getMultiplier()));
  }

  private void runAction(Step.ControlledAction action) throws IOException, InterruptedException {
    switch (action) {
      case Step.Load(double rateMultiplier, Duration duration) -> {
        load.setRateMultiplier(rateMultiplier);
        Thread.sleep(duration);
        load.setRateMultiplier(1);
      }
      case Step.NoisyCell(double writeRate, int byteCount, Duration duration) -> {
        load.setNoise(new LoadGenerator.Noise(writeRate, byteCount));
        Thread.sleep(duration);
        load.setNoise(null);
      }
      case Step.Contention(int threadCount, Step.ControlledAction contended) -> {
        try (var _ = new BusyThreads(threadCount)) {
          runAction(contended);
        }
      }
      case Step.Deploy deploy -> runDeploy(deploy);
      case Step.Backup(String bucketPath) ->
          fleet.getStore().runBackup(bucketPath, markerDirectory.resolve("backup.log"));
      case Step.Surge(int surgeCount) ->
          SurgeDeploy.replaceNodes(fleet, surgeCount, "v" + ++appVersionNumber);
      case Step.AddNodes(int nodeCount, Duration observationPeriod) -> {
        for (int index = 0; index < nodeCount; index++) {
          fleet.addNode("v" + appVersionNumber);
        }
        fleet.waitUntilReady(fleet.getNodes());
        Thread.sleep(observationPeriod);
      }
      case Step.RemoveNodes(int nodeCount, Duration observationPeriod) -> {
        fleet.waitForRolloutGate(nodeCount);
        fleet.removeNodes(nodeCount);
        Thread.sleep(observationPeriod);
      }
      case Step.NodeFault fault -> {
        injectNodeFault(fault);
        waitForRecovery();
      }
      case Step.Terminate(int nodeCount) -> {
        List<NodeMonitor> nodes = reservations.reserveNodes(LARGEST_OWNERS, nodeCount);
        fleet.getProcesses().terminateNodes(nodes);
        restartNodes(fleet, nodes);
        reservations.releaseNodes(nodes);
        waitForRecovery();
      }
      case Step.StoreFault fault -> {
        injector.injectStoreFault(fault);
        waitForRecovery();
      }
    }
  }

  /**
   * A failure of the deploy cancels its faults. A failure of a fault is thrown after the deploy.
   */
  private void runDeploy(Step.Deploy deploy) throws IOException, InterruptedException {
    long startUs = history.getTimeUs();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> faults =
          executor.submit(() -> {
            for (Step.ScheduledFault scheduled : deploy.faults()) {
              Thread.sleep(scheduled.offset().minus(history.getElapsedTime(startUs)));
              injectNodeFault(scheduled.fault());
            }
            return null;
          });
      try {
        deployNodes(deploy.nodeCount(), deploy.batchSize());
        faults.get();
      } catch (ExecutionException e) {
        throw new IllegalStateException("A fault of the deploy did not complete", e.getCause());
      } finally {
        faults.cancel(true);
      }
    }
    if (!deploy.faults().isEmpty()) {
      waitForRecovery();
    }
  }

  private void deployNodes(int nodeCount, int batchSize) throws IOException, InterruptedException {
    appVersionNumber++;
    for (List<NodeMonitor> batch :
        Lists.partition(fleet.getNodes().stream().limit(nodeCount).toList(), batchSize)) {
      reservations.reserveNodes(batch);
      fleet.waitForRolloutGate(batch.size());
      fleet.getProcesses().terminateNodes(batch);
      for (NodeMonitor node : batch) {
        fleet.getProcesses().startNode(node.getAddress(), "v" + appVersionNumber);
      }
      fleet.waitUntilReady(batch);
      reservations.releaseNodes(batch);
    }
  }

  private void injectNodeFault(Step.NodeFault fault) throws IOException, InterruptedException {
    List<NodeMonitor> nodes = reservations.reserveNodes(fault.selection(), fault.nodeCount());
    try {
      injector.injectNodeFault(fault.kind(), nodes, fault.duration());
    } finally {
      reservations.releaseNodes(nodes);
    }
  }

  private void waitForRecovery() throws InterruptedException {
    fleet.waitUntilReady(fleet.getNodes());
    fleet.waitForRolloutGate();
    Thread.sleep(RECOVERY_INTERVAL);
  }

  /** Records the start of a step. Closing the result records its end. */
  private Closeable recordStep(String text) throws IOException, InterruptedException {
    recordBoundary(EventType.STEP_STARTED, text);
    return () -> {
      try {
        recordBoundary(EventType.STEP_ENDED, text);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    };
  }

  private void copyBoundary(Event boundary) throws IOException, InterruptedException {
    history.recordEvent(
        new Event(
            boundary.timeUs(), boundary.type(), "", boundary.detail(), fleet.sampleCounters()));
  }

  private void recordBoundary(EventType type, String text)
      throws IOException, InterruptedException {
    // The step includes the time that sampling takes.
    long startUs = history.getTimeUs();
    Map<String, Long> counters = fleet.sampleCounters();
    history.recordEvent(
        new Event(
            type == EventType.STEP_STARTED ? startUs : history.getTimeUs(),
            type,
            "",
            text,
            counters));
  }
}
