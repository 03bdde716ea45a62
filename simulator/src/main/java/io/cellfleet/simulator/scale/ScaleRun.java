package io.cellfleet.simulator.scale;

import io.cellfleet.simulator.environment.Nanos;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Takes one fleet through a sequence of phases. Traffic starts after the first one.
 *
 * <p>A phase lasts until its action is complete, every shard has a running owner, and no shard has
 * moved for {@link ScaleOptions#quietSeconds}. The calling thread is the controller.
 */
final class ScaleRun {

  enum Phase {
    FORM,
    STEADY,
    /** Like STEADY, after the store's limits have dropped for the rest of the run. */
    THROTTLE,
    DEPLOY,
    CRASH_ONE,
    CRASH_THIRD,
    CRASH_ALL,
    DOUBLE,
    HALVE,
    VERIFY
  }

  private final ScaleOptions options;
  private final ActorSystem system = new ActorSystem();
  private final Actor controller = system.getController();
  private final OwnershipObserver ownership;
  private final ThrottledStore store;
  private final MeteredFleet fleet;
  private final CounterLoad load;
  private Measurements measurements = new Measurements();
  private long phaseStartNanos;

  ScaleRun(ScaleOptions options) {
    this.options = options;
    var random = new SplittableRandom(options.seed);
    ownership = new OwnershipObserver(controller, () -> measurements);
    store =
        new ThrottledStore(
            options.storePercent, controller, random.split(), () -> measurements, ownership);
    store.addRetiredIncarnations(options.historyDays * options.nodeCount);
    store.addReleasedShards(options.shardDepth);
    if (options.retainsChanges) {
      store.enableHistory();
    }
    fleet = new MeteredFleet(options, system, random.split(), store, () -> measurements);
    load = new CounterLoad(options, controller, random.split(), fleet, () -> measurements);
  }

  /** Passes the figures of the current phase so far to {@code listener} after each interval. */
  void reportProgress(Duration interval, Consumer<Measurements> listener) {
    controller.scheduleTask(
        interval.toNanos(),
        () -> {
          listener.accept(collectMeasurements());
          reportProgress(interval, listener);
        });
  }

  Measurements runPhase(Phase phase) {
    measurements = new Measurements();
    phaseStartNanos = controller.readNanos();
    measurements.timeline = new Timeline(phaseStartNanos);
    int nodeCount = fleet.getProcesses().size();
    measurements.minimumMovesPerCell =
        switch (phase) {
          case STEADY, THROTTLE, VERIFY -> 0;
          case FORM, DEPLOY, CRASH_ALL -> 1;
          case CRASH_ONE -> 1.0 / nodeCount;
          case CRASH_THIRD -> 1.0 / 3;
          case DOUBLE, HALVE -> 0.5;
        };
    switch (phase) {
      case FORM -> fleet.addNodes(options.nodeCount);
      case STEADY -> system.runFor(Duration.ofSeconds(options.steadySeconds));
      case THROTTLE -> {
        store.setLimits(options.throttledWriteRate, options.throttledReadRate);
        system.runFor(Duration.ofSeconds(options.steadySeconds));
      }
      case DEPLOY -> fleet.startDeploy();
      case CRASH_ONE -> fleet.crashLogWriter();
      case CRASH_THIRD -> fleet.crashNodes(nodeCount / 3);
      case CRASH_ALL -> fleet.crashAndRestartAll();
      case DOUBLE -> fleet.addNodes(nodeCount);
      case HALVE -> fleet.removeNodes(nodeCount / 2);
      case VERIFY -> load.startVerification();
    }
    Duration timeout = Duration.ofSeconds(options.timeoutSeconds);
    boolean complete =
        system.runUntil(
            () ->
                fleet.isIdle()
                    && !load.isVerifying()
                    && ownership.areAllOwnersAmong(listIncarnations()),
            timeout);
    measurements.actionSeconds = toPhaseSeconds(controller.readNanos());
    measurements.timedOut =
        !complete
            || !system.runUntil(
                () ->
                    controller.readNanos() - ownership.getLastChangeNanos()
                        >= options.quietSeconds * Nanos.SECOND,
                timeout);
    load.startTraffic();
    return collectMeasurements();
  }

  private Measurements collectMeasurements() {
    fleet.getProcesses().forEach(process -> process.transferCounts(measurements));
    measurements.seconds = toPhaseSeconds(controller.readNanos());
    measurements.lastMoveSeconds = Math.max(0, toPhaseSeconds(ownership.getLastChangeNanos()));
    measurements.nodeCount = fleet.getProcesses().size();
    measurements.shardCount = ownership.getShardCount();
    measurements.relativeShares = ownership.summarizeShares(listIncarnations());
    return measurements;
  }

  private List<String> listIncarnations() {
    return fleet.getProcesses().stream().map(MeteredProcess::getIncarnation).toList();
  }

  private double toPhaseSeconds(long timeNanos) {
    return (double) (timeNanos - phaseStartNanos) / Nanos.SECOND;
  }
}
