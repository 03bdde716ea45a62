package io.cellfleet.simulator.invariant;

import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fault.FaultInjector;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.Scenario;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * While one node of three or more has a lasting fault, the others take over its cells. {@link
 * Convergence} cannot check this, because it waits until faults have stopped.
 */
public final class FailoverDeadline {
  private static final long TIMEOUT_NANOS = 30 * Nanos.SECOND;
  private static final long PROBE_DELAY_NANOS = 4 * Nanos.SECOND;
  private static final int MIN_NODE_COUNT = 3;
  private static final List<FaultKind> SINGLE_NODE_FAULTS =
      List.of(
          FaultKind.CRASH,
          FaultKind.PAUSE,
          FaultKind.STORE_DISCONNECT,
          FaultKind.ISOLATION,
          FaultKind.CLOCK_STOP);

  private final World world;
  private final Fleet fleet;
  private final Clients clients;
  private final FaultInjector faultInjector;

  public FailoverDeadline(World world, Fleet fleet, Clients clients, FaultInjector faultInjector) {
    this.world = world;
    this.fleet = fleet;
    this.clients = clients;
    this.faultInjector = faultInjector;
  }

  /** Keeps one of the scenario's faults active until a write to every cell has succeeded. */
  public void runFailover(Scenario scenario) {
    List<FaultKind> kinds =
        SINGLE_NODE_FAULTS.stream()
            .filter(scenario.faultKinds()::contains)
            .filter(kind ->
                kind != FaultKind.CLOCK_STOP || scenario.maxHostCount() == Integer.MAX_VALUE)
            .toList();
    var healthy = new ArrayList<>(fleet.getProcesses());
    if (kinds.isEmpty() || healthy.size() < MIN_NODE_COUNT) {
      return;
    }
    FaultKind kind = world.random().pickElement(kinds);
    NodeProcess target = healthy.remove(world.random().nextInt(healthy.size()));
    world.trace().printLine("phase", () -> "failover from " + target);
    faultInjector.injectFault(kind, target, 2 * TIMEOUT_NANOS);
    // The target may serve until its lease lapses, which would not show a failover.
    world.queue().runFor(PROBE_DELAY_NANOS);
    Set<CellName> pendingCells = clients.probeCells(Operation.Kind.WRITE, () -> healthy);
    if (!world.queue().runUntil(pendingCells::isEmpty, TIMEOUT_NANOS - PROBE_DELAY_NANOS)) {
      throw new InvariantViolation(
          getClass(),
          "cells are unavailable for 30 s under " + kind + " of one node",
          "process=" + target + " cells=" + pendingCells);
    }
    faultInjector.stopFaults();
  }
}
