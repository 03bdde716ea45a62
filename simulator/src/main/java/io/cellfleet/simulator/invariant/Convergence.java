package io.cellfleet.simulator.invariant;

import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.Operator;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.InvariantViolation;
import io.cellfleet.simulator.history.Operation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** After faults stop, the fleet returns to full service and ownership stops changing. */
public final class Convergence {
  private static final long READY_TIMEOUT_NANOS = 30 * Nanos.SECOND;
  private static final long SERVICE_TIMEOUT_NANOS = 10 * Nanos.SECOND;
  private static final long DEPLOY_TIMEOUT_NANOS = 5 * Nanos.MINUTE;
  private static final long STABLE_OWNERSHIP_NANOS = 30 * Nanos.SECOND;
  private static final long OWNERSHIP_TIMEOUT_NANOS = 5 * Nanos.MINUTE;

  private final EventQueue queue;
  private final Fleet fleet;
  private final Clients clients;

  public Convergence(EventQueue queue, Fleet fleet, Clients clients) {
    this.queue = queue;
    this.fleet = fleet;
    this.clients = clients;
  }

  public void waitUntilNodesAreReady() {
    waitUntilNodesAreReady(READY_TIMEOUT_NANOS);
  }

  private void waitUntilNodesAreReady(long timeoutNanos) {
    if (!queue.pollUntil(() -> findUnreadyProcesses().isEmpty(), timeoutNanos)) {
      NodeProcess process = findUnreadyProcesses().getFirst();
      throw new InvariantViolation(
          getClass(),
          "a node is not ready after 30 s",
          "process=" + process + " " + process.getNode().getReport());
    }
  }

  /**
   * The 10 s start once each node has a lease. Readiness would be too late a start, because it
   * waits for the restore. The lease of a lost machine expires later by its extension.
   */
  public void waitUntilFleetServes(Operation.Kind kind) {
    long startNanos = queue.getNowNanos();
    if (queue.pollUntil(this::hasEachNodeJoined, READY_TIMEOUT_NANOS)) {
      waitUntilCellsAreServed(kind);
    }
    waitUntilNodesAreReady(Math.max(0, startNanos + READY_TIMEOUT_NANOS - queue.getNowNanos()));
  }

  private boolean hasEachNodeJoined() {
    return fleet.getServingProcesses().stream()
        .allMatch(process -> process.isRunning() && process.getNode().hasLiveLease());
  }

  private void waitUntilCellsAreServed(Operation.Kind kind) {
    Set<CellName> pendingCells = clients.probeCells(kind, fleet::getServingProcesses);
    if (!queue.runUntil(
        pendingCells::isEmpty, SERVICE_TIMEOUT_NANOS + fleet.getMaxLeaseExtensionNanos())) {
      throw new InvariantViolation(
          getClass(), "a " + kind + " is not served within 10 s", "cells=" + pendingCells);
    }
  }

  public void waitUntilOperatorIsIdle(Operator operator) {
    if (!queue.pollUntil(operator::isIdle, DEPLOY_TIMEOUT_NANOS)) {
      throw new InvariantViolation(
          getClass(),
          "a deploy is incomplete after 5 minutes",
          "gateReasons=" + operator.getLastGateReasons());
    }
  }

  /** Waits for 30 s without a change of ownership, and checks that no cell then has two owners. */
  public void waitUntilOwnershipIsStable() {
    long startNanos = queue.getNowNanos();
    long lastChangeNanos = startNanos;
    Map<String, List<String>> ownership = readOwnership();
    while (queue.getNowNanos() - lastChangeNanos < STABLE_OWNERSHIP_NANOS) {
      queue.runFor(Nanos.SECOND);
      Map<String, List<String>> current = readOwnership();
      if (!current.equals(ownership)) {
        lastChangeNanos = queue.getNowNanos();
        if (lastChangeNanos - startNanos > OWNERSHIP_TIMEOUT_NANOS) {
          throw new InvariantViolation(
              getClass(),
              "ownership still changes after 5 minutes",
              "from " + ownership + " to " + current);
        }
        ownership = current;
      }
    }
    // A shard's name is its hash prefix, so overlapping shards are adjacent in sorted order.
    List<String> shards = ownership.values().stream().flatMap(List::stream).sorted().toList();
    for (int index = 1; index < shards.size(); index++) {
      if (shards.get(index).startsWith(shards.get(index - 1))) {
        throw new InvariantViolation(
            getClass(),
            "owned shards overlap",
            "shard=" + shards.get(index) + " ownership=" + ownership);
      }
    }
  }

  private List<NodeProcess> findUnreadyProcesses() {
    return fleet.getServingProcesses().stream().filter(process -> !process.isReady()).toList();
  }

  private Map<String, List<String>> readOwnership() {
    var ownership = new TreeMap<String, List<String>>();
    for (NodeProcess process : fleet.getProcesses()) {
      ownership.put(
          process.toString(),
          process.getNode().getReport().ownedShards().stream().sorted().toList());
    }
    return ownership;
  }
}
