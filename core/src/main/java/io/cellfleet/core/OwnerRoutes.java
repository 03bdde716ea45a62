package io.cellfleet.core;

import java.util.List;

/**
 * The shards that one node is believed to own.
 *
 * @param cellUrl the base URL of the node's cell API
 * @param shards shard names, as in {@link NodeReport}
 */
public record OwnerRoutes(String nodeId, String cellUrl, List<String> shards) {}
