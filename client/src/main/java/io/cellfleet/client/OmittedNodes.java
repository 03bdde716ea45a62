package io.cellfleet.client;

import io.cellfleet.client.RouteTable.Node;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The addresses that recent route tables have dropped. A node lists only the peers that it reaches,
 * so the table of one that is cut off drops every healthy node. Not thread-safe.
 */
final class OmittedNodes {
  private static final int MAX_SAMPLE_SIZE = 8;

  /** Only a later table with nodes expires an address, so none expires during an outage. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final Map<InetSocketAddress, Long> omissionNanosByAddress = new HashMap<>();

  void recordReplacement(Set<Node> previousNodes, Set<Node> currentNodes) {
    long nowNanos = System.nanoTime();
    omissionNanosByAddress.values().removeIf(nanos -> nowNanos - nanos > RETENTION.toNanos());
    previousNodes.forEach(node -> omissionNanosByAddress.put(node.address(), nowNanos));
    currentNodes.forEach(node -> omissionNanosByAddress.remove(node.address()));
  }

  List<InetSocketAddress> sampleAddresses() {
    List<InetSocketAddress> addresses = new ArrayList<>(omissionNanosByAddress.keySet());
    Collections.shuffle(addresses);
    return addresses.subList(0, Math.min(addresses.size(), MAX_SAMPLE_SIZE));
  }
}
