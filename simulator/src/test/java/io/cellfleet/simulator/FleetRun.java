package io.cellfleet.simulator;

import com.google.common.collect.Lists;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SimulatedNetwork;
import io.cellfleet.simulator.environment.Trace;
import io.cellfleet.simulator.environment.TraceAppender;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.fleet.Clients;
import io.cellfleet.simulator.fleet.Fleet;
import io.cellfleet.simulator.fleet.NodeFactory;
import io.cellfleet.simulator.fleet.Scenario;
import io.cellfleet.simulator.history.TestCell;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A balanced fleet under load. */
final class FleetRun {
  static final int FLEET_SIZE = 6;

  final EventQueue queue;
  final World world;
  final Fleet fleet;
  final Clients clients;

  FleetRun(long seed) {
    this(seed, FleetNode::new);
  }

  FleetRun(long seed, NodeFactory nodeFactory) {
    this(seed, nodeFactory, FLEET_SIZE);
  }

  FleetRun(long seed, NodeFactory nodeFactory, int nodeCount) {
    TraceAppender.disableLogging();
    var load = new Scenario.Load(400, 4, 64, 20 * Nanos.MILLISECOND, 4, 0.5, 0);
    var scenario =
        new Scenario(
            nodeCount,
            nodeCount,
            Tuning.DEFAULT,
            256 << 20,
            Duration.ofMillis(2),
            1_000,
            150 * Nanos.MILLISECOND,
            load,
            Set.of(),
            0,
            0,
            /* soak= */ false,
            /* startsFinalized= */ true);
    queue = new EventQueue(seed);
    world =
        World.create(
            queue,
            new Trace(queue, null),
            scenario.listPageSize(),
            scenario.maxStoreLatencyNanos());
    var cell = new TestCell();
    fleet = new Fleet(world, scenario, nodeFactory, cell::execute, List.of());
    clients = new Clients(world, scenario, fleet, cell, List.of());
    for (int index = 0; index < nodeCount; index++) {
      fleet.addNode();
    }
    queue.runFor(20 * Nanos.SECOND);
    clients.startTraffic();
    queue.runFor(15 * Nanos.SECOND);
  }

  /** Drops all messages between {@code first} and {@code second}. */
  void cutNodes(List<NodeProcess> first, List<NodeProcess> second) {
    List<String> firstIds = Lists.transform(first, process -> process.getConfig().nodeId());
    List<String> secondIds = Lists.transform(second, process -> process.getConfig().nodeId());
    fleet
        .getNetwork()
        .startPartition(
            new SimulatedNetwork.Partition(firstIds, secondIds, /* requestsOnly= */ false));
    fleet
        .getNetwork()
        .startPartition(
            new SimulatedNetwork.Partition(secondIds, firstIds, /* requestsOnly= */ false));
  }

  int countSegments(String logPrefix) {
    return world.bucket().getObjects("logs/" + logPrefix).size();
  }

  List<Optional<String>> listIncarnations() {
    return fleet.getProcesses().stream().map(NodeProcess::getIncarnation).toList();
  }
}
