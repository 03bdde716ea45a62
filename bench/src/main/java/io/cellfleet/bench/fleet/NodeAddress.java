package io.cellfleet.bench.fleet;

import java.net.InetSocketAddress;
import java.net.URI;

/**
 * The address of a node's cell API and the URL of its admin API.
 *
 * @param nodeId a placeholder for a remote node, whose id {@link NodeMonitor} learns from its
 *     status
 * @param zone empty unless the harness assigns zones
 */
public record NodeAddress(
    String nodeId, InetSocketAddress endpoint, URI adminUrl, Target target, String zone) {}
