package io.cellfleet.bench.scenario;

import com.google.common.collect.Maps;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.NodeMonitor;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the nodes on which steps act.
 *
 * <p>Invariant: a deploy and a fault that overlap never act on one node at once. Thread-safe.
 */
final class NodeReservations {
  private static final String SEGMENT_METRIC = "cellfleet_segments_started_total";
  private static final Duration SEGMENT_SAMPLE_INTERVAL = Duration.ofMillis(300);

  private final Fleet fleet;
  private final Set<NodeMonitor> reservedNodes = new HashSet<>();

  NodeReservations(Fleet fleet) {
    this.fleet = fleet;
  }

  /** Waits until none of {@code nodes} is reserved, and reserves them. */
  synchronized void reserveNodes(List<NodeMonitor> nodes) throws InterruptedException {
    while (!Collections.disjoint(reservedNodes, nodes)) {
      wait();
    }
    reservedNodes.addAll(nodes);
  }

  /** Reserves at least one and at most {@code nodeCount} of the nodes that are not reserved. */
  synchronized List<NodeMonitor> reserveNodes(Step.NodeSelection selection, int nodeCount)
      throws IOException, InterruptedException {
    while (reservedNodes.containsAll(fleet.getNodes())) {
      wait();
    }
    List<NodeMonitor> candidates =
        fleet.getNodes().stream().filter(node -> !reservedNodes.contains(node)).toList();
    Map<NodeMonitor, Double> weights =
        switch (selection) {
          case LARGEST_OWNERS -> Maps.toMap(candidates, node -> node.getStatus().getOwnedShare());
          case LOG_WRITERS, ZONE -> countNewSegments(candidates);
        };
    List<NodeMonitor> rankedNodes =
        weights.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .toList();
    String zone = rankedNodes.getFirst().getAddress().zone();
    List<NodeMonitor> nodes =
        rankedNodes.stream()
            .filter(node ->
                selection != Step.NodeSelection.ZONE || node.getAddress().zone().equals(zone))
            .limit(nodeCount)
            .toList();
    reservedNodes.addAll(nodes);
    return nodes;
  }

  synchronized void releaseNodes(List<NodeMonitor> nodes) {
    nodes.forEach(reservedNodes::remove);
    notifyAll();
  }

  /** Returns the number of log segments that each node starts in the next sample interval. */
  private static Map<NodeMonitor, Double> countNewSegments(List<NodeMonitor> nodes)
      throws IOException, InterruptedException {
    var counts = new HashMap<NodeMonitor, Double>();
    for (NodeMonitor node : nodes) {
      counts.put(node, node.fetchMetric(SEGMENT_METRIC));
    }
    Thread.sleep(SEGMENT_SAMPLE_INTERVAL);
    for (Map.Entry<NodeMonitor, Double> count : counts.entrySet()) {
      count.setValue(count.getKey().fetchMetric(SEGMENT_METRIC) - count.getValue());
    }
    return counts;
  }
}
