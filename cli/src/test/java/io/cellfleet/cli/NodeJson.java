package io.cellfleet.cli;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Builds the elements of {@code GET /v1/fleet} for stubs of the admin API. */
final class NodeJson {
  private NodeJson() {}

  static ObjectNode createNode(String nodeId, String state, String version) {
    var node =
        (ObjectNode)
            JsonMapper.shared()
                .readTree(
                    """
                    {"zone": "a", "startDateSeconds": 1, "ownedShardCount": 16, "residentCellCount": 7000,
                     "residentBytes": 1572864, "memoryLimitBytes": 536870912, "gauges": {}, "counters": {},
                     "cellUrl": "", "hotCells": [], "recentMoves": []}
                    """);
    return node.put("nodeId", nodeId)
        .put("incarnation", UUID.randomUUID().toString())
        .put("state", state)
        .put("appVersion", version);
  }

  static String encodeFleet(String servedBy, Collection<ObjectNode> nodes) {
    return JsonMapper.shared()
        .writeValueAsString(
            Map.of(
                "servedBy",
                servedBy,
                "nodes",
                nodes,
                "failures",
                List.of(),
                "problems",
                List.of()));
  }
}
