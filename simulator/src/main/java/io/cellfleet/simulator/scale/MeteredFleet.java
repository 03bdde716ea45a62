package io.cellfleet.simulator.scale;

import io.cellfleet.core.Node;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.SimulatedNodes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Starts, stops and crashes processes, as an operator would. The controller owns it. */
final class MeteredFleet {
  private static final long RESTART_DELAY_NANOS = 3 * Nanos.SECOND;
  private static final long START_SPREAD_NANOS = 5 * Nanos.SECOND;
  private static final long GATE_POLL_NANOS = 250 * Nanos.MILLISECOND;

  private final ScaleOptions options;
  private final SimulatedNodes.Settings settings;
  private final ActorSystem system;
  private final SplittableRandom random;
  private final ThrottledStore store;
  private final Supplier<Measurements> measurements;
  private final Map<Integer, MeteredProcess> processesByPort = new HashMap<>();
  private final List<MeteredProcess> processes = new ArrayList<>();
  private int portCount;
  private int releaseNumber = 1;

  /** The nodes that are stopping, or that have been told to start and are not ready yet. */
  private int unavailableCount;

  private final Deque<MeteredProcess> pendingStops = new ArrayDeque<>();

  MeteredFleet(
      ScaleOptions options,
      ActorSystem system,
      SplittableRandom random,
      ThrottledStore store,
      Supplier<Measurements> measurements) {
    this.options = options;
    this.settings =
        new SimulatedNodes.Settings(
            "zone",
            options.memoryLimitBytes,
            Duration.ofNanos(2_700_000),
            options.buildTuning(),
            /* postponesFinalization= */ false);
    this.system = system;
    this.random = random;
    this.store = store;
    this.measurements = measurements;
  }

  List<MeteredProcess> getProcesses() {
    return Collections.unmodifiableList(processes);
  }

  /** Returns a random ready process. It may find none while few are ready. */
  Optional<MeteredProcess> pickReadyProcess() {
    return Stream.generate(() -> processes.get(random.nextInt(processes.size())))
        .limit(Math.min(processes.size(), 32))
        .filter(MeteredProcess::isReady)
        .findFirst();
  }

  /** Returns whether every start and stop is complete. */
  boolean isIdle() {
    return unavailableCount == 0 && pendingStops.isEmpty();
  }

  /** Starts {@code count} new nodes within five seconds. */
  void addNodes(int count) {
    for (int index = 0; index < count; index++) {
      startProcess(portCount++, random.nextLong(START_SPREAD_NANOS));
    }
  }

  void crashNodes(int count) {
    List.copyOf(processes.subList(0, count)).forEach(this::endProcess);
  }

  /**
   * Crashes the node with the lowest incarnation, which is always elected to write a shared log.
   */
  void crashLogWriter() {
    endProcess(Collections.min(processes, Comparator.comparing(MeteredProcess::getIncarnation)));
  }

  void crashAndRestartAll() {
    for (MeteredProcess process : List.copyOf(processes)) {
      endProcess(process);
      startProcess(process.getPort(), RESTART_DELAY_NANOS + random.nextLong(START_SPREAD_NANOS));
    }
  }

  void startDeploy() {
    releaseNumber++;
    processes.stream().limit(options.deployNodeCount).forEach(pendingStops::add);
    stopNextNode(/* restart= */ true);
  }

  /**
   * Stops {@code count} nodes: at once if that many may be unavailable, or else behind the gate.
   */
  void removeNodes(int count) {
    List<MeteredProcess> removed = processes.reversed().subList(0, count);
    if (count <= options.maxUnavailable) {
      removed.forEach(process -> stopProcess(process, /* restart= */ false));
    } else {
      pendingStops.addAll(removed);
      stopNextNode(/* restart= */ false);
    }
  }

  /** Stops the pending nodes, each after a check of the rollout gate. */
  private void stopNextNode(boolean restart) {
    if (pendingStops.isEmpty()) {
      return;
    }
    Runnable retry =
        () -> system.getController().scheduleTask(GATE_POLL_NANOS, () -> stopNextNode(restart));
    if (unavailableCount >= options.maxUnavailable) {
      retry.run();
      return;
    }
    pendingStops
        .element()
        .callNode(
            node -> SimulatedNodes.checkGate(node, options.maxUnavailable),
            violations -> {
              if (violations.isEmpty()) {
                stopProcess(pendingStops.remove(), restart);
                stopNextNode(restart);
              } else {
                measurements.get().coreEvents.addAmount("gate_closed", 1);
                retry.run();
              }
            });
  }

  private void stopProcess(MeteredProcess process, boolean restart) {
    unavailableCount++;
    process.callNode(
        Node::stop,
        _ -> {
          unavailableCount--;
          endProcess(process);
          if (restart) {
            startProcess(process.getPort(), RESTART_DELAY_NANOS);
          }
        });
  }

  private void startProcess(int port, long delayNanos) {
    unavailableCount++;
    String name = "n" + port;
    var config = settings.createConfig(name, name, port, "v" + releaseNumber);
    system
        .getController()
        .scheduleTask(
            delayNanos,
            () -> {
              var process =
                  new MeteredProcess(
                      config,
                      options.messageMicros,
                      system,
                      random.split(),
                      store,
                      processesByPort);
              processesByPort.put(port, process);
              processes.add(process);
              process.callNode(Node::start, _ -> unavailableCount--);
            });
  }

  private void endProcess(MeteredProcess process) {
    process.transferCounts(measurements.get());
    process.exit();
    processes.remove(process);
    processesByPort.remove(process.getPort());
  }
}
